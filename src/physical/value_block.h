#pragma once

#include <functional>
#include <string>
#include <vector>

#include "native/row_store.h"

namespace lockstep {

// Writes the (key, value) entries of reference operators as blocks: the key columns, and then the value as BYTES.
class ValueBlockWriter {
 public:
  // `block_ids` and `writer` must outlive it.
  ValueBlockWriter(std::string header, std::vector<DataType> key_types, BlockIdSequence& block_ids,
                   StateWriter& writer);

  void AddEntry(Row key, const Value& value);

  // Writes the remaining entries, as a block without rows if there are none.
  void Flush();

 private:
  std::string header_;
  std::vector<DataType> types_;
  BlockIdSequence& block_ids_;
  StateWriter& writer_;
  std::vector<Row> rows_;
  size_t byte_count_ = 0;  // Of the values in `rows_`.
};

// Calls `consume` for each entry of a block that ValueBlockWriter wrote.
void ReadValueBlock(const Batch& rows, const std::function<void(Row key, Value value)>& consume);

}  // namespace lockstep
