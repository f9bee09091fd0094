#include "runtime/spill/block_entry.h"

#include "runtime/exchange/batch_codec.h"

namespace lockstep {

void WriteEntry(int input_index, const StateBlock& block, std::string& output) {
  ByteWriter writer(output);
  writer.WriteVarint(input_index - kStateEntry);
  writer.WriteString(block.header);
  WriteBatch(block.rows, output);
}

void ReadEntries(std::string bytes, const std::function<void(int input_index, StateBlock block)>& consume) {
  const EncodedBuffer buffer(std::move(bytes));
  for (ByteReader reader(buffer.bytes()); !reader.remaining().empty();) {
    const int input_index = static_cast<int>(reader.ReadVarint()) + kStateEntry;
    std::string header(reader.ReadString());
    consume(input_index, {std::move(header), buffer.ReadBatch(reader)});
  }
}

}  // namespace lockstep
