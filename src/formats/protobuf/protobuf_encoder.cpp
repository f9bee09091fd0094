#include "expression/map_order.h"
#include "formats/protobuf/protobuf_schema.h"

namespace lockstep {
namespace {

using enum pb::FieldDescriptor::CppType;
using pb::Reflection;

template <typename T>
T GetValueOr(const Value& value, const T& default_value = {}) {
  return value.IsNull() ? default_value : value.Get<T>();
}

class ProtobufEncoder final : public Encoder {
 public:
  explicit ProtobufEncoder(ProtobufSchemaPtr schema)
      : schema_(std::move(schema)), message_(schema_->prototype->New()) {}

  void Encode(const Batch& rows, std::string_view terminator, std::string& output,
              std::vector<size_t>& row_ends) override {
    for (size_t row = 0; row < rows.row_count; ++row) {
      message_->Clear();
      FillMessage(rows.GetRow(row), schema_->row_type, *message_);
      if (!message_->IsInitialized()) {
        throw JobError("a row has no value for the required field {} of the Protobuf message {}",
                       message_->InitializationErrorString(), message_->GetTypeName());
      }
      message_->AppendPartialToString(&output);
      row_ends.push_back(output.append(terminator).size());
    }
  }

 private:
  void FillMessage(const Row& row, const DataType& type, pb::Message& message) const {
    for (size_t index = 0; index < type.fields.size(); ++index) {
      const Field& column = type.fields[index];
      if (!row[index].IsNull())
        SetField(row[index], column.type, *message.GetDescriptor()->FindFieldByName(column.name), message);
    }
  }

  void SetField(const Value& value, const DataType& type, const pb::FieldDescriptor& field,
                pb::Message& message) const {
    if (!field.is_repeated()) return AddElement(value, type, field, message);
    if (!field.is_map()) {
      for (const Value& element : value.Get<Row>()) AddElement(element, type.fields[0].type, field, message);
      return;
    }
    Row entries = value.Get<Row>();
    for (size_t index = 0; index < entries.size(); index += 2)
      entries[index] = {GetValueOr(entries[index], schema_->null_string_literal)};
    ApplyHashMapOrder(entries, JavaKeyClass::kString);
    for (size_t index = 0; index < entries.size(); index += 2) {
      pb::Message& entry = *message.GetReflection()->AddMessage(&message, &field);
      for (const int part : {0, 1})
        AddElement(entries[index + part], type.fields[part].type, *field.message_type()->field(part), entry);
    }
  }

  // As in Flink, a NULL in a collection is the type's default, and an unknown enum value is the first one.
  void AddElement(const Value& value, const DataType& type, const pb::FieldDescriptor& field,
                  pb::Message& message) const {
    const Reflection& reflection = *message.GetReflection();
    const auto store_value = [&](auto set_single, auto add_repeated, auto content) {
      (reflection.*(field.is_repeated() ? add_repeated : set_single))(&message, &field, std::move(content));
    };
    switch (field.cpp_type()) {
      case CPPTYPE_INT32:
        return store_value(&Reflection::SetInt32, &Reflection::AddInt32,
                           static_cast<int32_t>(GetValueOr<int64_t>(value)));
      case CPPTYPE_UINT32:
        return store_value(&Reflection::SetUInt32, &Reflection::AddUInt32,
                           static_cast<uint32_t>(GetValueOr<int64_t>(value)));
      case CPPTYPE_INT64:
        return store_value(&Reflection::SetInt64, &Reflection::AddInt64, GetValueOr<int64_t>(value));
      case CPPTYPE_UINT64:
        return store_value(&Reflection::SetUInt64, &Reflection::AddUInt64,
                           static_cast<uint64_t>(GetValueOr<int64_t>(value)));
      case CPPTYPE_FLOAT:
        return store_value(&Reflection::SetFloat, &Reflection::AddFloat, static_cast<float>(GetValueOr<double>(value)));
      case CPPTYPE_DOUBLE:
        return store_value(&Reflection::SetDouble, &Reflection::AddDouble, GetValueOr<double>(value));
      case CPPTYPE_BOOL:
        return store_value(&Reflection::SetBool, &Reflection::AddBool, GetValueOr<bool>(value));
      case CPPTYPE_STRING:
        return store_value(
            &Reflection::SetString, &Reflection::AddString,
            GetValueOr<std::string>(value, type.kind == TypeKind::kString ? schema_->null_string_literal : ""));
      case CPPTYPE_ENUM: {
        const pb::EnumDescriptor& values = *field.enum_type();
        const pb::EnumValueDescriptor* found = value.IsNull() ? nullptr
                                               : type.kind == TypeKind::kString
                                                   ? values.FindValueByName(value.Get<std::string>())
                                                   : values.FindValueByNumber(static_cast<int>(value.Get<int64_t>()));
        return store_value(&Reflection::SetEnum, &Reflection::AddEnum, found != nullptr ? found : values.value(0));
      }
      default:
        pb::Message* child =
            field.is_repeated() ? reflection.AddMessage(&message, &field) : reflection.MutableMessage(&message, &field);
        if (!value.IsNull()) FillMessage(value.Get<Row>(), type, *child);
    }
  }

  const ProtobufSchemaPtr schema_;
  const std::unique_ptr<pb::Message> message_;
};

}  // namespace

std::unique_ptr<Encoder> CreateProtobufEncoder(ProtobufSchemaPtr schema) {
  return std::make_unique<ProtobufEncoder>(std::move(schema));
}

}  // namespace lockstep
