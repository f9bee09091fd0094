#include "formats/protobuf/protobuf_format.h"

#include <absl/strings/str_replace.h>
#include <google/protobuf/descriptor.pb.h>

#include <fstream>

#include "formats/external_schema.h"
#include "formats/protobuf/protobuf_schema.h"

namespace lockstep {
namespace {

using enum TypeKind;

// A class is in its file's Java package, and possibly within an outer class.
const pb::Descriptor* FindMessageType(const pb::DescriptorPool& pool, const pb::FileDescriptorSet& set,
                                      const std::string& class_name) {
  const std::string name = absl::StrReplaceAll(class_name, {{"$", "."}});
  for (const pb::FileDescriptorProto& file : set.file()) {
    const std::string& java_package =
        file.options().has_java_package() ? file.options().java_package() : file.package();
    if (!java_package.empty() && !name.starts_with(java_package + '.')) continue;
    std::string local_name = name.substr(java_package.empty() ? 0 : java_package.size() + 1);
    if (!file.options().java_multiple_files()) local_name.erase(0, local_name.find('.') + 1);
    const pb::Descriptor* type =
        pool.FindMessageTypeByName(file.package().empty() ? local_name : file.package() + '.' + local_name);
    if (type != nullptr && type->file()->name() == file.name()) return type;
  }
  return nullptr;
}

const pb::Descriptor& LoadMessageType(const std::string& option_prefix, OptionReader& options,
                                      const std::filesystem::path& working_directory, ProtobufSchema& schema) {
  const std::string name_key = option_prefix + "message-class-name";
  const std::string name = options.GetRequiredString(name_key);
  const std::string path_key = option_prefix + "descriptor-file";
  const std::string path = working_directory / options.GetRequiredString(path_key);
  std::ifstream input(path, std::ios::binary);
  if (!input)
    options.RefuseOption(path_key, fmt::format("cannot read {}: {}", path, std::generic_category().message(errno)));
  pb::FileDescriptorSet set;
  const auto add_file = [&](const pb::FileDescriptorProto& file) { return schema.files.Add(file); };
  const auto build_file = [&](const pb::FileDescriptorProto& file) {
    return schema.pool.FindFileByName(file.name()) != nullptr;
  };
  if (!set.ParseFromIstream(&input) || !std::ranges::all_of(set.file(), add_file) ||
      !std::ranges::all_of(set.file(), build_file)) {
    options.RefuseOption(
        path_key, "it is no complete descriptor set; write it with protoc --include_imports --descriptor_set_out");
  }
  const pb::Descriptor* type = schema.pool.FindMessageTypeByName(name);
  if (type == nullptr) type = FindMessageType(schema.pool, set, name);
  if (type == nullptr) options.RefuseOption(name_key, fmt::format("{} has no such message", path));
  return *type;
}

TypeKind GetElementKind(const pb::FieldDescriptor& field) {
  using Descriptor = pb::FieldDescriptor;
  static const std::map<Descriptor::CppType, TypeKind> kKinds = {
      {Descriptor::CPPTYPE_INT32, kInt},     {Descriptor::CPPTYPE_UINT32, kInt},
      {Descriptor::CPPTYPE_INT64, kBigInt},  {Descriptor::CPPTYPE_UINT64, kBigInt},
      {Descriptor::CPPTYPE_DOUBLE, kDouble}, {Descriptor::CPPTYPE_FLOAT, kFloat},
      {Descriptor::CPPTYPE_BOOL, kBoolean},  {Descriptor::CPPTYPE_ENUM, kString},
      {Descriptor::CPPTYPE_STRING, kString}, {Descriptor::CPPTYPE_MESSAGE, kRow}};
  return field.type() == Descriptor::TYPE_BYTES ? kBytes : kKinds.at(field.cpp_type());
}

void ValidateFields(const TableDefinition& table, const pb::Descriptor& message, const Schema& columns) {
  for (const Field& column : columns) {
    const pb::FieldDescriptor* field = message.FindFieldByName(column.name);
    if (field == nullptr) {
      throw PlanError(table.location, "table '{}' declares `{}`, but the message {} has no such field", table.name,
                      column.name, message.full_name());
    }
    const auto require_kind = [&](const DataType& type, TypeKind kind) {
      if (type.kind == kind) return;
      throw PlanError(table.location, "table '{}' declares {} for the field {}, which needs {}", table.name,
                      type.ToString(), field->full_name(),
                      kind == kRow     ? "ROW"
                      : kind == kArray ? "ARRAY"
                      : kind == kMap   ? "MAP"
                                       : DataType{kind}.ToString());
    };
    if (field->is_repeated()) require_kind(column.type, field->is_map() ? kMap : kArray);
    if (field->is_map()) {
      if (GetElementKind(*field->message_type()->map_key()) != kString) {
        throw PlanError(table.location, "table '{}' declares the map {}, whose keys are not strings; omit it",
                        table.name, field->full_name());
      }
      require_kind(column.type.fields.front().type, kString);
    }
    const pb::FieldDescriptor& element = field->is_map() ? *field->message_type()->map_value() : *field;
    const DataType& type = field->is_repeated() ? column.type.fields.back().type : column.type;
    if (element.enum_type() == nullptr || type.kind != kInt) require_kind(type, GetElementKind(element));
    if (type.kind == kRow) ValidateFields(table, *element.message_type(), type.fields);
  }
}

// Checkpoints have a hash of the result, so its format must not change.
std::string DescribeEncoding(const pb::FieldDescriptor& field) {
  pb::FieldDescriptorProto definition;
  field.CopyTo(&definition);
  std::string text =
      fmt::format("number={} type={} label={} proto3={} default={}", field.number(), field.type_name(),
                  static_cast<int>(field.label()), ProtobufSchema::IsProto3(field), definition.default_value());
  // Each member of a oneof clears the others.
  if (const pb::OneofDescriptor* oneof = field.real_containing_oneof()) {
    for (int index = 0; index < oneof->field_count(); ++index)
      text += fmt::format(" oneof={}", oneof->field(index)->number());
  }
  if (const pb::EnumDescriptor* type = field.enum_type()) {
    for (int index = 0; index < type->value_count(); ++index)
      text += fmt::format(" {}={}", type->value(index)->number(), type->value(index)->name());
  }
  return text;
}

// `columns` have passed ValidateFields.
void AddFieldEncodings(const std::string& key_prefix, const pb::Descriptor& message, const Schema& columns,
                       FieldEncodings& encodings) {
  for (const Field& column : columns) {
    const pb::FieldDescriptor& field = *message.FindFieldByName(column.name);
    const pb::FieldDescriptor& element = field.is_map() ? *field.message_type()->map_value() : field;
    const std::string key = key_prefix + column.name;
    encodings[key] = DescribeEncoding(field) + (field.is_map() ? DescribeEncoding(element) : "");
    const DataType& type = field.is_repeated() ? column.type.fields.back().type : column.type;
    if (type.kind == kRow) AddFieldEncodings(key + '.', *element.message_type(), type.fields, encodings);
  }
}

class ProtobufFormat final : public Format, public ExternalSchemaUser {
 public:
  explicit ProtobufFormat(ProtobufSchemaPtr schema) : schema_(std::move(schema)) {}

