#include "runtime/exchange/batch_codec.h"

#include <gtest/gtest.h>

#include <random>

namespace lockstep {
namespace {

const std::vector<DataType> kTypes = {{TypeKind::kBoolean},
                                      {TypeKind::kBigInt},
                                      {TypeKind::kDouble},
                                      {TypeKind::kDecimal, 38, 4},
                                      {TypeKind::kTimestamp, 9},
                                      {TypeKind::kString},
                                      {TypeKind::kArray, 0, 0, {{"element", {TypeKind::kInt}}}}};

Batch MakeRandomBatch(std::mt19937_64& random) {
  const uint64_t mask = ~uint64_t{0} >> random() % 64;
  const auto draw_integer = [&] { return static_cast<int64_t>((random() & mask) - mask / 2); };
  const bool has_nulls = random() % 2 == 0;
  std::vector<Row> rows(1 + random() % 40);
  for (Row& row : rows) {
    row = {{random() % 2 == 0},
           {draw_integer()},
           {random() % 8 == 0 ? -0.0 : std::bit_cast<double>(random())},
           {Int128{draw_integer()} * draw_integer()},
           {Timestamp{draw_integer(), static_cast<int64_t>(random() % 1000000)}},
           {std::string(random() % 40, static_cast<char>(random()))},
           {Row(random() % 3, Value{draw_integer()})}};
    if (has_nulls) row[random() % row.size()] = {};
  }
  Batch batch = MakeBatch(kTypes, rows);
  if (random() % 2 == 0) batch.order.positions = batch.columns[1];
  return batch;
}

Batch DecodeBatch(std::string bytes) {
  const EncodedBuffer buffer(std::move(bytes));
  ByteReader reader(buffer.bytes());
  return buffer.ReadBatch(reader);
}

TEST(BatchCodecTest, WritesSelectedRowsAsIfTheyWereTaken) {
  std::mt19937_64 random(2);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const Batch batch = MakeRandomBatch(random);
    std::vector<uint32_t> rows(random() % (batch.row_count + 1));
    for (uint32_t& row : rows) row = random() % batch.row_count;
    std::string expected;
    std::string actual;
    WriteBatch(TakeRows(batch, rows), expected);
    WriteBatch(batch, rows, actual);
    ASSERT_EQ(actual, expected);
  }
}

TEST(BatchCodecTest, OmitsLowBitsThatAllValuesShare) {
  for (int shift = 0; shift <= 56; shift += 4) {
    std::vector<Row> rows;
    for (int64_t value = -128; value < 128; ++value) rows.push_back({{value * (int64_t{1} << shift) + (shift > 0)}});
    std::string bytes;
    WriteBatch(MakeBatch(std::array{DataType{TypeKind::kBigInt}}, rows), bytes);
    EXPECT_LT(bytes.size(), rows.size() + 32);
    const Batch actual = DecodeBatch(bytes);
    for (size_t row = 0; row < rows.size(); ++row) ASSERT_TRUE(CompareKeys(actual.GetRow(row), rows[row]) == 0);
  }
}

TEST(BatchCodecTest, RoundTripsEveryStorageAndWidth) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const Batch expected = MakeRandomBatch(random);
    std::string bytes;
    WriteBatch(expected, bytes);
    const Batch actual = DecodeBatch(bytes);
    ASSERT_EQ(actual.row_count, expected.row_count);
    EXPECT_EQ(actual.order.positions != nullptr, expected.order.positions != nullptr);
    EXPECT_EQ(actual.columns.back()->type(), kTypes.back());
    for (size_t row = 0; row < actual.row_count; ++row) {
      ASSERT_TRUE(CompareKeys(actual.GetRow(row), expected.GetRow(row)) == 0);
      // Hashing relies on the zero padding of inline strings.
      ASSERT_EQ(actual.columns[5]->data<StringRef>()[row], expected.columns[5]->data<StringRef>()[row]);
    }
  }
}

TEST(BatchCodecTest, StoresCloseIntegersInOneByteEach) {
  std::vector<Row> rows(1000);
  for (size_t row = 0; row < rows.size(); ++row) rows[row] = {{static_cast<int64_t>(1799236800000 + row % 200)}};
  std::string bytes;
  WriteBatch(MakeBatch(std::array{DataType{TypeKind::kBigInt}}, rows), bytes);
  EXPECT_LT(bytes.size(), 1032);
}

TEST(BatchCodecTest, ShortensDecimalDoublesAndKeepsEveryBit) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  for (const double other : {0.25, -0.0, 0.1 + 0.2, 1e-7, 1e15, 1e300, 5e-324, kInfinity, -kInfinity, std::nan("1")}) {
    for (const size_t other_row : {0, 999}) {
      std::vector<Row> rows(1000);
      for (size_t row = 0; row < rows.size(); ++row) rows[row] = {{(static_cast<double>(row) * 997 - 997) / 1e6}};
      rows[other_row] = {{other}};
      const Batch expected = MakeBatch(std::array{DataType{TypeKind::kDouble}}, rows);
      std::string bytes;
      WriteBatch(expected, bytes);
      if (other == 0.25) EXPECT_LT(bytes.size(), 3 * rows.size() + 32);
      const Batch actual = DecodeBatch(bytes);
      for (size_t row = 0; row < rows.size(); ++row) {
        ASSERT_EQ(std::bit_cast<int64_t>(actual.columns[0]->data<double>()[row]),
                  std::bit_cast<int64_t>(expected.columns[0]->data<double>()[row]))
            << other;
      }
    }
  }
}

TEST(BatchCodecTest, RejectsEveryTruncation) {
  std::mt19937_64 random(2);
  std::string bytes;
  WriteBatch(MakeRandomBatch(random), bytes);
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_THROW(DecodeBatch(bytes.substr(0, size)), JobError) << size;
}

TEST(BatchCodecTest, StaysInBoundsOnCorruptBytes) {
  std::mt19937_64 random(3);
  int rejected_count = 0;
  for (int iteration = 0; iteration < 3000; ++iteration) {
    std::string bytes;
    WriteBatch(MakeRandomBatch(random), bytes);
    bytes[1 + random() % (bytes.size() - 1)] = static_cast<char>(random());
    try {
      std::string encoded_again;
      WriteBatch(DecodeBatch(bytes), encoded_again);
    } catch (const JobError&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

}  // namespace
}  // namespace lockstep
