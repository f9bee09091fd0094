// A DOUBLE sum by a skewed string key whose state is 5 times the memory: the engine's spilling against RocksDB.

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "plan_runner.h"

namespace lockstep {
namespace {

constexpr size_t kStateToMemoryRatio = 5;

constexpr std::string_view kJob = R"(
CREATE TABLE bid (
  user_id STRING, fraud_score DOUBLE, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '{}', 'partitions' = '1', 'duration' = '2 s',
        'start-time' = '2027-01-06 10:10:00');
CREATE TABLE results (user_id STRING, score DOUBLE) WITH ('connector' = 'blackhole');
INSERT INTO results SELECT user_id, SUM(fraud_score)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, user_id;
)";

void CheckStatus(const rocksdb::Status& status) {
  if (!status.ok()) throw JobError("RocksDB: {}", status.ToString());
}

rocksdb::Slice GetBytes(const double& value) { return {reinterpret_cast<const char*>(&value), sizeof(value)}; }

const Column& FindColumn(const Batch& rows, Storage storage) {
  return **std::ranges::find(rows.columns, storage, &Column::storage);
}

// It has no partial merge, which would change the order of the additions.
class SumOperator final : public rocksdb::MergeOperator {
 public:
  const char* Name() const override { return "sum"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    double sum = input.existing_value != nullptr ? LoadUnaligned<double>(input.existing_value->data()) : 0;
    for (const rocksdb::Slice& operand : input.operand_list) sum += LoadUnaligned<double>(operand.data());
    output->new_value = GetBytes(sum).ToString();
    return true;
  }
};

// Half of the memory is for two write buffers and half for the block cache. Filters and indexes are not charged.
std::unique_ptr<rocksdb::DB> OpenDatabase(const std::string& path, size_t memory_limit) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(memory_limit / 2);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = memory_limit / 4;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.merge_operator = std::make_shared<SumOperator>();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  rocksdb::DB* database = nullptr;
  CheckStatus(rocksdb::DB::Open(options, path, &database));
  return std::unique_ptr<rocksdb::DB>(database);
}

// Reads and writes each key once for a batch.
void ReadModifyWrite(const Batch& rows, rocksdb::DB& database, rocksdb::WriteBatch& writes) {
  const auto* keys = FindColumn(rows, Storage::kString).data<StringRef>();
  const auto* scores = FindColumn(rows, Storage::kDouble).data<double>();
  absl::flat_hash_map<std::string_view, double> sums;
  std::string stored;
  for (size_t row = 0; row < rows.row_count; ++row) {
    const auto [entry, is_new] = sums.try_emplace(keys[row].view());
    if (is_new && database.Get({}, entry->first, &stored).ok()) entry->second = LoadUnaligned<double>(stored.data());
    entry->second += scores[row];
  }
  for (const auto& [key, sum] : sums) CheckStatus(writes.Put(key, GetBytes(sum)));
}

// Never reads: the values go into sorted runs, which compaction and firing merge.
void AppendOperands(const Batch& rows, rocksdb::DB& /*database*/, rocksdb::WriteBatch& writes) {
  const auto* keys = FindColumn(rows, Storage::kString).data<StringRef>();
  const auto* scores = FindColumn(rows, Storage::kDouble).data<double>();
  for (size_t row = 0; row < rows.row_count; ++row) {
    CheckStatus(writes.Merge(keys[row].view(), GetBytes(scores[row])));
  }
}

void PrintTimes(std::string_view name, const PlanRunner& runner, double start_seconds) {
  const double seconds = GetProcessCpuSeconds() - start_seconds - runner.harness_seconds();
  fmt::print("{:26}: {:.2f} CPU-s, {:.2f} without decoding\n", name, seconds, seconds - runner.decode_seconds());
  std::fflush(stdout);
}

void RunEngine(std::string_view name, PlanRunner& runner) {
  const double start_seconds = GetProcessCpuSeconds();
  while (const std::optional<Batch> rows = runner.ReadRows()) {
    runner.ProcessRows(*rows, false);
    runner.AdvanceTo(runner.source_watermark());
  }
  runner.AdvanceTo(kMaxWatermark);
  PrintTimes(name, runner, start_seconds);
}

RowDigest RunRocksDb(std::string_view name, const std::string& sql, size_t memory_limit,
                     decltype(ReadModifyWrite) process_rows) {
  PlanRunner runner(sql, size_t{64} << 30);
  const std::string path = std::filesystem::temp_directory_path() / fmt::format("key-value-spill-{}", getpid());
  std::unique_ptr<rocksdb::DB> database = OpenDatabase(path, memory_limit);
  rocksdb::WriteOptions write_options;
  write_options.disableWAL = true;
  const double start_seconds = GetProcessCpuSeconds();
  while (const std::optional<Batch> rows = runner.ReadRows()) {
    rocksdb::WriteBatch writes;
    process_rows(*rows, *database, writes);
    CheckStatus(database->Write(write_options, &writes));
  }
  RowDigest digest;
  std::unique_ptr<rocksdb::Iterator> entry(database->NewIterator({}));
  for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
    digest.AddRow({{entry->key().ToString()}, {LoadUnaligned<double>(entry->value().data())}});
  }
  PrintTimes(name, runner, start_seconds);
  entry.reset();
  database.reset();
  std::filesystem::remove_all(path);
  return digest;
}

void CompareDesigns(const std::string& scale) {
  const std::string sql = fmt::format(kJob, scale);
  PlanRunner resident(sql, size_t{64} << 30);
  RunEngine("in memory", resident);
  const size_t memory_limit = resident.peak_bytes() / kStateToMemoryRatio;
  PlanRunner spilled(sql, memory_limit);
  RunEngine("snapshot and log", spilled);
  fmt::print("{} groups in {} MiB; with {} MiB of memory, {} MiB were spilled\n", resident.digest().row_count,
             resident.peak_bytes() >> 20, memory_limit >> 20, spilled.spilled_bytes() >> 20);
  for (const RowDigest& digest :
       {spilled.digest(), RunRocksDb("RocksDB, read and write", sql, memory_limit, ReadModifyWrite),
        RunRocksDb("RocksDB, merge operands", sql, memory_limit, AppendOperands)}) {
    if (digest != resident.digest()) throw JobError("the designs' rows differ");
  }
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: key_value_spill SCALE");
  lockstep::CompareDesigns(arguments[1]);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
