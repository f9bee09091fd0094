#include "formats/avro/avro_default.h"

#include <nlohmann/json.hpp>

#include <algorithm>

namespace lockstep {
namespace {

// A default writes each byte as the character with that code.
std::string DecodeDefaultBytes(const std::string& text) {
  std::string bytes;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto lead = static_cast<uint8_t>(text[index]);
    if (lead > 0xC3) throw MalformedError("an Avro default of bytes has a character above U+00FF");
    bytes += static_cast<char>(lead < 0x80 ? lead : lead << 6 | (text[++index] & 0x3F));
  }
  return bytes;
}

void AppendDefault(const AvroType& type, const nlohmann::json& json, OutputBuffer& output) {
  switch (type.kind) {
    case AvroKind::kNull:
      return;
    case AvroKind::kBoolean:
      return AppendRawBytes(json.get<bool>(), output);
    case AvroKind::kInt:
    case AvroKind::kLong:
      return AppendAvroLong(json.get<int64_t>(), output);
    case AvroKind::kFloat:
      return AppendRawBytes(json.get<float>(), output);
    case AvroKind::kDouble:
      return AppendRawBytes(json.get<double>(), output);
    case AvroKind::kBytes:
      return AppendAvroBytes(DecodeDefaultBytes(json), output);
    case AvroKind::kString:
      return AppendAvroBytes(json.get<std::string>(), output);
    case AvroKind::kFixed:
      return output.Append(DecodeDefaultBytes(json));
    case AvroKind::kEnum:
      return AppendAvroLong(std::ranges::find(type.names, json.get<std::string>()) - type.names.begin(), output);
    case AvroKind::kRecord:
      for (size_t index = 0; index < type.names.size(); ++index) {
        AppendDefault(*type.children[index],
                      json.value(type.names[index], nlohmann::json::parse(type.field_defaults[index])), output);
      }
      return;
    case AvroKind::kArray:
    case AvroKind::kMap:
      if (!json.empty()) AppendAvroLong(std::ssize(json), output);
      for (const auto& item : json.items()) {
        if (type.kind == AvroKind::kMap) AppendAvroBytes(item.key(), output);
        AppendDefault(*type.children[0], item.value(), output);
      }
      return AppendAvroLong(0, output);
    case AvroKind::kUnion: {
      // A table's own schema has only unions of null and one other type.
      const int branch = (type.children[0]->kind == AvroKind::kNull) == json.is_null() ? 0 : 1;
      AppendAvroLong(branch, output);
      return AppendDefault(*type.children.at(branch), json, output);
    }
  }
}

}  // namespace

std::string EncodeAvroDefault(const AvroType& type, const std::string& json) {
  OutputBuffer output;
  try {
    AppendDefault(type, nlohmann::json::parse(json), output);
  } catch (const nlohmann::json::exception&) {
    throw MalformedError("the default {} is not an Avro {}", json, GetAvroKindName(type.kind));
  }
  return std::string(output.view());
}

}  // namespace lockstep
