// Reads seeded mutations of generated Parquet files. Each gives rows or a JobError, and none ends the process.
#include <arrow/io/memory.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <parquet/encryption/encryption.h>

#include <random>

#include "formats/seed_count.h"
#include "parquet_plugin/plugin.h"

namespace lockstep {
namespace {

using enum TypeKind;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kRowCount = 60;
constexpr int kMutationsPerSeed = 50;
constexpr size_t kTrailerSize = 8;

struct SampleColumn {
  Field declared;
  std::shared_ptr<arrow::DataType> stored_type;
  std::vector<std::string> json_values;
};

std::vector<SampleColumn> ListSampleColumns() {
  const DataType text{kString};
  const DataType time{kTimestamp, 6};
  const DataType codes{.kind = kArray, .fields = {{"", {kInt}}}};
  const DataType visit{.kind = kRow, .fields = {{"seen", time}, {"codes", codes}}};
  const auto stored_time = arrow::timestamp(arrow::TimeUnit::MICRO);
  return {{{"id", {kBigInt}}, arrow::int64(), {"1", "-7", "123456789012"}},
          {{"small", {kSmallInt}}, arrow::int16(), {"3", "-300", "null"}},
          {{"flag", {kBoolean}}, arrow::boolean(), {"true", "false", "null"}},
          {{"ratio", {kDouble}}, arrow::float32(), {"0.5", "-2", "null"}},
          {{"label", text}, arrow::utf8(), {R"("")", R"("é")", R"("a text that is not inline")", "null"}},
          {{"digest", {kBytes}}, arrow::fixed_size_binary(3), {R"("abc")", R"("xyz")", "null"}},
          {{"price", {kDecimal, 12, 3}}, arrow::decimal128(9, 2), {R"("1.25")", R"("-99.00")", "null"}},
          {{"total", {kDecimal, 30, 2}}, arrow::decimal128(30, 2), {R"("1.25")", R"("-99.00")", "null"}},
          {{"day", {kDate}}, arrow::date32(), {"0", "20000", "null"}},
          {{"hour", {kTime}}, arrow::time64(arrow::TimeUnit::MICRO), {"0", "3600000000", "null"}},
          {{"created", time}, stored_time, {"-1", "1700000000000000", "null"}},
          {{"scores", {.kind = kMap, .fields = {{"", text}, {"", {kDouble}}}}},
           arrow::map(arrow::utf8(), arrow::float64()),
           {"[]", R"([["a", 1], ["b", null]])", "null"}},
          {{"visits", {.kind = kArray, .fields = {{"", visit}}}},
           arrow::list(arrow::struct_({{"seen", stored_time}, {"codes", arrow::list(arrow::int32())}})),
           {"[]", "[null, [5, [1, null]]]", "[[null, null], [7, []]]", "null"}},
          {{"secret", text}, arrow::utf8(), {R"("4111")", "null"}}};
}

// Omits the last column, which may be encrypted.
Schema ListPlainColumns() {
  Schema columns;
  for (const SampleColumn& column : ListSampleColumns()) columns.push_back(column.declared);
  columns.pop_back();
  return columns;
}

std::shared_ptr<arrow::Table> GenerateTable(std::mt19937_64& random) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const SampleColumn& column : ListSampleColumns()) {
    std::vector<std::string> values(kRowCount);
    for (std::string& value : values) value = column.json_values[random() % column.json_values.size()];
    fields.push_back(arrow::field(column.declared.name, column.stored_type, column.declared.name != "id"));
    arrays.push_back(GetResultValue(
        arrow::json::ArrayFromJSONString(column.stored_type, fmt::format("[{}]", fmt::join(values, ",")))));
  }
  return arrow::Table::Make(arrow::schema(fields), arrays);
}

enum class Encryption : uint8_t { kNone, kColumnKey, kFooterKey };

// Encrypts the column "secret", and leaves the footer readable.
std::shared_ptr<parquet::FileEncryptionProperties> CreateEncryptionProperties(Encryption encryption) {
  parquet::ColumnEncryptionProperties::Builder column;
  if (encryption == Encryption::kColumnKey) column.key(arrow::util::SecureString(std::string(16, 'c')));
  return parquet::FileEncryptionProperties::Builder(arrow::util::SecureString(std::string(16, 'f')))
      .set_plaintext_footer()
      ->encrypted_columns({{"secret", column.build()}})
      ->build();
}

