// RocksDB with ingested files: no memtable, write-ahead log or compression.
// Key: big-endian hash, key. Value: a list of (time (8 bytes), value size (1), value), which merges concatenate.
#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <array>
#include <atomic>
#include <deque>
#include <filesystem>
#include <thread>

#include "entry_store.h"

namespace state_runs {
namespace {

constexpr size_t kMultiGetKeys = 32;  // The size of RocksDB's internal batches.
constexpr size_t kElementHeaderBytes = 9;

void CheckStatus(const rocksdb::Status& status) { REQUIRE(status.ok(), status.ToString()); }

void AppendElement(std::string& list, int64_t time, std::string_view value) {
  AppendValue(list, time);
  AppendValue<uint8_t>(list, value.size());
  list.append(value);
}

void VisitElements(rocksdb::Slice list, auto visit) {
  while (!list.empty()) {
    const size_t value_size = LoadValue<uint8_t>(list.data() + sizeof(int64_t));
    visit(LoadValue<int64_t>(list.data()), std::string_view(list.data() + kElementHeaderBytes, value_size));
    list.remove_prefix(kElementHeaderBytes + value_size);
  }
}

// Removes lists whose elements are all before `min_time`.
struct ExpiryFilter final : rocksdb::CompactionFilter {
  const char* Name() const override { return "ExpiryFilter"; }
  Decision FilterV2(int, const rocksdb::Slice&, ValueType, const rocksdb::Slice& list, std::string*,
                    std::string*) const override {
    bool is_live = false;
    VisitElements(list, [&](int64_t time, std::string_view) { is_live |= time >= min_time; });
    return is_live ? Decision::kKeep : Decision::kRemove;
  }
  std::atomic<int64_t> min_time = INT64_MIN;
};

struct ConcatenationOperator final : rocksdb::MergeOperator {
  const char* Name() const override { return "ConcatenationOperator"; }
  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    output->new_value.clear();
    if (input.existing_value) output->new_value.append(input.existing_value->ToStringView());
    for (const rocksdb::Slice& list : input.operand_list) output->new_value.append(list.ToStringView());
    return true;
  }
  bool PartialMergeMulti(const rocksdb::Slice&, const std::deque<rocksdb::Slice>& lists, std::string* output,
                         rocksdb::Logger*) const override {
    for (const rocksdb::Slice& list : lists) output->append(list.ToStringView());
    return true;
  }
};

class RocksDbStore final : public EntryStore {
 public:
  RocksDbStore(const StoreOptions& options, std::string_view design)
      : options_(options), has_manual_merges_(design == "rocksdb-tiered" || design == "rocksdb-ribbon") {
    REQUIRE(has_manual_merges_ || design == "rocksdb-leveled" || design == "rocksdb-universal",
            "design " + std::string(design));
    rocksdb::SetPerfLevel(rocksdb::kDisable);
    rocksdb::BlockBasedTableOptions table;
    table.filter_policy.reset(design == "rocksdb-ribbon" ? rocksdb::NewRibbonFilterPolicy(options.filter_bits, -1)
                                                         : rocksdb::NewBloomFilterPolicy(options.filter_bits));
    table.block_cache = rocksdb::NewLRUCache(options.cache_bytes, 0);  // Filters and indexes stay in memory outside it.
    table.block_align = true;                                          // One block is one disk page.
    table.checksum = rocksdb::kXXH3;                                   // Debian's build computes CRC32C in software.
    database_options_.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    database_options_.create_if_missing = true;
    database_options_.compression = rocksdb::kNoCompression;
    database_options_.use_direct_reads = true;
    database_options_.use_direct_io_for_flush_and_compaction = true;
    database_options_.compaction_readahead_size = 256 << 10;
    database_options_.max_file_opening_threads = 4;
    if (!options.has_unique_keys) database_options_.merge_operator = std::make_shared<ConcatenationOperator>();
    if (design == "rocksdb-leveled") {
      database_options_.level_compaction_dynamic_level_bytes = true;
      database_options_.max_bytes_for_level_base = 16 << 20;
      database_options_.target_file_size_base = 8 << 20;
    } else {
      database_options_.compaction_style = rocksdb::kCompactionStyleUniversal;
      database_options_.num_levels = 1;
      database_options_.level0_file_num_compaction_trigger = 8;
      database_options_.compaction_options_universal.max_size_amplification_percent = 100;
      database_options_.compaction_options_universal.size_ratio = 20;
    }
    database_options_.disable_auto_compactions = has_manual_merges_;
    if (!has_manual_merges_) database_options_.compaction_filter = &expiry_filter_;
    rocksdb::DB* database = nullptr;
    CheckStatus(std::filesystem::is_empty(options.directory)
                    ? rocksdb::DB::Open(database_options_, options.directory, &database)
                    : rocksdb::DB::OpenForReadOnly(database_options_, options.directory, &database));
    database_.reset(database);
  }

