#include "formats/avro/avro_schema_resolution.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "expression/map_order.h"
#include "expression/utf8.h"
#include "formats/avro/avro_default.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

bool IsText(AvroKind kind) {
  return kind == AvroKind::kBytes || kind == AvroKind::kString || kind == AvroKind::kFixed || kind == AvroKind::kEnum;
}

bool IsPromotable(AvroKind writer, AvroKind reader) {
  if (writer >= AvroKind::kInt && writer <= reader && reader <= AvroKind::kDouble) return true;
  return writer == reader || (IsText(writer) && IsText(reader));
}

// Returns the child of `reader`, or nullptr if it has none.
const AvroType* FindReaderChild(const AvroType* reader, size_t index) {
  return reader != nullptr && index < reader->children.size() ? reader->children[index] : nullptr;
}

// Flink ignores the writer's logical type, so the result equals its result but is probably not what was meant.
void WarnOfDifferentUnit(const AvroType& writer, const Field& field) {
  const bool is_finer = writer.logical_type.ends_with("-micros") || writer.logical_type.ends_with("-nanos");
  const bool has_other_scale = writer.logical_type == "decimal" && writer.scale != field.type.scale;
  if ((is_finer && field.type.IsTimestamp()) || (has_other_scale && field.type.kind == TypeKind::kDecimal)) {
    spdlog::warn("Avro field '{}' is written as {} with another unit than {} reads; as in Flink, it is not converted",
                 field.name, writer.logical_type, field.type.ToString());
  }
}

Value ConvertDecimal(std::string_view bytes, const DataType& type) {
  if (bytes.empty()) throw MalformedError("an Avro decimal has no bytes");
  Int128 value = (static_cast<uint8_t>(bytes[0]) ^ 0x80) - 0x80;  // Extends the sign.
  for (const char byte : bytes.substr(1)) {
    if (__builtin_mul_overflow(value, 256, &value)) return {};
    value |= static_cast<uint8_t>(byte);
  }
  return FitsPrecision(value, type.precision) ? Value{value} : Value{};
}

}  // namespace

AvroSchemaResolution::AvroSchemaResolution(const AvroType& writer_type, const Field* declared_field,
                                           const AvroType* reader)
    : writer(&writer_type), field(declared_field) {
  if (field == nullptr) return;
  if (reader != nullptr && reader->kind == AvroKind::kUnion) {
    reader = reader->children[reader->children[0]->kind == AvroKind::kNull];
  }
  if (writer->kind == AvroKind::kUnion) {
    for (const AvroType* branch : writer->children) children.emplace_back(*branch, field, reader);
  } else if (writer->kind == AvroKind::kNull) {
    if (field->is_not_null) mismatch = fmt::format("field '{}' is NOT NULL, but the value is null", field->name);
  } else if (!IsPromotable(writer->kind, GetAvroKind(field->type))) {
    mismatch = fmt::format("field '{}': an Avro {} cannot be read as {}", field->name, GetAvroKindName(writer->kind),
                           field->type.ToString());
  } else if (writer->kind == AvroKind::kRecord) {
    ResolveRecord(reader);
  } else if (writer->kind == AvroKind::kEnum) {
    ResolveEnum(reader);
  } else if (field->type.IsNested()) {
    children.emplace_back(*writer->children[0], &field->type.fields.back(), FindReaderChild(reader, 0));
  } else {
    WarnOfDifferentUnit(*writer, *field);
  }
}

void AvroSchemaResolution::ResolveRecord(const AvroType* reader) {
  const Schema& fields = field->type.fields;
  std::vector<bool> is_written(fields.size());
  // Avro resolves records of any names, but applies field aliases only to the record that the reader's one names.
  const bool applies_aliases = reader != nullptr && (reader->full_name == writer->full_name ||
                                                     std::ranges::count(reader->full_aliases, writer->full_name) > 0);
  for (size_t index = 0; index < writer->children.size(); ++index) {
    const std::string& name = writer->names[index];
    const size_t match = applies_aliases && reader->field_indexes_by_alias.contains(name)
                             ? reader->field_indexes_by_alias.at(name)
                             : std::ranges::find(fields, name, &Field::name) - fields.begin();
    const bool is_declared = match < fields.size() && !is_written[match];
    children.emplace_back(*writer->children[index], is_declared ? &fields[match] : nullptr,
                          FindReaderChild(reader, match));
    children.back().field_index = match;
    if (is_declared) is_written[match] = true;
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    if (!is_written[index]) ResolveDefault(reader, index);
  }
}