  FieldEncodings GetFieldEncodings() const override {
    FieldEncodings encodings;
    AddFieldEncodings("", *schema_->prototype->GetDescriptor(), schema_->row_type.fields, encodings);
    return encodings;
  }

  bool IgnoresParseErrors() const override { return schema_->ignores_parse_errors; }

  std::unique_ptr<Decoder> CreateDecoder(const std::vector<FieldPath>& fields,
                                         const DecodeOptions& decode_options) const override {
    const FastPathFactory create_fast_path = [&](const std::vector<FieldPath>& decoded_fields) {
      return decode_options.mode == DecodeMode::kPlain ? nullptr : CreateProtobufFastPath(schema_, decoded_fields);
    };
    return std::make_unique<RecordDecoder>(schema_->row_type.fields, fields, IgnoresParseErrors(),
                                           CreateProtobufParser(schema_), create_fast_path);
  }

  std::unique_ptr<Encoder> CreateEncoder() const override { return CreateProtobufEncoder(schema_); }

 private:
  const ProtobufSchemaPtr schema_;
};

}  // namespace

std::shared_ptr<const Format> CreateProtobufFormat(const std::string& option_prefix, const Schema& schema,
                                                   OptionReader& options,
                                                   const std::filesystem::path& working_directory) {
  // The library would print a line for each invalid string.
  [[maybe_unused]] static auto* const kDefaultLogHandler = pb::SetLogHandler(nullptr);
  const auto protobuf = std::make_shared<ProtobufSchema>();
  const pb::Descriptor& type = LoadMessageType(option_prefix, options, working_directory, *protobuf);
  ValidateFields(options.table(), type, schema);
  protobuf->prototype = protobuf->factory.GetPrototype(&type);
  protobuf->row_type = {.kind = kRow, .fields = schema};
  protobuf->reads_default_values = options.GetBool(option_prefix + "read-default-values", false);
  protobuf->ignores_parse_errors = options.GetBool(option_prefix + "ignore-parse-errors", false);
  protobuf->null_string_literal = options.FindString(option_prefix + "write-null-string-literal").value_or("");
  return std::make_shared<ProtobufFormat>(protobuf);
}

}  // namespace lockstep
