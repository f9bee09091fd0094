#include "formats/bulk_format.h"

#include <xxhash.h>

#include <numeric>

#include "formats/column_projection.h"
#include "formats/json/json_format.h"
#include "types/nested_column.h"

namespace lockstep {
namespace {

constexpr size_t kReadSize = 256 << 10;

class BulkDecoder final : public Decoder {
 public:
  explicit BulkDecoder(std::vector<FieldPath> fields) : fields_(std::move(fields)) {}

  void SetBulkRows(const Batch& rows, std::span<const Record> records) override {
    rows_ = &rows;
    records_ = records;
  }

  DecodedRows Decode(std::span<const Record> records) override {
    Batch rows{.row_count = rows_->row_count};
    for (const FieldPath& field : fields_) rows.columns.push_back(SelectField(rows_->columns, field));
    if (records.size() != rows.row_count) {
      std::vector<uint32_t> row_indexes;
      for (const Record& record : records) row_indexes.push_back(FindRecordIndex(records_, record.offset));
      rows = TakeRows(rows, row_indexes);
    }
    rows.order.positions = ListRecordPositions(records);
    return {std::move(rows)};
  }

 private:
  const std::vector<FieldPath> fields_;
  const Batch* rows_ = nullptr;
  std::span<const Record> records_;
};

void EncodeAsText(Encoder& encoder, const Batch& rows, const ByteConsumer& consume) {
  std::string text;
  std::vector<size_t> row_ends;
  encoder.Encode(rows, "", text, row_ends);
  for (size_t start = 0; const size_t end : row_ends) {
    consume(std::string_view(text).substr(start, end - start));
    start = end;
  }
}

}  // namespace

// A block is a row count, each row as a packed ROW with its size, and the marker.
class BulkFormat::BlockEncoder final : public Encoder {
 public:
  explicit BlockEncoder(const BulkFormat& format) : format_(format) {}

  void Encode(const Batch& rows, std::string_view /*terminator*/, std::string& output,
              std::vector<size_t>& /*row_ends*/) override {
    if (rows.row_count == 0) return;
    std::vector<ColumnPtr> columns(format_.schema_.size());
    for (size_t index = 0; index < columns.size(); ++index)
      columns[index] = format_.ConvertToStoredValues(rows.columns[index]);
    std::vector<uint32_t> offsets(rows.row_count + 1);
    std::iota(offsets.begin(), offsets.end(), 0);
    const ColumnPtr packed_rows =
        PackColumns({.kind = TypeKind::kRow, .fields = format_.schema_}, columns, offsets, nullptr);
    ByteWriter writer(output);
    writer.WriteVarint(rows.row_count);
    for (const StringRef& row : std::span(packed_rows->data<StringRef>(), rows.row_count))
      writer.WriteString(row.view());
    output += format_.block_marker_;
  }

 private:
  const BulkFormat& format_;
};

class BulkFormat::BlockConverter final : public FileAssembler {
 public:
  BlockConverter(const BulkFormat& format, ByteConsumer consume)
      : format_(format), writer_(format.CreateWriter(std::move(consume))) {}

  void AppendStagedBytes(std::string_view staged_bytes) override {
    format_.DecodeBlocks(staged_bytes, [&](const Batch& rows) { writer_->WriteRows(rows); });
  }

  void FinishFile() override { writer_->FinishFile(); }

 private:
  const BulkFormat& format_;
  const std::unique_ptr<BulkWriter> writer_;
};

BulkFormat::BulkFormat(Schema schema, std::string_view writer_settings) : schema_(std::move(schema)) {
  const std::string text = DataType{.kind = TypeKind::kRow, .fields = schema_}.ToString().append(writer_settings);
  ByteWriter(block_marker_).Write(XXH3_128bits(text.data(), text.size()));
}

std::shared_ptr<const Format> BulkFormat::CreateTextFormat() const {
  const TableDefinition table{.options = {{"encode.decimal-as-plain-number", {"true"}}}};
  OptionReader options(table);
  return CreateJsonFormat("", schema_, options);
}

void BulkFormat::ReadStagedRows(std::string_view staged_bytes, const ByteConsumer& consume) const {
  const std::unique_ptr<Encoder> encoder = CreateTextFormat()->CreateEncoder();
  DecodeBlocks(staged_bytes, [&](const Batch& rows) { EncodeAsText(*encoder, rows, consume); });
}

void BulkFormat::ReadFileRows(std::string_view file_name, std::string_view content, const ByteConsumer& consume) const
    try {
  const auto read_bytes = [&](uint64_t position, std::span<char> output) {
    content.copy(output.data(), output.size(), position);
  };
  const std::unique_ptr<BulkReader> reader =
      OpenReader({content.size(), read_bytes}, schema_, NestedNameMatch::kAnyCase);
  const std::unique_ptr<Encoder> encoder = CreateTextFormat()->CreateEncoder();
  for (Batch rows = reader->ReadRows(kReadSize); rows.row_count != 0; rows = reader->ReadRows(kReadSize))
    EncodeAsText(*encoder, rows, consume);
} catch (const JobError& error) {
  throw JobError("file {}: {}", file_name, error.what());
}

std::unique_ptr<Decoder> BulkFormat::CreateDecoder(const std::vector<FieldPath>& fields,
                                                   const DecodeOptions& /*decode_options*/) const {
  return std::make_unique<BulkDecoder>(fields);
}

std::unique_ptr<Encoder> BulkFormat::CreateEncoder() const { return std::make_unique<BlockEncoder>(*this); }

std::unique_ptr<FileAssembler> BulkFormat::CreateFileAssembler(ByteConsumer consume) const {
  return std::make_unique<BlockConverter>(*this, std::move(consume));
}

void BulkFormat::DecodeBlocks(std::string_view staged_bytes,
                              const std::function<void(const Batch& rows)>& consume) const {
  for (ByteReader reader(staged_bytes); !reader.remaining().empty();) {
    Column packed_rows({.kind = TypeKind::kRow, .fields = schema_}, reader.ReadVarint());
    for (size_t row = 0; row < packed_rows.size(); ++row) packed_rows.SetString(row, reader.ReadString());
    if (reader.ReadBytes(block_marker_.size()) != block_marker_) {
      throw JobError("{} rows of a sink were staged with other columns or format options", packed_rows.size());
    }
    consume({packed_rows.size(), UnpackColumn(packed_rows).columns});
  }
}

}  // namespace lockstep
