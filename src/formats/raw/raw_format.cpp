#include "formats/raw/raw_format.h"

#include <simdjson.h>

#include <bit>
#include <map>

#include "formats/record_decoder.h"

namespace lockstep {
namespace {

// Returns the size of each value of `kind`, 0 if it varies, or std::nullopt if the format cannot hold it.
std::optional<size_t> GetRawSize(TypeKind kind) {
  using enum TypeKind;
  static const std::map<TypeKind, size_t> kSizes = {{kString, 0},  {kBytes, 0},    {kBoolean, 1},
                                                    {kTinyInt, 1}, {kSmallInt, 2}, {kInt, 4},
                                                    {kFloat, 4},   {kBigInt, 8},   {kDouble, 8}};
  return kSizes.contains(kind) ? std::optional(kSizes.at(kind)) : std::nullopt;
}

class RawCodec final : public RecordParser, public Encoder {
 public:
  RawCodec(DataType type, bool is_big_endian)
      : type_(std::move(type)), size_(GetRawSize(type_.kind).value()), is_big_endian_(is_big_endian) {}

  bool ReadsNullPayloads() const override { return true; }
  bool WritesNullPayload(const Batch& rows, size_t row) const override { return rows.columns[0]->IsNull(row); }

  void Parse(std::string_view payload, std::vector<Row>& rows) override {
    rows.push_back({payload.data() == nullptr ? Value{} : DecodeValue(payload)});
  }

  void Encode(const Batch& rows, std::string_view terminator, std::string& output,
              std::vector<size_t>& row_ends) override {
    for (size_t row = 0; row < rows.row_count; ++row) {
      if (!WritesNullPayload(rows, row)) AppendValue(rows.columns[0]->GetValue(row), output);
      row_ends.push_back(output.append(terminator).size());
    }
  }

 private:
  size_t GetBitOffset(size_t byte_index) const { return 8 * (is_big_endian_ ? size_ - 1 - byte_index : byte_index); }

  Value DecodeValue(std::string_view payload) const {
    if (type_.kind == TypeKind::kString && !simdjson::validate_utf8(payload)) {
      throw MalformedError("the text is not valid UTF-8; declare the column as BYTES");
    }
    if (size_ == 0) return {std::string(payload)};
    if (payload.size() != size_) {
      throw MalformedError("a raw {} has {} bytes, not {}", type_.ToString(), size_, payload.size());
    }
    uint64_t bits = 0;
    for (size_t index = 0; index < size_; ++index) {
      bits |= uint64_t{static_cast<uint8_t>(payload[index])} << GetBitOffset(index);
    }
    if (type_.kind == TypeKind::kBoolean) return {bits != 0};
    if (type_.kind == TypeKind::kFloat) return {double{std::bit_cast<float>(static_cast<uint32_t>(bits))}};
    if (type_.kind == TypeKind::kDouble) return {std::bit_cast<double>(bits)};
    const size_t sign_shift = 64 - 8 * size_;
    return {static_cast<int64_t>(bits << sign_shift) >> sign_shift};
  }

  void AppendValue(const Value& value, std::string& output) const {
    if (size_ == 0) {
      output += value.Get<std::string>();
      return;
    }
    const uint64_t bits = ConvertToBits(value);
    for (size_t index = 0; index < size_; ++index) output += static_cast<char>(bits >> GetBitOffset(index));
  }

  uint64_t ConvertToBits(const Value& value) const {
    if (type_.kind == TypeKind::kBoolean) return value.Get<bool>() ? 1 : 0;
    if (!type_.IsFloatingPoint()) return value.Get<int64_t>();
    const double number = value.Get<double>();
    return type_.kind == TypeKind::kFloat ? std::bit_cast<uint32_t>(static_cast<float>(number))
                                          : std::bit_cast<uint64_t>(number);
  }

  DataType type_;
  size_t size_;
  bool is_big_endian_;
};

class RawFormat final : public Format {
 public:
  RawFormat(Schema schema, bool is_big_endian) : schema_(std::move(schema)), codec_(schema_[0].type, is_big_endian) {}

  bool IgnoresParseErrors() const override { return false; }

  std::unique_ptr<Decoder> CreateDecoder(const std::vector<FieldPath>& fields,
                                         const DecodeOptions& /*decode_options*/) const override {
    return std::make_unique<RecordDecoder>(schema_, fields, false, std::make_unique<RawCodec>(codec_),
                                           [](const std::vector<FieldPath>& /*fields*/) { return nullptr; });
  }

  std::unique_ptr<Encoder> CreateEncoder() const override { return std::make_unique<RawCodec>(codec_); }

 private:
  Schema schema_;
  RawCodec codec_;
};

}  // namespace

std::shared_ptr<const Format> CreateRawFormat(const std::string& option_prefix, const Schema& schema,
                                              OptionReader& options) {
  if (IsFileTable(options)) options.RefuseOption("format", "'raw' is supported only for Kafka messages");
  if (schema.size() != 1 || !GetRawSize(schema[0].type.kind)) {
    throw PlanError(options.table().location,
                    "the {} of table '{}' has the format 'raw', and so must be one column of type STRING, BYTES, "
                    "BOOLEAN, FLOAT, DOUBLE or an integer type",
                    option_prefix.starts_with("key.") ? "key" : "value", options.table().name);
  }
  options.GetChoice(option_prefix + "charset", {"UTF-8", "UTF8"});
  const std::string endianness = options.GetChoice(option_prefix + "endianness", {"big-endian", "little-endian"});
  return std::make_shared<RawFormat>(schema, endianness == "big-endian");
}

}  // namespace lockstep
