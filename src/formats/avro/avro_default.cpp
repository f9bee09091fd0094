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

void AppendDefault(const AvroType& type, const nlohmann::json& json, std::string& output) {
  ByteWriter writer(output);
  const auto append_long = [&](int64_t value) { writer.WriteVarint(EncodeZigzag(value)); };
  const auto append_text = [&](const std::string& text) {
    append_long(std::ssize(text));
    output += text;
  };
  switch (type.kind) {
    case AvroKind::kNull:
      return;
    case AvroKind::kBoolean:
      return output.push_back(json.get<bool>() ? 1 : 0);
    case AvroKind::kInt:
    case AvroKind::kLong:
      return append_long(json.get<int64_t>());
    case AvroKind::kFloat:
      return writer.Write(json.get<float>());
    case AvroKind::kDouble:
      return writer.Write(json.get<double>());
    case AvroKind::kBytes:
      return append_text(DecodeDefaultBytes(json));
    case AvroKind::kString:
      return append_text(json);
    case AvroKind::kFixed:
      output += DecodeDefaultBytes(json);
      return;
    case AvroKind::kEnum:
      return append_long(std::ranges::find(type.names, json.get<std::string>()) - type.names.begin());
    case AvroKind::kRecord:
      for (size_t index = 0; index < type.names.size(); ++index) {
        AppendDefault(*type.children[index],
                      json.value(type.names[index], nlohmann::json::parse(type.field_defaults[index])), output);
      }
      return;
    case AvroKind::kArray:
    case AvroKind::kMap:
      if (!json.empty()) append_long(std::ssize(json));
      for (const auto& item : json.items()) {
        if (type.kind == AvroKind::kMap) append_text(item.key());
        AppendDefault(*type.children[0], item.value(), output);
      }
      return append_long(0);
    case AvroKind::kUnion: {
      // A table's own schema has only unions of null and one other type.
      const int branch = (type.children[0]->kind == AvroKind::kNull) == json.is_null() ? 0 : 1;
      append_long(branch);
      return AppendDefault(*type.children.at(branch), json, output);
    }
  }
}

}  // namespace

std::string EncodeAvroDefault(const AvroType& type, const std::string& json) {
  std::string output;
  try {
    AppendDefault(type, nlohmann::json::parse(json), output);
  } catch (const nlohmann::json::exception&) {
    throw MalformedError("the default {} is not an Avro {}", json, GetAvroKindName(type.kind));
  }
  return output;
}

}  // namespace lockstep
