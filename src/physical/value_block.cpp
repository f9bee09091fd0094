#include "physical/value_block.h"

namespace lockstep {
namespace {

constexpr size_t kMaxEntryCount = 4096;
constexpr size_t kMaxByteCount = 256 << 10;

}  // namespace

ValueBlockWriter::ValueBlockWriter(std::string header, std::vector<DataType> key_types, BlockIdSequence& block_ids,
                                   StateWriter& writer)
    : header_(std::move(header)), types_(std::move(key_types)), block_ids_(block_ids), writer_(writer) {
  types_.push_back({TypeKind::kBytes});
}

void ValueBlockWriter::AddEntry(Row key, const Value& value) {
  if (rows_.size() == kMaxEntryCount || byte_count_ >= kMaxByteCount) Flush();
  std::string bytes;
  ByteWriter byte_writer(bytes);
  WriteValue(value, byte_writer);
  byte_count_ += bytes.size();
  key.push_back({std::move(bytes)});
  rows_.push_back(std::move(key));
}

void ValueBlockWriter::Flush() {
  writer_.Add(block_ids_.GenerateId(), {header_, MakeBatch(types_, rows_)});
  rows_.clear();
  byte_count_ = 0;
}

void ReadValueBlock(const Batch& rows, const std::function<void(Row key, Value value)>& consume) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    Row key = rows.GetRow(row);
    ByteReader reader(key.back().Get<std::string>());
    Value value = ReadValue(reader);
    key.pop_back();
    consume(std::move(key), std::move(value));
  }
}

}  // namespace lockstep