void AvroSchemaResolution::ResolveDefault(const AvroType* reader, size_t index) {
  const Field& missing_field = field->type.fields[index];
  if (reader == nullptr || reader->field_defaults.at(index) == "null") {
    if (missing_field.is_not_null) {
      mismatch = fmt::format("the writer's schema lacks field '{}', which is NOT NULL", missing_field.name);
    }
    return;
  }
  const AvroType& type = *reader->children[index];
  try {
    std::string bytes = EncodeAvroDefault(type, reader->field_defaults[index]);
    const size_t size = bytes.size();
    AvroInput input(std::string_view(bytes.append(Record::kPadding, '\0')).substr(0, size));
    defaults.resize(field->type.fields.size());
    defaults[index] = AvroSchemaResolution(type, &missing_field, &type).Read(input);
  } catch (const MalformedError& error) {
    mismatch = fmt::format("field '{}': {}", missing_field.name, error.what());
  }
}

void AvroSchemaResolution::ResolveEnum(const AvroType* reader) {
  symbols = writer->names;
  if (reader == nullptr || reader->kind != AvroKind::kEnum) return;
  for (std::string& symbol : symbols) {
    if (std::ranges::count(reader->names, symbol) == 0) symbol = reader->default_symbol;
  }
}

Value AvroSchemaResolution::Read(AvroInput& input) const {
  if (field == nullptr) {
    SkipAvroValue(*writer, input);
    return {};
  }
  if (!mismatch.empty()) throw MalformedError("{}", mismatch);
  switch (writer->kind) {
    case AvroKind::kUnion:
      return children[input.ReadIndex(children.size())].Read(input);
    case AvroKind::kNull:
      return {};
    case AvroKind::kBoolean:
      return {input.ReadFixed(1)[0] == 1};
    case AvroKind::kRecord:
      return {ReadRecord(input)};
    case AvroKind::kArray:
    case AvroKind::kMap:
      return {ReadCollection(input)};
    default:
      return IsText(writer->kind) ? ReadText(input) : ReadNumber(input);
  }
}

Value AvroSchemaResolution::ReadNumber(AvroInput& input) const {
  if (writer->kind == AvroKind::kFloat) return {double{LoadUnaligned<float>(input.ReadFixed(4).data())}};
  if (writer->kind == AvroKind::kDouble) return {LoadUnaligned<double>(input.ReadFixed(8).data())};
  const int64_t value = input.ReadLong();
  if (writer->kind == AvroKind::kInt && value != static_cast<int32_t>(value)) {
    throw MalformedError("field '{}': {} is not an Avro int", field->name, value);
  }
  switch (field->type.kind) {
    case TypeKind::kTinyInt:
      return {int64_t{static_cast<int8_t>(value)}};
    case TypeKind::kSmallInt:
      return {int64_t{static_cast<int16_t>(value)}};
    case TypeKind::kFloat:
      return {double{static_cast<float>(value)}};
    case TypeKind::kDouble:
      return {static_cast<double>(value)};
    case TypeKind::kTime:
      if (value < 0 || value >= 86'400'000) ThrowInvalidValue(std::to_string(value), field->type);
      return {value};
    default:
      return field->type.IsTimestamp() ? Value{Timestamp{value}} : Value{value};
  }
}

Value AvroSchemaResolution::ReadText(AvroInput& input) const {
  std::string_view bytes;
  if (writer->kind == AvroKind::kEnum) {
    const size_t index = input.ReadIndex(symbols.size());
    bytes = symbols[index];
    if (bytes.empty()) {
      throw MalformedError("field '{}': the enum has no symbol '{}' and no default", field->name, writer->names[index]);
    }
  } else {
    bytes = writer->kind == AvroKind::kFixed ? input.ReadFixed(writer->fixed_size) : input.ReadBytes();
  }
  if (field->type.kind == TypeKind::kDecimal) {
    Value value = ConvertDecimal(bytes, field->type);
    if (value.IsNull())
      input.nulled_values().AddValues(
          1, fmt::format("field '{}': the value exceeds {}", field->name, field->type.ToString()));
    return value;
  }
  if (field->type.kind == TypeKind::kString && !IsUtf8(bytes)) return {ConvertToValidUtf8(bytes)};
  return {std::string(bytes)};
}

Row AvroSchemaResolution::ReadRecord(AvroInput& input) const {
  Row row = defaults;
  row.resize(field->type.fields.size());
  for (const AvroSchemaResolution& child : children) {
    Value value = child.Read(input);
    if (child.field != nullptr) row[child.field_index] = std::move(value);
  }
  return row;
}

Row AvroSchemaResolution::ReadCollection(AvroInput& input) const {
  Row items;
  input.ReadBlocks([&] {
    if (writer->kind == AvroKind::kMap) {
      const std::string_view key = input.ReadBytes();
      items.push_back({std::string(key)});
    }
    items.push_back(children[0].Read(input));
  });
  if (writer->kind != AvroKind::kMap) return items;
  // Flink copies Avro's hash table into its own.
  ApplyHashMapOrder(items, JavaKeyClass::kAvroUtf8, items.size() / 2);
  for (size_t index = 0; index < items.size(); index += 2) {
    items[index] = {ConvertToValidUtf8(items[index].Get<std::string>())};
  }
  ApplyHashMapOrder(items);
  return items;
}

}  // namespace lockstep
