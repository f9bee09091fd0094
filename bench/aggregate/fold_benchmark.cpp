// Prints the time per row of key lookups, and of folding COUNT and SUM(DECIMAL) into slices, for Zipf-distributed keys.
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <random>

#include "native/aggregate/slice_tables.h"

namespace lockstep {
namespace {

constexpr size_t kBatchRowCount = 128 << 10;
constexpr size_t kBatchCount = 16;
constexpr int kRepeatCount = 10;

DataType GetPriceType() { return {TypeKind::kDecimal, 12, 4}; }

using MakeKey = Row (*)(uint64_t bits);

Row MakeIntegerKey(uint64_t bits) { return {{static_cast<int64_t>(bits)}}; }
Row MakePairKey(uint64_t bits) { return {{static_cast<int64_t>(bits)}, {std::string(3 + bits % 5, 'c')}}; }
Row MakeUuidKey(uint64_t bits) { return {{fmt::format("{:018x}{:018x}", bits, ~bits)}}; }

// The columns are the key, a price and a time. One row in 20 belongs to the previous slice.
std::vector<Batch> MakeBatches(std::vector<DataType> types, MakeKey make_key, double key_count) {
  std::mt19937_64 random(1);
  types.insert(types.end(), {GetPriceType(), {TypeKind::kBigInt}});
  std::vector<Batch> batches;
  for (std::vector<Row> rows(kBatchRowCount); batches.size() < kBatchCount; batches.push_back(MakeBatch(types, rows))) {
    for (Row& row : rows) {
      const auto rank = static_cast<uint64_t>(std::pow(key_count, std::generate_canonical<double, 53>(random)));
      row = make_key(rank * 0x9e3779b97f4a7c15 >> 8);
      row.insert(row.end(), {{Int128{random() % 10000}}, {int64_t{random() % 20 == 0 ? 500 : 1500}}});
    }
  }
  return batches;
}

// Returns the least of several passes.
template <typename Process>
double MeasureNanosPerRow(const std::vector<Batch>& batches, Process process) {
  std::chrono::duration<double, std::nano> least_time = std::chrono::hours(1);
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const auto start_time = std::chrono::steady_clock::now();
    for (const Batch& batch : batches) process(batch);
    least_time = std::min<decltype(least_time)>(least_time, std::chrono::steady_clock::now() - start_time);
  }
  return least_time.count() / (kBatchCount * kBatchRowCount);
}

void MeasureKey(std::string_view name, const std::vector<DataType>& types, MakeKey make_key) {
  for (const double key_count : {1e2, 3e4, 1e6}) {
    const std::vector<Batch> batches = MakeBatches(types, make_key, key_count);
    KeyTable table;
    std::vector<uint32_t> slots(kBatchRowCount);
    const double lookup_nanos = MeasureNanosPerRow(batches, [&](const Batch& batch) {
      table.FindOrInsert({{batch.columns.begin(), batch.columns.end() - 2}, batch.row_count}, slots.data());
    });
    const RecordLayout layout({{}, {AccumulatorKind::kSum, GetPriceType(), static_cast<int>(types.size())}});
    const WindowAssigner assigner({.size = 1000, .step = 1000});
    OperatorMetrics metrics;
    SliceTables slices(assigner, {layout, types.size(), metrics});
    const double fold_nanos =
        MeasureNanosPerRow(batches, [&](const Batch& batch) { slices.Fold(batch, InputForm::kRows); });
    fmt::print("{:>14}, {:>7} keys: lookup {:5.2f} ns, fold {:5.2f} ns\n", name, table.size(), lookup_nanos,
               fold_nanos);
  }
}

void RunBenchmark() {
  MeasureKey("BIGINT", {{TypeKind::kBigInt}}, MakeIntegerKey);
  MeasureKey("BIGINT, STRING", {{TypeKind::kBigInt}, {TypeKind::kString}}, MakePairKey);
  MeasureKey("UUID", {{TypeKind::kString}}, MakeUuidKey);
}

}  // namespace
}  // namespace lockstep

int main() { lockstep::RunBenchmark(); }
