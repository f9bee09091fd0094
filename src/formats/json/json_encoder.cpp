#include "formats/json/json_encoder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>

#include <cmath>

#include "common/simd.h"
#include "formats/json/json_string.h"
#include "formats/output_buffer.h"
#include "formats/text/number_writer.h"
#include "formats/text/time_text.h"
#include "types/calendar.h"

namespace lockstep {
namespace {

char* WriteBoolean(bool value, char* output) {
  std::memcpy(output, value ? "true" : "false", 5);
  return output + 5 - value;
}

char* WriteJsonFloatingPoint(double value, bool is_float, char* output) {
  if (std::isfinite(value)) return WriteFloatingPoint(value, is_float, output);
  *output = '"';
  output = WriteFloatingPoint(value, is_float, output + 1);
  *output = '"';
  return output + 1;
}

// `text` is padded. Returns nullptr unless it is ASCII that needs no escape.
char* WritePlainString(std::string_view text, char* output) {
  constexpr size_t kWidth = 16;
  *output++ = '"';
  for (size_t index = 0; index < text.size(); index += kWidth) {
    const uint64_t special = ByteBlock<kWidth>(text.data() + index).FindBelowOrAnyOf(' ', '"', '\\');
    if (index + std::countr_zero(special) < text.size() && special != 0) return nullptr;
    std::memcpy(output + index, text.data() + index, kWidth);
  }
  output[text.size()] = '"';
  return output + text.size() + 1;
}

class JsonEncoder final : public Encoder {
 public:
  JsonEncoder(const Schema& schema, JsonOptions options) : options_(std::move(options)) {
    for (const Field& field : schema) {
      buffer_.Clear();
      buffer_.Append(',');
      AppendJsonString(field.name, true, buffer_);
      buffer_.Append(':');
      fields_.push_back({.type = field.type,
                         .prefix = std::string(buffer_.view()) + std::string(kCopyBlockSize, '\0'),
                         .prefix_size = buffer_.size(),
                         .timestamp_writer = CreateTimestampWriter(field.type)});
      max_fixed_size_ += buffer_.size() + kMaxNumberTextSize;
    }
  }

  void Encode(const Batch& rows, std::string_view terminator, std::string& output,
              std::vector<size_t>& row_ends) override {
    if (rows.row_count == 0) return;
    for (size_t index = 0; index < fields_.size(); ++index) {
      fields_[index].column = rows.columns[index].get();
      fields_[index].nulls = rows.columns[index]->nulls();
    }
    EncodeRows(rows.row_count, terminator, buffer_, output, row_ends, [&](size_t row) { AppendRow(row); });
  }

 private:
  struct FieldWriter {
    DataType type;
    std::string prefix;  // A comma, the name and a colon, padded.
    size_t prefix_size = 0;
    const Column* column = nullptr;
    const uint8_t* nulls = nullptr;
    // Window bounds repeat from row to row.
    TimestampWriter timestamp_writer;
    Timestamp last_timestamp{.nanos = -1};
    char last_text[2 * kCopyBlockSize] = {};
    size_t last_text_size = 0;
  };

  TimestampWriter CreateTimestampWriter(const DataType& type) const {
    return TimestampWriter({options_.uses_iso_8601, type.kind == TypeKind::kTimestampLtz});
  }

  static char* WriteTimestamp(TimestampWriter& writer, const Timestamp& timestamp, char* output) {
    *output = '"';
    output = writer.Write(timestamp, output + 1);
    *output = '"';
    return output + 1;
  }

  void AppendRow(size_t row) {
    const size_t start = buffer_.size();
    char* output = buffer_.Reserve(max_fixed_size_);
    for (FieldWriter& field : fields_) {
      const bool is_null = field.nulls != nullptr && field.nulls[row] != 0;
      if (is_null && options_.omits_null_fields) continue;
      output = CopyBlocks(field.prefix.data(), field.prefix_size, output);
      output = is_null ? std::copy_n("null", 4, output) : WriteElement(field, row, output);
    }
    buffer_.Commit(output);
    CloseBrackets(start, '{', '}');
  }

  // Every member since `start` begins with a comma; the first becomes the opening bracket.
  void CloseBrackets(size_t start, char opener, char closer) {
    if (buffer_.size() == start) buffer_.Append(opener);
    char* end = buffer_.Reserve(1);
    *(end - (buffer_.size() - start)) = opener;
    *end = closer;
    buffer_.Commit(end + 1);
  }

