#pragma once

#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor_database.h>
#include <google/protobuf/dynamic_message.h>

#include "formats/record_decoder.h"

namespace lockstep {

namespace pb = google::protobuf;

// A message type, and columns that each have the name and a matching type of one of its fields. Thread-safe once
// filled.
struct ProtobufSchema {
  // Whether an absent or empty field with the declared `type` has its default value instead of NULL.
  bool ReadsDefault(const DataType& type) const {
    return reads_default_values || (!type.IsNested() && IsProto3(*prototype->GetDescriptor()));
  }

  static bool IsProto3(const auto& descriptor) {
    return descriptor.file()->syntax() == pb::FileDescriptor::SYNTAX_PROTO3;
  }

  pb::SimpleDescriptorDatabase files;
  pb::DescriptorPool pool{&files};
  pb::DynamicMessageFactory factory;
  const pb::Message* prototype = nullptr;
  DataType row_type;
  bool reads_default_values = false;
  bool ignores_parse_errors = false;
  std::string null_string_literal;
};

using ProtobufSchemaPtr = std::shared_ptr<const ProtobufSchema>;

// The definition of decoding, on the library's parser.
std::unique_ptr<RecordParser> CreateProtobufParser(ProtobufSchemaPtr schema);

// As a FastPathFactory.
std::unique_ptr<FastPath> CreateProtobufFastPath(ProtobufSchemaPtr schema, const std::vector<FieldPath>& fields);

std::unique_ptr<Encoder> CreateProtobufEncoder(ProtobufSchemaPtr schema);

}  // namespace lockstep
