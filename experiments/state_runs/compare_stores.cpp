// Runs one workload on one store, checks every answer, and prints one line of figures. See README.md.
#include <time.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>

#include "entry_store.h"
#include "mutable_table.h"
#include "workload.h"

namespace state_runs {
namespace {

using Arguments = std::map<std::string, std::string>;

Arguments ParseArguments(std::span<char*> words) {
  Arguments arguments = {
      {"directory", ""},     {"design", "runs"},        {"workload", "deduplication"}, {"seed", "1"},
      {"ttl", "8388608"},    {"flush_events", "32768"}, {"batch_events", "4096"},      {"lookback_percent", "5"},
      {"merge_fan_in", "8"}, {"max_tier", "2"},         {"filter_bits", "16"},         {"cache_mib", "4"},
      {"queue_depth", "128"}};
  for (const std::string word : words) {
    const size_t separator = word.find('=');
    REQUIRE(separator != std::string::npos && arguments.contains(word.substr(0, separator)), "argument " + word);
    arguments[word.substr(0, separator)] = word.substr(separator + 1);
  }
  return arguments;
}

double ReadClock(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

double ReadProcessCounter(const std::string& file_name, const std::string& label) {
  std::ifstream file("/proc/self/" + file_name);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return std::stod(line.substr(label.size() + 1));
  }
  throw std::runtime_error("/proc/self/" + file_name + " has no " + label);
}

// Returns the seconds that `clock` advances during `action`.
double MeasureSeconds(clockid_t clock, auto action) {
  const double start = ReadClock(clock);
  action();
  return ReadClock(clock) - start;
}

void PrintFigure(const char* name, double value) { std::printf(" %s=%.4g", name, value); }

class Benchmark {
 public:
  explicit Benchmark(Arguments arguments) : arguments_(std::move(arguments)) {
    REQUIRE(is_join_ || arguments_.at("workload") == "deduplication", arguments_.at("workload"));
    REQUIRE(batch_events_ > 0 && flush_events_ > 0 && flush_events_ % batch_events_ == 0,
            arguments_.at("batch_events"));
    REQUIRE(ttl_ > 0 && ttl_ % flush_events_ == 0, arguments_.at("ttl"));
    REQUIRE(options_.merge_fan_in >= 2, arguments_.at("merge_fan_in"));
    REQUIRE(std::filesystem::create_directory(options_.directory), options_.directory + " already exists");
  }
  ~Benchmark() {
    store_.reset();
    std::filesystem::remove_all(options_.directory);
  }

  void RunPhases() {
    std::printf("%s %s", arguments_.at("design").c_str(), arguments_.at("workload").c_str());
    const double start_rss_kib = ReadProcessCounter("status", "VmRSS");  // Includes the oracle's arrays.
    OpenStore({});
    LoadState();
    MeasureSteadyState();
    PrintFigure("peak_rss_mib", (ReadProcessCounter("status", "VmHWM") - start_rss_kib) / 1024);
    MeasureNewOwner();
    std::puts(" answers=correct");
  }

 private:
  size_t GetNumber(const std::string& name) const { return std::stoull(arguments_.at(name)); }

  void OpenStore(HashRange range) {
    const std::string& design = arguments_.at("design");
    store_ = design == "runs" ? OpenRunStore(options_, range) : OpenRocksDbStore(options_, design);
  }

  void GenerateBatch(size_t event_count) {
    events_.clear();
    while (events_.size() < event_count) events_.push_back(workload_.GenerateEvent());
  }

  int64_t GetMinTime(const Event& event) const { return event.time - static_cast<int64_t>(ttl_) + 1; }

  void InsertEvent(const Event& event) {
    const Entry entry{HashBytes(event.key.GetView()), event.key.GetView(), event.time, event.value.GetView()};
    table_.AddEntry(entry);
    ++inserted_count_;
    inserted_bytes_ += entry.key.size() + sizeof(entry.time) + entry.value.size();
  }

  void FlushTable() {
    store_->ExpireEntries(GetMinTime(events_.back()) + 1);
    table_.FlushEntries(*store_);
  }

  void ProbeStore() {
    answers_.assign(events_.size(), {});
    probes_.clear();
    for (uint32_t i = 0; i < events_.size(); ++i) {
      const std::string_view key = events_[i].key.GetView();
      if (events_[i].operation != Operation::kInsert)
        probes_.push_back({HashBytes(key), key, GetMinTime(events_[i]), i});
    }
    SortByHash(probes_, sorted_probes_);
    store_->ProbeBatch(sorted_probes_, add_match_);
  }

  // Applies the batch to the mutable table in input order, so that an event sees the earlier events of its batch.
  void ApplyBatch() {
    auto probe = probes_.begin();
    for (size_t i = 0; i < events_.size(); ++i) {
      if (events_[i].operation != Operation::kInsert) table_.FindMatches(*probe++, add_match_);
      if (events_[i].operation != Operation::kProbe && answers_[i].match_count == 0) InsertEvent(events_[i]);
    }
  }

  void CheckAnswers() {
    for (size_t i = 0; i < events_.size(); ++i) {
      REQUIRE(answers_[i] == events_[i].expected, "event " + std::to_string(events_[i].time) + " has " +
                                                      std::to_string(answers_[i].match_count) + " matches, expected " +
                                                      std::to_string(events_[i].expected.match_count));
      match_count_ += answers_[i].match_count;
    }
  }

