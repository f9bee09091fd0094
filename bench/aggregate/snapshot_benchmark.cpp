// Prints the memory and the snapshot cost of one of four shards of six million groups of COUNT(*) and SUM(DECIMAL) by a
// BIGINT key, in CPU time on one core.

#include <ctime>

#include "native/aggregate/group_table.h"
#include "native/row_store.h"

namespace lockstep {
namespace {

constexpr size_t kGroupCount = 1'500'000;

class RetainingWriter final : public StateWriter {
 public:
  bool Reuse(uint64_t /*block_id*/) override { return true; }

  void Add(uint64_t /*block_id*/, StateBlock block) override {
    byte_size += block.rows.ComputeByteSize();
    blocks.push_back(std::move(block));
  }

  std::vector<StateBlock> blocks;
  size_t byte_size = 0;
};

// Adds one row to every group whose number is a multiple of `stride`.
void UpdateGroups(size_t stride, const RecordLayout& layout, GroupTable& table) {
  std::vector<int64_t> keys;
  for (size_t group = 0; group < kGroupCount; group += stride) keys.push_back(static_cast<int64_t>(group));
  Batch groups{.row_count = keys.size(), .columns = {MakeBigIntColumn(keys)}};
  layout.ConvertToPartials(Batch(groups), groups.columns);
  table.Merge(groups);
}

void RunBenchmark() {
  const RecordLayout layout({{AccumulatorKind::kCount}, {AccumulatorKind::kSum, {TypeKind::kDecimal, 12, 4}, 0}});
  OperatorMetrics metrics;
  GroupTable table({layout, 1, metrics});
  uint64_t next_block_id = 0;
  for (const size_t stride : {1, 1, 1, 10, 100}) {
    UpdateGroups(stride, layout, table);
    RetainingWriter writer;
    const std::clock_t start = std::clock();
    table.Snapshot("", nullptr, next_block_id, writer);
    fmt::print("{:3}% changed: {:5.1f} ms; bytes per group: {:.1f} state, {:.1f} snapshot\n", 100 / stride,
               1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC,
               static_cast<double>(metrics.state_bytes) / kGroupCount,
               static_cast<double>(writer.byte_size) / kGroupCount);
  }
}

}  // namespace
}  // namespace lockstep

int main() { lockstep::RunBenchmark(); }
