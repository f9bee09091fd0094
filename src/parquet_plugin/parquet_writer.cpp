#include <arrow/array.h>
#include <arrow/io/interfaces.h>
#include <arrow/record_batch.h>
#include <arrow/util/compression.h>
#include <parquet/arrow/schema.h>
#include <parquet/arrow/writer.h>

#include "parquet_plugin/array_export.h"
#include "parquet_plugin/plugin.h"

namespace lockstep {
namespace {

class OutputFile final : public arrow::io::OutputStream {
 public:
  OutputFile(ByteConsumer consume, ErrorTranslator& errors) : consume_(std::move(consume)), errors_(errors) {}

  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }
  arrow::Result<int64_t> Tell() const override { return position_; }

  arrow::Status Write(const void* bytes, int64_t size) override {
    position_ += size;
    return errors_.RunCallback([&] { consume_({static_cast<const char*>(bytes), static_cast<size_t>(size)}); });
  }

 private:
  const ByteConsumer consume_;
  ErrorTranslator& errors_;
  int64_t position_ = 0;
};

// Flink cannot read a DECIMAL with a dictionary.
void DisableDecimalDictionaries(const arrow::Schema& schema, parquet::WriterProperties::Builder& properties) {
  std::shared_ptr<parquet::SchemaDescriptor> stored_schema;
  CheckStatus(parquet::arrow::ToParquetSchema(&schema, *properties.build(), &stored_schema));
  for (int index = 0; index < stored_schema->num_columns(); ++index) {
    const parquet::ColumnDescriptor& column = *stored_schema->Column(index);
    if (column.logical_type()->is_decimal()) properties.disable_dictionary(column.path());
  }
}

class ParquetWriter final : public BulkWriter {
 public:
  ParquetWriter(const Schema& columns, ParquetWriterOptions options, ByteConsumer consume)
      : options_(std::move(options)) {
    errors_.CallLibrary("write", [&] { OpenFile(columns, std::move(consume)); });
  }

  void WriteRows(const Batch& rows) override {
    errors_.CallLibrary("write", [&] {
      if (std::cmp_greater_equal(row_group_size_, options_.row_group_size)) {
        CheckStatus(file_->NewBufferedRowGroup());
        row_group_size_ = 0;
      }
      arrow::ArrayVector arrays;
      for (const ColumnPtr& column : rows.columns) arrays.push_back(ExportColumn(*column, options_));
      const auto batch = arrow::RecordBatch::Make(file_->schema(), static_cast<int64_t>(rows.row_count), arrays);
      CheckStatus(file_->WriteRecordBatch(*batch));
      row_group_size_ += rows.ComputeByteSize();
    });
  }

  void FinishFile() override {
    errors_.CallLibrary("write", [&] { CheckStatus(file_->Close()); });
  }

 private:
  void OpenFile(const Schema& columns, ByteConsumer consume) {
    arrow::FieldVector fields;
    for (const Field& column : columns) {
      fields.push_back(arrow::field(column.name, ExportColumn(Column(column.type), options_)->type()));
    }
    parquet::WriterProperties::Builder properties;
    properties.memory_pool(arrow::system_memory_pool())
        ->compression(GetResultValue(arrow::util::Codec::GetCompressionType(options_.codec_name)))
        ->data_page_version(parquet::ParquetDataPageVersion::V1)  // Flink cannot read the booleans of version 2.
        ->data_pagesize(options_.page_size)
        ->enable_page_checksum();
    if (!options_.uses_dictionaries) properties.disable_dictionary();
    DisableDecimalDictionaries(arrow::Schema(fields), properties);
    parquet::ArrowWriterProperties::Builder arrow_properties;
    arrow_properties.set_time_adjusted_to_utc(true);  // As in Flink.
    if (options_.writes_int96) arrow_properties.enable_deprecated_int96_timestamps();
    file_ = GetResultValue(parquet::arrow::FileWriter::Open(arrow::Schema(fields), arrow::system_memory_pool(),
                                                            std::make_shared<OutputFile>(std::move(consume), errors_),
                                                            properties.build(), arrow_properties.build()));
  }

  const ParquetWriterOptions options_;
  ErrorTranslator errors_;
  std::unique_ptr<parquet::arrow::FileWriter> file_;
  size_t row_group_size_ = 0;
};

}  // namespace

std::unique_ptr<BulkWriter> CreateParquetWriter(const Schema& columns, const ParquetWriterOptions& options,
                                                ByteConsumer consume) {
  return std::make_unique<ParquetWriter>(columns, options, std::move(consume));
}

}  // namespace lockstep