  void AddRun(std::span<const Entry> entries, int64_t max_time) override {
    const std::string path = options_.directory + "/ingested";
    rocksdb::EnvOptions file_options;
    file_options.use_direct_writes = true;
    rocksdb::SstFileWriter writer(file_options, database_options_);
    CheckStatus(writer.Open(path));
    std::string key;
    std::string list;
    for (size_t i = 0; i < entries.size(); ++i) {
      const Entry& entry = entries[i];
      AppendElement(list, entry.time, entry.value);
      if (i + 1 < entries.size() && entries[i + 1].hash == entry.hash && entries[i + 1].key == entry.key) continue;
      EncodeKey(entry.hash, entry.key, key);
      CheckStatus(options_.has_unique_keys ? writer.Put(key, list) : writer.Merge(key, list));
      list.clear();
    }
    CheckStatus(writer.Finish());
    rocksdb::IngestExternalFileOptions ingest_options;
    ingest_options.move_files = true;
    ingest_options.write_global_seqno = false;
    CheckStatus(database_->IngestExternalFile({path}, ingest_options));
    if (!has_manual_merges_) return;
    runs_.push_back({GetNewestFileName(), 0, max_time});
    while (NeedsMerge(runs_, options_)) {
      const size_t tier = runs_.back().tier + 1;
      std::vector<std::string> file_names;
      for (; file_names.size() < options_.merge_fan_in; runs_.pop_back()) file_names.push_back(runs_.back().file_name);
      rocksdb::CompactionOptions compaction_options;
      compaction_options.compression = rocksdb::kNoCompression;
      CheckStatus(database_->CompactFiles(compaction_options, file_names, 0));
      runs_.push_back({GetNewestFileName(), tier, max_time});
    }
  }

  void ExpireEntries(int64_t min_time) override {
    expiry_filter_.min_time = min_time;
    for (; !runs_.empty() && runs_.front().max_time < min_time; runs_.pop_front())
      CheckStatus(database_->DeleteFile(runs_.front().file_name));
  }

  void ProbeBatch(std::span<const Probe> probes, const MatchCallback& on_match) override {
    std::array<std::string, kMultiGetKeys> keys;
    std::array<rocksdb::Slice, kMultiGetKeys> key_slices;
    std::array<rocksdb::PinnableSlice, kMultiGetKeys> lists;
    std::array<rocksdb::Status, kMultiGetKeys> statuses;
    while (!probes.empty()) {
      const size_t key_count = std::min(kMultiGetKeys, probes.size());
      for (size_t i = 0; i < key_count; ++i) {
        EncodeKey(probes[i].hash, probes[i].key, keys[i]);
        key_slices[i] = keys[i];
      }
      database_->MultiGet({}, database_->DefaultColumnFamily(), key_count, key_slices.data(), lists.data(),
                          statuses.data(), /*sorted_input=*/true);
      for (size_t i = 0; i < key_count; ++i) {
        if (statuses[i].IsNotFound()) continue;
        CheckStatus(statuses[i]);
        VisitElements(lists[i], [&](int64_t time, std::string_view value) {
          if (time >= probes[i].min_time) on_match(probes[i].row_index, time, value);
        });
        lists[i].Reset();
      }
      probes = probes.subspan(key_count);
    }
  }

  void SaveManifest() override {
    while (GetProperty("rocksdb.num-running-compactions") > 0)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  size_t GetMetadataBytes() override { return GetProperty("rocksdb.estimate-table-readers-mem"); }

 private:
  struct IngestedRun {
    std::string file_name;
    size_t tier;
    int64_t max_time;
  };

  static void EncodeKey(uint64_t hash, std::string_view key, std::string& output) {
    output.clear();
    AppendValue(output, __builtin_bswap64(hash));
    output.append(key);
  }

  uint64_t GetProperty(const std::string& name) {
    uint64_t value = 0;
    REQUIRE(database_->GetIntProperty(name, &value), name);
    return value;
  }

  // Returns the one file that `runs_` does not list yet.
  std::string GetNewestFileName() {
    rocksdb::ColumnFamilyMetaData metadata;
    database_->GetColumnFamilyMetaData(&metadata);
    REQUIRE(metadata.file_count == runs_.size() + 1, "file_count " + std::to_string(metadata.file_count));
    return metadata.levels[0].files.front().name;
  }

  const StoreOptions options_;
  const bool has_manual_merges_;  // Applies the merge and expiry policy of RunStore.
  ExpiryFilter expiry_filter_;
  rocksdb::Options database_options_;
  std::unique_ptr<rocksdb::DB> database_;
  std::deque<IngestedRun> runs_;  // Oldest first.
};

}  // namespace

std::unique_ptr<EntryStore> OpenRocksDbStore(const StoreOptions& options, std::string_view design) {
  return std::make_unique<RocksDbStore>(options, design);
}

}  // namespace state_runs
