#include "expression/map_order.h"
#include "expression/utf8.h"
#include "formats/protobuf/protobuf_schema.h"

namespace lockstep {
namespace {

using enum pb::FieldDescriptor::CppType;
using pb::Reflection;

class ProtobufParser final : public RecordParser {
 public:
  explicit ProtobufParser(ProtobufSchemaPtr schema) : schema_(std::move(schema)), message_(schema_->prototype->New()) {}

  void Parse(std::string_view payload, std::vector<Row>& rows) override {
    if (!message_->ParsePartialFromArray(payload.data(), static_cast<int>(payload.size()))) {
      throw MalformedError("it is no Protobuf message of the type {}: {}", message_->GetTypeName(),
                           payload.starts_with('\0') ? "the header of a schema registry is not supported"
                                                     : "it is truncated, or has an invalid tag or string");
    }
    if (!message_->IsInitialized())
      throw MalformedError("it lacks the required field {}", message_->InitializationErrorString());
    rows.push_back(ConvertMessage(*message_, schema_->row_type));
  }

 private:
  Row ConvertMessage(const pb::Message& message, const DataType& type) const {
    Row row;
    for (const Field& column : type.fields)
      row.push_back(ConvertField(message, *message.GetDescriptor()->FindFieldByName(column.name), column.type));
    return row;
  }

  Value ConvertField(const pb::Message& message, const pb::FieldDescriptor& field, const DataType& type) const {
    const Reflection& reflection = *message.GetReflection();
    const bool is_present =
        field.is_repeated() ? reflection.FieldSize(message, &field) > 0 : reflection.HasField(message, &field);
    if (!is_present && !schema_->ReadsDefault(type)) return {};
    if (!field.is_repeated()) return ConvertElement(message, field, 0, type);
    Row values;
    for (int index = 0; index < reflection.FieldSize(message, &field); ++index) {
      if (field.is_map()) {
        const pb::Message& entry = reflection.GetRepeatedMessage(message, &field, index);
        // Java moves an entry with an unknown value of a proto2 enum to the unknown fields.
        const pb::UnknownFieldSet& unknown_fields = entry.GetReflection()->GetUnknownFields(entry);
        if (field.message_type()->map_value()->enum_type() != nullptr && !unknown_fields.empty() &&
            unknown_fields.field(0).number() == 2)
          continue;
        for (const int part : {0, 1})
          values.push_back(ConvertElement(entry, *field.message_type()->field(part), 0, type.fields[part].type));
      } else {
        values.push_back(ConvertElement(message, field, index, type.fields[0].type));
      }
    }
    if (values.empty() && !schema_->ReadsDefault(type)) return {};
    if (field.is_map()) ApplyHashMapOrder(values);
    return {std::move(values)};
  }

  // Java has no unsigned numbers. `index` applies to a repeated field.
  Value ConvertElement(const pb::Message& message, const pb::FieldDescriptor& field, int index,
                       const DataType& type) const {
    const Reflection& reflection = *message.GetReflection();
    const auto get_value = [&](auto get_single, auto get_repeated) {
      return field.is_repeated() ? (reflection.*get_repeated)(message, &field, index)
                                 : (reflection.*get_single)(message, &field);
    };
    switch (field.cpp_type()) {
      case CPPTYPE_INT32:
        return {int64_t{get_value(&Reflection::GetInt32, &Reflection::GetRepeatedInt32)}};
      case CPPTYPE_UINT32:
        return {int64_t{static_cast<int32_t>(get_value(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32))}};
      case CPPTYPE_INT64:
        return {get_value(&Reflection::GetInt64, &Reflection::GetRepeatedInt64)};
      case CPPTYPE_UINT64:
        return {static_cast<int64_t>(get_value(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64))};
      case CPPTYPE_FLOAT:
        return {double{get_value(&Reflection::GetFloat, &Reflection::GetRepeatedFloat)}};
      case CPPTYPE_DOUBLE:
        return {get_value(&Reflection::GetDouble, &Reflection::GetRepeatedDouble)};
      case CPPTYPE_BOOL:
        return {get_value(&Reflection::GetBool, &Reflection::GetRepeatedBool)};
      case CPPTYPE_STRING: {
        std::string bytes = get_value(&Reflection::GetString, &Reflection::GetRepeatedString);
        return {type.kind == TypeKind::kString ? ConvertToValidUtf8(bytes) : std::move(bytes)};
      }
      case CPPTYPE_ENUM: {
        const int number = get_value(&Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue);
        const pb::EnumValueDescriptor* value = field.enum_type()->FindValueByNumber(number);
        if (type.kind == TypeKind::kString) return {value != nullptr ? value->name() : "UNRECOGNIZED"};
        if (value == nullptr)
          throw MalformedError("the enum of the field {} has no number {}; update the descriptor file",
                               field.full_name(), number);
        return {int64_t{number}};
      }
      default:
        return {ConvertMessage(field.is_repeated() ? reflection.GetRepeatedMessage(message, &field, index)
                                                   : reflection.GetMessage(message, &field),
                               type)};
    }
  }

  const ProtobufSchemaPtr schema_;
  const std::unique_ptr<pb::Message> message_;
};

}  // namespace

std::unique_ptr<RecordParser> CreateProtobufParser(ProtobufSchemaPtr schema) {
  return std::make_unique<ProtobufParser>(std::move(schema));
}

}  // namespace lockstep