std::string GenerateFile(std::mt19937_64& random, Encryption encryption) {
  constexpr std::array kCodecs = {parquet::Compression::UNCOMPRESSED, parquet::Compression::SNAPPY,
                                  parquet::Compression::ZSTD};
  parquet::WriterProperties::Builder properties;
  properties.compression(kCodecs[random() % kCodecs.size()])->write_batch_size(16)->data_pagesize(64);
  if (random() % 2 == 0) properties.data_page_version(parquet::ParquetDataPageVersion::V2);
  if (random() % 2 == 0) properties.enable_store_decimal_as_integer();
  if (random() % 2 == 0) properties.disable_statistics();
  if (random() % 2 == 0) properties.disable_dictionary();
  if (random() % 3 == 0) {
    properties.encoding("id", parquet::Encoding::DELTA_BINARY_PACKED)
        ->encoding("label", parquet::Encoding::DELTA_BYTE_ARRAY)
        ->encoding("ratio", parquet::Encoding::BYTE_STREAM_SPLIT);
  }
  if (encryption != Encryption::kNone) properties.encryption(CreateEncryptionProperties(encryption));
  parquet::ArrowWriterProperties::Builder arrow_properties;
  if (random() % 2 == 0) arrow_properties.enable_deprecated_int96_timestamps();
  if (random() % 4 == 0) arrow_properties.store_schema();
  const auto output = GetResultValue(arrow::io::BufferOutputStream::Create());
  const int row_group_size = random() % 2 == 0 ? kRowCount : kRowCount / 2;
  CheckStatus(parquet::arrow::WriteTable(*GenerateTable(random), arrow::system_memory_pool(), output, row_group_size,
                                         properties.build(), arrow_properties.build()));
  return GetResultValue(output->Finish())->ToString();
}

// Makes the calls of a source that resumes after `skipped_row_count` rows. Returns the number of rows after those.
int64_t ReadFile(const std::string& content, const Schema& columns, int64_t skipped_row_count = 0) {
  const auto read_bytes = [&](uint64_t position, std::span<char> output) {
    LOCKSTEP_CHECK(position + output.size() <= content.size(), "a read at {} passes the file's end", position);
    content.copy(output.data(), output.size(), position);
  };
  const std::unique_ptr<BulkReader> reader =
      OpenParquetReader({content.size(), read_bytes}, columns, NestedNameMatch::kAnyCase);
  EXPECT_FALSE(reader->SerializeFooter().empty());
  reader->SkipRows(skipped_row_count);
  int64_t row_count = 0;
  for (Batch rows = reader->ReadRows(2000); rows.row_count != 0; rows = reader->ReadRows(2000)) {
    row_count += static_cast<int64_t>(rows.row_count);
    for (const ColumnPtr& column : rows.columns) EXPECT_EQ(column->size(), rows.row_count);
  }
  EXPECT_EQ(row_count, std::max<int64_t>(reader->GetRowCount() - skipped_row_count, 0));
  return row_count;
}

// Changes up to three bytes from `start` to `end`.
std::string MutateBytes(std::string content, size_t start, size_t end, std::mt19937_64& random) {
  for (uint64_t count = 1 + random() % 3; count > 0; --count) {
    char& byte = content[start + random() % (end - start)];
    // A small difference often gives another valid type, encoding or field id.
    const std::array<uint64_t, 4> values = {random(), byte ^ uint64_t{1} << random() % 8, byte + random() % 9 - 4,
                                            0xff};
    byte = static_cast<char>(values[random() % values.size()]);
  }
  return content;
}

class DamagedFileTest : public testing::TestWithParam<std::tuple<Encryption, bool>> {};

TEST_P(DamagedFileTest, GivesRowsOrJobError) {
  const auto [encryption, damages_footer] = GetParam();
  const Schema columns = ListPlainColumns();
  int error_count = 0;
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    std::mt19937_64 random(seed);
    const std::string content = GenerateFile(random, encryption);
    ASSERT_EQ(ReadFile(content, columns), kRowCount) << "seed " << seed;
    const size_t trailer_start = content.size() - kTrailerSize;
    const size_t footer_start = trailer_start - LoadUnaligned<uint32_t>(&content[trailer_start]);
    for (int index = 0; index < kMutationsPerSeed; ++index) {
      const std::string damaged = damages_footer ? MutateBytes(content, footer_start, content.size(), random)
                                                 : MutateBytes(content, 0, footer_start, random);
      try {
        ReadFile(damaged, columns, index % 4 == 0 ? index : 0);
      } catch (const JobError&) {
        ++error_count;
      } catch (const std::exception& error) {
        ADD_FAILURE() << "seed " << seed << ", mutation " << index << ": " << error.what();
      }
    }
  }
  EXPECT_GT(error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Parquet, DamagedFileTest,
                         testing::Combine(testing::Values(Encryption::kNone, Encryption::kColumnKey), testing::Bool()));

// Some of them have a page without values in the nested INT96 column.
TEST(IntactFileTest, EveryLayoutGivesAllRows) {
  for (uint64_t seed = 0; seed < 15 * GetSeedCount(); ++seed) {
    std::mt19937_64 random(seed);
    EXPECT_EQ(ReadFile(GenerateFile(random, Encryption::kNone), ListPlainColumns()), kRowCount) << "seed " << seed;
  }
}

TEST(EncryptedFileTest, OnlyAnEncryptedColumnIsAnError) {
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    std::mt19937_64 random(seed);
    const std::string content = GenerateFile(random, seed % 2 == 0 ? Encryption::kColumnKey : Encryption::kFooterKey);
    EXPECT_EQ(ReadFile(content, ListPlainColumns()), kRowCount);
    EXPECT_THAT([&] { ReadFile(content, {{"secret", {kString}}}); },
                ThrowsMessage<JobError>(testing::AllOf(HasSubstr("column 'secret'"), HasSubstr("crypt"))));
  }
}

}  // namespace
}  // namespace lockstep
