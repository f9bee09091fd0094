#include "formats/unpaired_surrogates.h"

namespace lockstep {
namespace {

size_t FindSurrogate(std::string_view text, size_t start_index) {
  size_t index = text.find('\xED', start_index);
  while (index != std::string_view::npos && !StartsWithSurrogate(text.substr(index))) {
    index = text.find('\xED', index + 1);
  }
  return index;
}

void ReplaceSurrogates(std::string& text) {
  std::string result;
  size_t start_index = 0;
  for (size_t index = 0; (index = FindSurrogate(text, start_index)) != std::string_view::npos;
       start_index = index + 3) {
    result.append(text, start_index, index - start_index).push_back('?');
  }
  text.replace(0, start_index, result);
}

const DataType& GetElementType(const DataType& type, size_t index) {
  return type.fields[index % type.fields.size()].type;
}

}  // namespace

bool ContainsSurrogate(const Value& value, const DataType& type) {
  if (const auto* elements = std::get_if<Row>(&value.data)) {
    for (size_t index = 0; index < elements->size(); ++index) {
      if (ContainsSurrogate((*elements)[index], GetElementType(type, index))) return true;
    }
  }
  return type.kind == TypeKind::kString && !value.IsNull() &&
         FindSurrogate(value.Get<std::string>(), 0) != std::string_view::npos;
}

void ReplaceSurrogates(Value& value, const DataType& type) {
  if (auto* elements = std::get_if<Row>(&value.data)) {
    for (size_t index = 0; index < elements->size(); ++index) {
      ReplaceSurrogates((*elements)[index], GetElementType(type, index));
    }
  } else if (type.kind == TypeKind::kString && !value.IsNull()) {
    ReplaceSurrogates(std::get<std::string>(value.data));
  }
}

}  // namespace lockstep
