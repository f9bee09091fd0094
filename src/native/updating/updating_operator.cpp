#include "native/updating/updating_operator.h"

#include "native/aggregate/row_chunk.h"

namespace lockstep {

void UpdatingOperator::VisitChunks(const Batch& input, OperatorOutput& output, ChunkVisitor visit) {
  const KeyColumns keys(SelectElements(input.columns, key_columns_), input.row_count);
  std::array<uint32_t, kChunkRowCount> slots;
  std::array<char*, kChunkRowCount> records;
  for (size_t begin = 0; begin < input.row_count; begin += kChunkRowCount) {
    const size_t count = std::min(kChunkRowCount, input.row_count - begin);
    table_.LoadRecords(keys, RowList(begin, count), slots.data(), records.data());
    visit(begin, {slots.data(), count}, {records.data(), count});
    LimitTable(output);
  }
}

void UpdatingOperator::LimitTable(OperatorOutput& output) {
  if (!table_.NeedsFlush()) return;
  Flush(output);
  table_.FlushToRuns();
}

}  // namespace lockstep
