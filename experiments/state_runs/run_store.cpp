// Immutable runs with batched probes, tiered merges of runs that are adjacent in time, and whole-run expiry.
#include <liburing.h>

#include <deque>
#include <filesystem>
#include <fstream>

#include "entry_store.h"
#include "run_file.h"

namespace state_runs {
namespace {

constexpr size_t kPrefetchDistance = 16;

class RunStore final : public EntryStore {
 public:
  RunStore(const StoreOptions& options, HashRange range)
      : options_(options), cache_(AllocatePages(options.cache_bytes)), slots_(options.cache_bytes / kPageBytes) {
    const int status =
        io_uring_queue_init(options.queue_depth, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    REQUIRE(status == 0, std::string("io_uring_queue_init: ") + std::strerror(-status));
    std::ifstream manifest(GetManifestPath(), std::ios::binary);
    for (RunRecord record; manifest.read(reinterpret_cast<char*>(&record), sizeof(record));) {
      runs_.push_back({record, OpenRunFile(record.id, O_RDONLY)});
      runs_.back().LoadMetadata(range);
      next_run_id_ = record.id + 1;
    }
  }
  ~RunStore() override { io_uring_queue_exit(&ring_); }

  void AddRun(std::span<const Entry> entries, int64_t max_time) override {
    size_t key_count = 1;
    for (size_t i = 1; i < entries.size(); ++i) key_count += entries[i].hash != entries[i - 1].hash;
    runs_.push_back(CreateRun(0, max_time, key_count));
    RunWriter writer(runs_.back());
    for (const Entry& entry : entries) writer.AddEntry(entry);
    writer.FinishRun();
    while (NeedsMerge(runs_, options_)) MergeNewestRuns();
  }

  void ExpireEntries(int64_t min_time) override {
    for (; !runs_.empty() && runs_.front().max_time < min_time; runs_.pop_front())
      std::filesystem::remove(runs_.front().file->path);
  }

  void ProbeBatch(std::span<const Probe> probes, const MatchCallback& on_match) override {
    hashes_.assign(probes.size() + kPrefetchDistance, probes.empty() ? 0 : probes.back().hash);
    std::ranges::transform(probes, hashes_.begin(), &Probe::hash);
    candidates_.resize(probes.size());
    for (const Run& run : runs_) {
      size_t candidate_count = 0;
      for (size_t i = 0; i < probes.size(); ++i) {
        __builtin_prefetch(run.GetFilterBlock(hashes_[i + kPrefetchDistance]));
        candidates_[candidate_count] = i;
        candidate_count += _mm256_testc_si256(*run.GetFilterBlock(hashes_[i]), MakeFilterMask(hashes_[i]));
      }
      const auto first_hashes = run.GetFirstHashes();
      for (uint32_t probe_index : std::span(candidates_).first(candidate_count)) {
        const Probe& probe = probes[probe_index];
        if (run.max_time < probe.min_time) continue;
        // The key's entries can start in the last page whose first hash is smaller.
        size_t page_index = std::ranges::lower_bound(first_hashes, probe.hash) - first_hashes.begin();
        for (page_index -= page_index > 0; page_index < run.page_count && first_hashes[page_index] <= probe.hash;
             ++page_index) {
          RequestPage(run, page_index, probe, on_match);
        }
      }
    }
    CompleteRequests(on_match);
  }

  void SaveManifest() override {
    std::ofstream manifest(GetManifestPath(), std::ios::binary);
    for (const RunRecord& record : runs_) manifest.write(reinterpret_cast<const char*>(&record), sizeof(record));
    REQUIRE(manifest.flush().good(), GetManifestPath());
  }

  size_t GetMetadataBytes() override {
    size_t byte_count = 0;
    for (const Run& run : runs_) byte_count += run.GetIndexBytes() + run.filter.get_deleter().byte_count;
    return byte_count;
  }

 private:
  // A slot of the direct-mapped page cache. It is pinned while a request refers to it.
  struct CacheSlot {
    uint64_t page_id = UINT64_MAX;
    bool is_pinned = false;
  };
  struct PageRequest {
    const Run* run;
    const Probe* probe;
    size_t slot_index;
    bool is_cache_miss;
  };

  std::string GetManifestPath() const { return options_.directory + "/manifest"; }
  std::unique_ptr<DirectFile> OpenRunFile(uint64_t id, int flags) const {
    return std::make_unique<DirectFile>(options_.directory + "/" + std::to_string(id) + ".run", flags);
  }

  Run CreateRun(uint64_t tier, int64_t max_time, size_t key_count) {
    const RunRecord record{next_run_id_++, tier, max_time,
                           key_count * options_.filter_bits / (kFilterBlockBytes * 8) + 1};
    return {record, OpenRunFile(record.id, O_RDWR | O_CREAT | O_EXCL)};
  }

  void MergeNewestRuns() {
    std::vector<std::unique_ptr<RunScanner>> scanners;
    std::vector<Entry> heads;
    size_t key_count = 0;
    for (auto run = runs_.end() - options_.merge_fan_in; run != runs_.end(); ++run) {
      scanners.emplace_back(std::make_unique<RunScanner>(*run))->ReadEntry(heads.emplace_back());
      key_count += run->key_count;
    }
    Run merged = CreateRun(runs_.back().tier + 1, runs_.back().max_time, key_count);
    RunWriter writer(merged);
    while (!heads.empty()) {
      // Equal hashes select the oldest run, which keeps a key's entries in time order.
      size_t min_index = 0;
      uint64_t min_hash = heads[0].hash;
      for (size_t i = 1; i < heads.size(); ++i) {
        min_index = heads[i].hash < min_hash ? i : min_index;
        min_hash = std::min(min_hash, heads[i].hash);
      }
      writer.AddEntry(heads[min_index]);
      if (!scanners[min_index]->ReadEntry(heads[min_index])) {
        scanners.erase(scanners.begin() + min_index);
        heads.erase(heads.begin() + min_index);
      }
    }
    writer.FinishRun();
    for (size_t i = 0; i < options_.merge_fan_in; ++i, runs_.pop_back())
      std::filesystem::remove(runs_.back().file->path);
    runs_.push_back(std::move(merged));
  }

  void RequestPage(const Run& run, size_t page_index, const Probe& probe, const MatchCallback& on_match) {
    const uint64_t page_id = run.id << 32 | page_index;
    const size_t slot_index = XXH3_64bits(&page_id, sizeof(page_id)) % slots_.size();
    CacheSlot& slot = slots_[slot_index];
    const bool is_cache_miss = slot.page_id != page_id;
    if (is_cache_miss) {
      if (slot.is_pinned || read_count_ == options_.queue_depth) CompleteRequests(on_match);
      io_uring_prep_read(io_uring_get_sqe(&ring_), run.file->descriptor, &cache_[slot_index * kPageBytes], kPageBytes,
                         page_index * kPageBytes);
      ++read_count_;
    }
    slot = {page_id, true};
    requests_.push_back({&run, &probe, slot_index, is_cache_miss});
  }

  void CompleteRequests(const MatchCallback& on_match) {
    if (read_count_ > 0) {
      const int submitted_count = io_uring_submit_and_wait(&ring_, read_count_);
      REQUIRE(submitted_count == static_cast<int>(read_count_), "submitted_count " + std::to_string(submitted_count));
    }
    for (; read_count_ > 0; --read_count_) {
      io_uring_cqe* completion = nullptr;
      REQUIRE(io_uring_wait_cqe(&ring_, &completion) == 0, options_.directory);
      REQUIRE(completion->res == kPageBytes, "read result " + std::to_string(completion->res));
      io_uring_cqe_seen(&ring_, completion);
    }
    for (const auto& [run, probe, slot_index, is_cache_miss] : requests_) {
      const char* page = &cache_[slot_index * kPageBytes];
      if (is_cache_miss) VerifyPage(page, *run);
      for (const char *cursor = page + kPageHeaderBytes, *end = GetPageEnd(page); cursor != end;) {
        const Entry entry = DecodeEntry(cursor);
        if (entry.key == probe->key && entry.time >= probe->min_time)
          on_match(probe->row_index, entry.time, entry.value);
      }
      slots_[slot_index].is_pinned = false;
    }
    requests_.clear();
  }

  const StoreOptions options_;
  std::deque<Run> runs_;  // Oldest first.
  uint64_t next_run_id_ = 0;
  PageBuffer cache_;
  std::vector<CacheSlot> slots_;
  std::vector<uint64_t> hashes_;
  std::vector<uint32_t> candidates_;
  std::vector<PageRequest> requests_;
  size_t read_count_ = 0;
  io_uring ring_;
};

}  // namespace

std::unique_ptr<EntryStore> OpenRunStore(const StoreOptions& options, HashRange range) {
  return std::make_unique<RunStore>(options, range);
}

}  // namespace state_runs
