#include "parquet_plugin/array_export.h"

#include <arrow/array.h>
#include <arrow/builder.h>

#include "parquet_plugin/plugin.h"
#include "types/calendar.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

using enum TypeKind;
using ArrayPtr = std::shared_ptr<arrow::Array>;

template <typename Builder, typename Element>
ArrayPtr BuildArray(const Column& column, const std::shared_ptr<arrow::DataType>& type, const auto& convert) {
  Builder builder(type, arrow::system_memory_pool());
  CheckStatus(builder.Reserve(column.size()));
  for (size_t row = 0; row < column.size(); ++row) {
    CheckStatus(column.IsNull(row) ? builder.AppendNull() : builder.Append(convert(column.data<Element>()[row])));
  }
  return GetResultValue(builder.Finish());
}

template <typename Builder, typename Element = int64_t>
ArrayPtr BuildNumberArray(const Column& column, const std::shared_ptr<arrow::DataType>& type) {
  return BuildArray<Builder, Element>(column, type,
                                      [](Element value) { return static_cast<Builder::value_type>(value); });
}

ArrayPtr ExportDecimals(const Column& column) {
  const auto type = arrow::decimal128(column.type().precision, column.type().scale);
  const auto convert = [](Int128 value) {
    return arrow::Decimal128(static_cast<int64_t>(value >> 64), static_cast<uint64_t>(value));
  };
  return column.storage() == Storage::kInt128 ? BuildArray<arrow::Decimal128Builder, Int128>(column, type, convert)
                                              : BuildArray<arrow::Decimal128Builder, int64_t>(column, type, convert);
}

// As in Flink, even a TIMESTAMP_LTZ has no zone.
ArrayPtr ExportTimestamps(const Column& column, int precision) {
  const auto unit = static_cast<arrow::TimeUnit::type>(precision / 3);
  const auto nanos_per_unit = static_cast<int64_t>(GetPowerOfTen(9 - precision));
  return BuildArray<arrow::TimestampBuilder, Timestamp>(column, arrow::timestamp(unit), [&](Timestamp time) {
    return time.millis * (kNanosPerMilli / nanos_per_unit) + time.nanos / nanos_per_unit;
  });
}

ArrayPtr ExportContainers(const Column& column, const ParquetWriterOptions& options) {
  const DataType& type = column.type();
  const auto row_count = static_cast<int64_t>(column.size());
  arrow::TypedBufferBuilder<bool> validity_builder(arrow::system_memory_pool());
  for (int64_t row = 0; row < row_count; ++row) CheckStatus(validity_builder.Append(!column.IsNull(row)));
  const std::shared_ptr<arrow::Buffer> validity = GetResultValue(validity_builder.Finish());
  const ChildColumns& children = column.GetChildren();
  arrow::ArrayVector arrays;
  arrow::FieldVector fields;
  for (size_t index = 0; index < type.fields.size(); ++index) {
    arrays.push_back(ExportColumn(*children.columns[index], options));
    fields.push_back(arrow::field(type.fields[index].name, arrays.back()->type()));
  }
  if (type.kind == kRow)
    return std::make_shared<arrow::StructArray>(arrow::struct_(fields), row_count, arrays, validity);
  const std::shared_ptr<arrow::Buffer> offsets = arrow::Buffer::FromVector(children.offsets);
  if (type.kind == kArray) {
    return std::make_shared<arrow::ListArray>(arrow::list(arrays[0]->type()), row_count, offsets, arrays[0], validity);
  }
  return std::make_shared<arrow::MapArray>(arrow::map(arrays[0]->type(), arrays[1]->type()), row_count, offsets,
                                           arrays[0], arrays[1], validity);
}

}  // namespace

ArrayPtr ExportColumn(const Column& column, const ParquetWriterOptions& options) {
  const auto get_text = [](const StringRef& text) { return text.view(); };
  switch (column.type().kind) {
    case kBoolean:
      return BuildNumberArray<arrow::BooleanBuilder, uint8_t>(column, arrow::boolean());
    case kTinyInt:
      return BuildNumberArray<arrow::Int8Builder>(column, arrow::int8());
    case kSmallInt:
      return BuildNumberArray<arrow::Int16Builder>(column, arrow::int16());
    case kInt:
      return BuildNumberArray<arrow::Int32Builder>(column, arrow::int32());
    case kBigInt:
      return BuildNumberArray<arrow::Int64Builder>(column, arrow::int64());
    case kFloat:
      return BuildNumberArray<arrow::FloatBuilder, double>(column, arrow::float32());
    case kDouble:
      return BuildNumberArray<arrow::DoubleBuilder, double>(column, arrow::float64());
    case kDecimal:
      return ExportDecimals(column);
    case kString:
      return BuildArray<arrow::StringBuilder, StringRef>(column, arrow::utf8(), get_text);
    case kBytes:
      return BuildArray<arrow::BinaryBuilder, StringRef>(column, arrow::binary(), get_text);
    case kDate:
      return BuildNumberArray<arrow::Date32Builder>(column, arrow::date32());
    case kTime:
      return BuildNumberArray<arrow::Time32Builder>(column, arrow::time32(arrow::TimeUnit::MILLI));
    case kTimestamp:
    case kTimestampLtz:
      return ExportTimestamps(column, options.GetStoredPrecision(column.type()));
    default:
      LOCKSTEP_CHECK(column.type().IsNested(), "Parquet has no type for {}", column.type().ToString());
      return ExportContainers(column, options);
  }
}

}  // namespace lockstep
