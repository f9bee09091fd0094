#include "formats/json/json_encoder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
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

// Puts quotes at `begin` and at `end`, around the text between them.
char* AddQuotes(char* begin, char* end) {
  *begin = *end = '"';
  return end + 1;
}

char* WriteJsonFloatingPoint(double value, bool is_float, char* output) {
  if (std::isfinite(value)) return WriteFloatingPoint(value, is_float, output);
  return AddQuotes(output, WriteFloatingPoint(value, is_float, output + 1));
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
  JsonEncoder(const Schema& schema, JsonOptions options)
      : options_(std::move(options)), fields_(CreateWriters(schema)) {}

  void Encode(const Batch& rows, std::string_view terminator, std::string& output,
              std::vector<size_t>& row_ends) override {
    if (rows.row_count == 0) return;
    BindColumns(rows.columns, fields_);
    EncodeRows(rows.row_count, terminator, buffer_, output, row_ends,
               [&](size_t row) { buffer_.Commit(WriteObject(fields_, row, buffer_.Reserve(max_fixed_size_))); });
  }

 private:
  // Writes the values of one column, which may be a child of another.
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
    std::vector<FieldWriter> children;
    const uint32_t* offsets = nullptr;

    bool IsNull(size_t row) const { return nulls != nullptr && nulls[row] != 0; }
  };

  std::vector<FieldWriter> CreateWriters(const Schema& fields) {
    std::vector<FieldWriter> writers;
    for (const Field& field : fields) {
      OutputBuffer prefix;
      prefix.Append(',');
      AppendJsonString(field.name, true, prefix);
      prefix.Append(':');
      writers.push_back(
          {.type = field.type,
           .prefix = std::string(prefix.view()) + std::string(kCopyBlockSize, '\0'),
           .prefix_size = prefix.size(),
           .timestamp_writer = TimestampWriter({options_.uses_iso_8601, field.type.kind == TypeKind::kTimestampLtz}),
           .children = CreateWriters(field.type.fields)});
      max_fixed_size_ += prefix.size() + kMaxNumberTextSize;
    }
    return writers;
  }

  static void BindColumns(std::span<const ColumnPtr> columns, std::span<FieldWriter> writers) {
    for (size_t index = 0; index < writers.size(); ++index) {
      FieldWriter& writer = writers[index];
      writer.column = columns[index].get();
      writer.nulls = writer.column->nulls();
      if (!writer.column->type().IsNested()) continue;
      const ChildColumns& children = writer.column->GetChildren();
      writer.offsets = children.offsets.data();
      BindColumns(children.columns, writer.children);
    }
  }

  // The methods below take and return the end of the text, with room for the fixed-size part of the rest of the row.

  char* ReserveFixedSize(char* output) {
    buffer_.Commit(output);
    return buffer_.Reserve(max_fixed_size_);
  }

  // Calls `write_members(output)`, which begins each member with a comma. The first becomes the opening bracket.
  template <typename WriteMembers>
  LOCKSTEP_INLINE char* WriteBrackets(char opener, char closer, char* output, const WriteMembers& write_members) {
    const ptrdiff_t start = output - buffer_.view().begin();
    output = write_members(output);
    const ptrdiff_t size = output - buffer_.view().begin() - start;
    *(output - size) = opener;
    output += size == 0;
    *output = closer;
    return output + 1;
  }

  char* WriteObject(std::span<FieldWriter> fields, size_t row, char* start) {
    return WriteBrackets('{', '}', start, [&](char* output) LOCKSTEP_INLINE {
      for (FieldWriter& field : fields) {
        if (field.IsNull(row) && options_.omits_null_fields) continue;
        output = WriteValue(field, row, CopyBlocks(field.prefix.data(), field.prefix_size, output));
      }
      return output;
    });
  }

  [[gnu::noinline]] char* WriteArray(FieldWriter& field, size_t row, char* start) {
    return WriteBrackets('[', ']', start, [&](char* output) {
      for (uint32_t index = field.offsets[row]; index < field.offsets[row + 1]; ++index) {
        *output = ',';
        output = ReserveFixedSize(WriteValue(field.children[0], index, output + 1));
      }
      return output;
    });
  }

  // A repeated name keeps its first position and its last value.
  [[gnu::noinline]] char* WriteMap(FieldWriter& field, size_t row, char* start) {
    constexpr size_t kMaxSearchedCount = 16;
    using Entry = std::pair<std::string_view, uint32_t>;
    const FieldWriter& keys = field.children[0];
    const bool is_large = field.offsets[row + 1] - field.offsets[row] > kMaxSearchedCount;
    absl::InlinedVector<Entry, kMaxSearchedCount> entries;
    absl::flat_hash_map<std::string_view, size_t> positions;
    for (uint32_t index = field.offsets[row]; index < field.offsets[row + 1]; ++index) {
      if (keys.IsNull(index) && options_.null_key_mode == JsonOptions::NullKeyMode::kDrop) continue;
      if (keys.IsNull(index) && options_.null_key_mode == JsonOptions::NullKeyMode::kFail) {
        throw JobError("JSON cannot hold a MAP with a NULL key; set 'json.map-null-key.mode' to DROP or LITERAL");
      }
      const std::string_view name =
          keys.IsNull(index) ? options_.null_key_literal : keys.column->data<StringRef>()[index].view();
      const size_t position = is_large ? positions.try_emplace(name, entries.size()).first->second
                                       : std::ranges::find(entries, name, &Entry::first) - entries.begin();
      (position == entries.size() ? entries.emplace_back() : entries[position]) = {name, index};
    }
    return WriteBrackets('{', '}', start, [&](char* output) {
      for (const auto& [name, index] : entries) {
        *output = ',';
        output = WriteString(name, /*is_padded=*/name.data() != options_.null_key_literal.data(), output + 1);
        *output = ':';
        output = ReserveFixedSize(WriteValue(field.children[1], index, output + 1));
      }
      return output;
    });
  }

  LOCKSTEP_INLINE char* WriteString(std::string_view text, bool is_padded, char* output) {
    buffer_.Commit(output);
    if (char* end = is_padded ? WritePlainString(text, buffer_.Reserve(text.size() + max_fixed_size_)) : nullptr)
      return end;
    AppendJsonString(text, true, buffer_);
    return buffer_.Reserve(max_fixed_size_);
  }

  static char* WriteTimestamp(FieldWriter& field, const Timestamp& timestamp, char* output) {
    if (timestamp != field.last_timestamp) {
      // Copying new text would wait for its stores, so only a repeated value is kept.
      field.last_timestamp = timestamp;
      field.last_text_size = 0;
      return AddQuotes(output, field.timestamp_writer.Write(timestamp, output + 1));
    }
    if (field.last_text_size == 0) {
      field.last_text_size =
          AddQuotes(field.last_text, field.timestamp_writer.Write(timestamp, field.last_text + 1)) - field.last_text;
    }
    return CopyBlocks(field.last_text, field.last_text_size, output);
  }

  LOCKSTEP_INLINE char* WriteValue(FieldWriter& field, size_t row, char* output) {
    if (field.IsNull(row)) return std::copy_n("null", 4, output);
    const Column& column = *field.column;
    switch (field.type.kind) {
      case TypeKind::kBoolean:
        return WriteBoolean(column.data<uint8_t>()[row] != 0, output);
      case TypeKind::kFloat:
      case TypeKind::kDouble:
        return WriteJsonFloatingPoint(column.data<double>()[row], field.type.kind == TypeKind::kFloat, output);
      case TypeKind::kDecimal:
        return WriteDecimal(
            column.storage() == Storage::kInt64 ? column.data<int64_t>()[row] : column.data<Int128>()[row],
            field.type.scale, options_.encodes_plain_decimals, output);
      case TypeKind::kTimestamp:
      case TypeKind::kTimestampLtz:
        return WriteTimestamp(field, column.data<Timestamp>()[row], output);
      case TypeKind::kDate:
        return AddQuotes(output, WriteIsoDate(column.data<int64_t>()[row], output + 1));
      case TypeKind::kTime:
        return AddQuotes(output,
                         WriteTimeOfDay(column.data<int64_t>()[row] / kMillisPerSecond * 1'000'000'000, output + 1));
      case TypeKind::kString:
        return WriteString(column.data<StringRef>()[row].view(), /*is_padded=*/true, output);
      case TypeKind::kBytes:
        return WriteBytes(column.data<StringRef>()[row].view(), output);
      case TypeKind::kRow:
        return WriteObject(field.children, row, output);
      case TypeKind::kArray:
        return WriteArray(field, row, output);
      case TypeKind::kMap:
        return WriteMap(field, row, output);
      default:
        return WriteInteger(column.data<int64_t>()[row], output);
    }
  }

  [[gnu::noinline]] char* WriteBytes(std::string_view bytes, char* output) {
    return WriteString(absl::Base64Escape({bytes.data(), bytes.size()}), /*is_padded=*/false, output);
  }

  const JsonOptions options_;
  size_t max_fixed_size_ = 2 * kCopyBlockSize;  // Of a row with one element in each ARRAY and MAP.
  std::vector<FieldWriter> fields_;
  OutputBuffer buffer_;
};

}  // namespace

std::unique_ptr<Encoder> CreateJsonEncoder(const Schema& schema, const JsonOptions& options) {
  return std::make_unique<JsonEncoder>(schema, options);
}

}  // namespace lockstep