  // Inserts what the oracle keeps of the first TTL, without probes.
  void LoadState() {
    for (size_t event_count = batch_events_; event_count <= ttl_; event_count += batch_events_) {
      GenerateBatch(batch_events_);
      for (const Event& event : events_) {
        if (event.operation != Operation::kProbe && event.expected.match_count == 0) InsertEvent(event);
      }
      if (event_count % flush_events_ == 0) FlushTable();
    }
    store_->SaveManifest();
    inserted_count_ = inserted_bytes_ = 0;
  }

  // Runs the second TTL. The entries that it inserts are exactly those that are live at its end.
  void MeasureSteadyState() {
    const double start_read_bytes = ReadProcessCounter("io", "read_bytes");
    const double start_written_bytes = ReadProcessCounter("io", "wchar");
    const double start_cpu = ReadClock(CLOCK_PROCESS_CPUTIME_ID);
    const double start_wall = ReadClock(CLOCK_MONOTONIC);
    double harness_seconds = 0;
    double probe_seconds = 0;
    double flush_seconds = 0;
    size_t max_metadata_bytes = 0;
    for (size_t event_count = batch_events_; event_count <= ttl_; event_count += batch_events_) {
      harness_seconds += MeasureSeconds(CLOCK_THREAD_CPUTIME_ID, [&] { GenerateBatch(batch_events_); });
      probe_seconds += MeasureSeconds(CLOCK_THREAD_CPUTIME_ID, [&] { ProbeStore(); });
      ApplyBatch();
      harness_seconds += MeasureSeconds(CLOCK_THREAD_CPUTIME_ID, [&] { CheckAnswers(); });
      if (event_count % flush_events_ != 0) continue;
      flush_seconds += MeasureSeconds(CLOCK_THREAD_CPUTIME_ID, [&] { FlushTable(); });
      max_metadata_bytes = std::max(max_metadata_bytes, store_->GetMetadataBytes());
    }
    store_->SaveManifest();
    const double scale = 1e9 / ttl_;
    PrintFigure("cpu_ns", (ReadClock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu - harness_seconds) * scale);
    PrintFigure("probe_ns", probe_seconds * scale);
    PrintFigure("flush_ns", flush_seconds * scale);
    PrintFigure("wall_ns", (ReadClock(CLOCK_MONOTONIC) - start_wall - harness_seconds) * scale);
    PrintFigure("read_bytes", (ReadProcessCounter("io", "read_bytes") - start_read_bytes) / ttl_);
    PrintFigure("matches", match_count_ / ttl_);
    PrintFigure("write_amplification", (ReadProcessCounter("io", "wchar") - start_written_bytes) / inserted_bytes_);
    PrintFigure("metadata_bytes", max_metadata_bytes / inserted_count_);
    PrintFigure("live_mib", inserted_bytes_ / (1 << 20));
  }

  // Reopens the files with empty caches for a quarter of the hash range, and answers one batch.
  void MeasureNewOwner() {
    store_.reset();
    double disk_bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(options_.directory)) disk_bytes += file.file_size();
    PrintFigure("disk_mib", disk_bytes / (1 << 20));
    const HashRange range{uint64_t{1} << 62, (uint64_t{1} << 63) - 1};
    GenerateBatch(4 * batch_events_);
    std::erase_if(events_, [&](const Event& event) {
      const uint64_t hash = HashBytes(event.key.GetView());
      return hash < range.first || hash > range.last;
    });
    const double start_read_bytes = ReadProcessCounter("io", "read_bytes");
    PrintFigure("open_ms", 1e3 * MeasureSeconds(CLOCK_MONOTONIC, [&] { OpenStore(range); }));
    PrintFigure("open_mib", (ReadProcessCounter("io", "read_bytes") - start_read_bytes) / (1 << 20));
    PrintFigure("first_batch_ms", 1e3 * MeasureSeconds(CLOCK_MONOTONIC, [&] {
                                    ProbeStore();
                                    ApplyBatch();
                                  }));
    CheckAnswers();
  }

  const Arguments arguments_;
  const bool is_join_ = arguments_.at("workload") == "join";
  const size_t ttl_ = GetNumber("ttl");
  const size_t flush_events_ = GetNumber("flush_events");
  const size_t batch_events_ = GetNumber("batch_events");
  const StoreOptions options_{arguments_.at("directory"), !is_join_,
                              GetNumber("merge_fan_in"),  GetNumber("max_tier"),
                              GetNumber("filter_bits"),   GetNumber("cache_mib") << 20,
                              GetNumber("queue_depth")};
  Workload workload_ =
      Workload(is_join_, ttl_, 2 * ttl_ + 4 * batch_events_, GetNumber("lookback_percent"), GetNumber("seed"));
  MutableTable table_{flush_events_, kMaxKeyBytes + kValueBytes};
  std::unique_ptr<EntryStore> store_;
  std::vector<Event> events_;
  std::vector<Probe> probes_;
  std::vector<Probe> sorted_probes_;
  std::vector<Answer> answers_;
  const MatchCallback add_match_ = [this](uint32_t row_index, int64_t time, std::string_view value) {
    answers_[row_index].AddMatch(time, value);
  };
  double inserted_count_ = 0;
  double inserted_bytes_ = 0;
  double match_count_ = 0;
};

}  // namespace
}  // namespace state_runs

int main(int argc, char** argv) {
  try {
    state_runs::Benchmark(state_runs::ParseArguments({argv + 1, argv + argc})).RunPhases();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
  }
}
