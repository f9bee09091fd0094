#include "formats/csv/csv_encoder.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/simd.h"
#include "formats/output_buffer.h"
#include "formats/text/number_writer.h"
#include "formats/text/time_text.h"

namespace lockstep {
namespace {

class CsvEncoder final : public Encoder {
 public:
  CsvEncoder(Schema schema, CsvOptions options)
      : schema_(std::move(schema)), options_(std::move(options)), null_text_(options_.null_literal.value_or("")) {}

  void Encode(const Batch& rows, std::string_view terminator, std::string& output,
              std::vector<size_t>& row_ends) override {
    max_special_character_ =
        std::max({options_.delimiter, options_.quote.value_or(0), terminator.empty() ? '\0' : '\n'});
    EncodeRows(rows.row_count, terminator, buffer_, output, row_ends, [&](size_t row) {
      for (size_t index = 0; index < schema_.size(); ++index) {
        if (index > 0) buffer_.Append(options_.delimiter);
        AppendField(*rows.columns[index], row, schema_[index].type);
      }
    });
  }

 private:
  void AppendField(const Column& column, size_t row, const DataType& type) {
    if (column.IsNull(row)) return buffer_.Append(null_text_);
    if (type.kind == TypeKind::kString) return AppendText(column.data<StringRef>()[row].view());
    if (type.IsInteger())
      return buffer_.Commit(WriteInteger(column.data<int64_t>()[row], buffer_.Reserve(kMaxNumberTextSize)));
    const Value value = column.GetValue(row);
    if (type.IsNumeric() || type.kind == TypeKind::kBoolean) return AppendScalar(value, type, buffer_);
    text_.Clear();
    if (type.IsNested()) {
      const Row& elements = value.Get<Row>();
      for (size_t index = 0; index < elements.size(); ++index) {
        if (index > 0) text_.Append(options_.element_delimiter);
        AppendScalar(elements[index], type.fields[type.kind == TypeKind::kRow ? index : 0].type, text_);
      }
    } else {
      AppendScalar(value, type, text_);
    }
    text_.Reserve(kCopyBlockSize);
    AppendText(text_.view());
  }

  void AppendScalar(const Value& value, const DataType& type, OutputBuffer& output) {
    if (value.IsNull()) return output.Append(null_text_);
    if (type.kind == TypeKind::kString) return output.Append(value.Get<std::string>());
    if (type.kind == TypeKind::kBytes) return output.Append(absl::Base64Escape(value.Get<std::string>()));
    if (type.kind == TypeKind::kBoolean) return output.Append(value.Get<bool>() ? "true" : "false");
    output.Commit(WriteFixedSizeValue(value, type, output.Reserve(kMaxNumberTextSize)));
  }

  char* WriteFixedSizeValue(const Value& value, const DataType& type, char* output) {
    switch (type.kind) {
      case TypeKind::kFloat:
      case TypeKind::kDouble:
        return WriteFloatingPoint(value.Get<double>(), type.kind == TypeKind::kFloat, output);
      case TypeKind::kDecimal:
        return WriteDecimal(value.Get<Int128>(), type.scale, options_.encodes_plain_decimals, output);
      case TypeKind::kDate:
        return WriteIsoDate(value.Get<int64_t>(), output);
      case TypeKind::kTime:
        return WriteTimeOfDay(value.Get<int64_t>() * 1'000'000, output);
      case TypeKind::kTimestamp:
        return timestamp_writer_.Write(value.Get<Timestamp>(), output);
      case TypeKind::kTimestampLtz:
        return instant_writer_.Write(value.Get<Timestamp>(), output);
      default:
        return WriteInteger(value.Get<int64_t>(), output);
    }
  }

  // Jackson quotes text of more than 24 UTF-16 units, and text with any character up to the greatest special one.
  bool NeedsQuotes(std::string_view text) const {
    constexpr size_t kMaxUnquotedUnitCount = 24;
    const ByteBlock<kCopyBlockSize> block(text.begin());
    const uint64_t content = MakeLowMask(text.size());
    if ((block.FindNonAscii() & content) == 0) {
      const uint64_t special = block.FindInRange(0, static_cast<char>(max_special_character_)) |
                               block.FindEqual(options_.escape.value_or('\\'));
      return text.size() > kMaxUnquotedUnitCount || (special & content) != 0;
    }
    size_t unit_count = 0;
    for (const char character : text) {
      const auto byte = static_cast<uint8_t>(character);
      unit_count += ((byte & 0xC0) != 0x80) + (byte >= 0xF0);
      if (byte <= max_special_character_ || character == options_.escape.value_or('\\')) return true;
    }
    return unit_count > kMaxUnquotedUnitCount;
  }

  bool HasQuoteOrEscape(std::string_view text) const {
    uint64_t found = 0;
    for (size_t index = 0; index < text.size(); index += kCopyBlockSize) {
      found |= ByteBlock<kCopyBlockSize>(text.begin() + index)
                   .FindAnyOf(*options_.quote, options_.escape.value_or(*options_.quote)) &
               MakeLowMask(text.size() - index);
    }
    return found != 0;
  }

  // kCopyBlockSize bytes after `text` must be readable.
  void AppendText(std::string_view text) {
    if (!options_.quote || !NeedsQuotes(text)) return buffer_.AppendPadded(text);
    char* output = buffer_.Reserve(text.size() * 2 + 2 + kCopyBlockSize);
    *output++ = *options_.quote;
    if (!HasQuoteOrEscape(text)) {
      output = CopyBlocks(text.begin(), text.size(), output);
    } else {
      for (const char character : text) {
        if (character == options_.quote || character == options_.escape) *output++ = character;
        *output++ = character;
      }
    }
    *output++ = *options_.quote;
    buffer_.Commit(output);
  }

  const Schema schema_;
  const CsvOptions options_;
  const std::string null_text_;
  uint8_t max_special_character_ = 0;
  TimestampWriter timestamp_writer_{{}};
  TimestampWriter instant_writer_{{.has_zone = true}};
  OutputBuffer buffer_;
  OutputBuffer text_;
};

}  // namespace

std::unique_ptr<Encoder> CreateCsvEncoder(const Schema& schema, const CsvOptions& options) {
  return std::make_unique<CsvEncoder>(schema, options);
}

}  // namespace lockstep
