// Other threads read a shared string together with its padding, so state that grows must not write to that padding.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "native/row_store.h"
#include "runtime/exchange/batch_codec.h"
#include "state/key_codec.h"

namespace lockstep {
namespace {

const std::vector<DataType> kTypes = {{TypeKind::kString}};
constexpr uint32_t kStringCount = 50;

Batch MakeStringBatch(uint32_t index) {
  const std::vector<Row> rows = {{{std::string(60 + index, static_cast<char>('A' + index))}}};
  return MakeBatch(kTypes, rows);
}

std::string_view GetFirstString(const Column& column) { return column.data<StringRef>()[0].view(); }

std::string CopyWithPadding(const Column& column) {
  const std::string_view text = GetFirstString(column);
  return {text.data(), text.size() + Column::kPadding};
}

// `store_and_share(batch, index)` stores the batch's one string, and returns a column that shares the stored bytes.
template <typename StoreAndShare>
void ExpectStablePadding(const StoreAndShare& store_and_share) {
  std::vector<ColumnPtr> shared_columns;
  std::vector<std::string> expected_bytes;
  for (uint32_t index = 0; index < kStringCount; ++index) {
    shared_columns.push_back(store_and_share(MakeStringBatch(index), index));
    expected_bytes.push_back(CopyWithPadding(*shared_columns.back()));
  }
  for (uint32_t index = 0; index < kStringCount; ++index) {
    ASSERT_EQ(GetFirstString(*shared_columns[index]), GetFirstString(*MakeStringBatch(index).columns[0]));
    ASSERT_EQ(CopyWithPadding(*shared_columns[index]), expected_bytes[index]) << "string " << index;
  }
}

TEST(SharedStringPaddingTest, KeyCodecKeepsThePaddingOfDecodedKeys) {
  KeyCodec codec(MakeStringBatch(0).columns, RowList(0, 1));
  ExpectStablePadding([&](const Batch& batch, uint32_t slot) {
    std::vector<uint64_t> words(codec.word_count() * KeyCodec::kMaxRowCount);
    EXPECT_TRUE(codec.Encode(batch.columns, RowList(0, 1), words.data()).has_remainders);
    codec.StoreRemainder(batch.columns, 0, slot);
    const std::array addresses = {reinterpret_cast<char*>(words.data())};
    return codec.Decode(RowList(slot, 1), addresses)[0];
  });
}

TEST(SharedStringPaddingTest, RowStoreKeepsThePaddingOfPinnedRows) {
  RowStore store(kTypes);
  ExpectStablePadding([&](const Batch& batch, uint32_t row) {
    store.Append(batch.columns, MakeRowRange(0, 1));
    return store.PinRows()(MakeRowRange(row, row + 1)).columns[0];
  });
}

// A DISTINCT set that a snapshot shares grows in place.
TEST(SharedStringPaddingTest, BatchCodecReadsNothingAfterALongString) {
  const auto page_size = static_cast<size_t>(getpagesize());
  auto* pages =
      static_cast<char*>(mmap(nullptr, 2 * page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_NE(pages, MAP_FAILED);
  ASSERT_EQ(mprotect(pages + page_size, page_size, PROT_NONE), 0);
  const std::string text(1025, 's');
  char* bytes = pages + page_size - text.size();
  text.copy(bytes, text.size());
  auto column = std::make_shared<Column>(kTypes[0], 1);
  column->mutable_data<StringRef>()[0] = StringRef({bytes, text.size()});
  std::string encoded_bytes;
  WriteBatch({1, {column}}, encoded_bytes);
  munmap(pages, 2 * page_size);

  const EncodedBuffer buffer(std::move(encoded_bytes));
  ByteReader reader(buffer.bytes());
  EXPECT_EQ(GetFirstString(*buffer.ReadBatch(reader).columns[0]), text);
}

}  // namespace
}  // namespace lockstep