  // The result, like `output`, has room for the fixed-size part of a row.
  LOCKSTEP_INLINE char* WriteElement(FieldWriter& field, size_t row, char* output) {
    const Column& column = *field.column;
    switch (field.type.kind) {
      case TypeKind::kBoolean:
        return WriteBoolean(column.data<uint8_t>()[row] != 0, output);
      case TypeKind::kTinyInt:
      case TypeKind::kSmallInt:
      case TypeKind::kInt:
      case TypeKind::kBigInt:
        return WriteInteger(column.data<int64_t>()[row], output);
      case TypeKind::kFloat:
      case TypeKind::kDouble:
        return WriteJsonFloatingPoint(column.data<double>()[row], field.type.kind == TypeKind::kFloat, output);
      case TypeKind::kDecimal:
        return WriteDecimal(
            column.storage() == Storage::kInt64 ? column.data<int64_t>()[row] : column.data<Int128>()[row],
            field.type.scale, options_.encodes_plain_decimals, output);
      case TypeKind::kTimestamp:
      case TypeKind::kTimestampLtz:
        if (const Timestamp& timestamp = column.data<Timestamp>()[row]; timestamp != field.last_timestamp) {
          field.last_timestamp = timestamp;
          field.last_text_size = WriteTimestamp(field.timestamp_writer, timestamp, field.last_text) - field.last_text;
        }
        return CopyBlocks(field.last_text, field.last_text_size, output);
      case TypeKind::kString: {
        const std::string_view text = column.data<StringRef>()[row].view();
        buffer_.Commit(output);
        if (char* end = WritePlainString(text, buffer_.Reserve(text.size() + max_fixed_size_))) return end;
        AppendJsonString(text, true, buffer_);
        return buffer_.Reserve(max_fixed_size_);
      }
      default:
        buffer_.Commit(output);
        AppendValue(column.GetValue(row), field.type);
        return buffer_.Reserve(max_fixed_size_);
    }
  }

  void AppendValue(const Value& value, const DataType& type) {
    if (value.IsNull()) return buffer_.Append("null");
    switch (type.kind) {
      case TypeKind::kString:
        return AppendJsonString(value.Get<std::string>(), true, buffer_);
      case TypeKind::kBytes:
        return AppendJsonString(absl::Base64Escape(value.Get<std::string>()), true, buffer_);
      case TypeKind::kRow:
        return AppendNestedRow(value.Get<Row>(), type);
      case TypeKind::kArray:
        return AppendArray(value.Get<Row>(), type.fields[0].type);
      case TypeKind::kMap:
        return AppendMap(value.Get<Row>(), type.fields[1].type);
      default:
        return buffer_.Commit(WriteFixedSizeValue(value, type, buffer_.Reserve(kMaxNumberTextSize)));
    }
  }

  char* WriteFixedSizeValue(const Value& value, const DataType& type, char* output) const {
    if (type.kind == TypeKind::kBoolean) return WriteBoolean(value.Get<bool>(), output);
    if (type.IsFloatingPoint())
      return WriteJsonFloatingPoint(value.Get<double>(), type.kind == TypeKind::kFloat, output);
    if (type.kind == TypeKind::kDecimal) {
      return WriteDecimal(value.Get<Int128>(), type.scale, options_.encodes_plain_decimals, output);
    }
    if (type.IsTimestamp()) {
      TimestampWriter writer = CreateTimestampWriter(type);
      return WriteTimestamp(writer, value.Get<Timestamp>(), output);
    }
    const int64_t number = value.Get<int64_t>();
    if (type.kind != TypeKind::kDate && type.kind != TypeKind::kTime) return WriteInteger(number, output);
    *output++ = '"';
    output = type.kind == TypeKind::kDate ? WriteIsoDate(number, output)
                                          : WriteTimeOfDay(number / kMillisPerSecond * 1'000'000'000, output);
    *output = '"';
    return output + 1;
  }

  void AppendMember(std::string_view name, const Value& value, const DataType& type) {
    buffer_.Append(',');
    AppendJsonString(name, true, buffer_);
    buffer_.Append(':');
    AppendValue(value, type);
  }

  void AppendNestedRow(const Row& row, const DataType& type) {
    const size_t start = buffer_.size();
    for (size_t index = 0; index < row.size(); ++index) {
      if (row[index].IsNull() && options_.omits_null_fields) continue;
      AppendMember(type.fields[index].name, row[index], type.fields[index].type);
    }
    CloseBrackets(start, '{', '}');
  }

  void AppendArray(const Row& elements, const DataType& element_type) {
    const size_t start = buffer_.size();
    for (const Value& element : elements) {
      buffer_.Append(',');
      AppendValue(element, element_type);
    }
    CloseBrackets(start, '[', ']');
  }

  // A repeated name keeps its first position and its last value.
  void AppendMap(const Row& entries, const DataType& value_type) {
    std::vector<std::string_view> names;
    absl::flat_hash_map<std::string_view, const Value*> values;
    for (size_t index = 0; index < entries.size(); index += 2) {
      const Value& key = entries[index];
      if (key.IsNull() && options_.null_key_mode == JsonOptions::NullKeyMode::kDrop) continue;
      if (key.IsNull() && options_.null_key_mode == JsonOptions::NullKeyMode::kFail) {
        throw JobError("JSON cannot hold a MAP with a NULL key; set 'json.map-null-key.mode' to DROP or LITERAL");
      }
      const std::string_view name = key.IsNull() ? options_.null_key_literal : key.Get<std::string>();
      if (values.insert_or_assign(name, &entries[index + 1]).second) names.push_back(name);
    }
    const size_t start = buffer_.size();
    for (const std::string_view name : names) AppendMember(name, *values[name], value_type);
    CloseBrackets(start, '{', '}');
  }

  const JsonOptions options_;
  std::vector<FieldWriter> fields_;
  size_t max_fixed_size_ = 2 * kCopyBlockSize;
  OutputBuffer buffer_;
};

}  // namespace

std::unique_ptr<Encoder> CreateJsonEncoder(const Schema& schema, const JsonOptions& options) {
  return std::make_unique<JsonEncoder>(schema, options);
}

}  // namespace lockstep
