#include <algorithm>

#include "expression/column_loop.h"
#include "expression/function_registry.h"
#include "expression/typed_kernel.h"

// For sql/planner/surrogate_checks.cpp. The surrogate U+D800 + i, in WTF-8, has the substitute U+E000 + i, which is
// valid UTF-8 and likewise one UTF-16 unit without a case or a numeric value.
namespace lockstep {
namespace {

// Both take 3 bytes. The low 5 bits of the second byte and the whole third byte are the same.
struct Encoding {
  char first_byte;
  uint8_t second_byte_prefix;
};

constexpr Encoding kSurrogate{'\xED', 0xA0};
constexpr Encoding kSubstitute{'\xEE', 0x80};
constexpr size_t kEncodedSize = 3;
constexpr size_t kNotFound = std::string_view::npos;

size_t FindEncoded(std::string_view text, Encoding encoding, size_t start_index = 0) {
  size_t index = text.find(encoding.first_byte, start_index);
  while (index != kNotFound && (index + 1 == text.size() || (text[index + 1] & 0xE0) != encoding.second_byte_prefix))
    index = text.find(encoding.first_byte, index + 1);
  return index;
}

void Transcode(std::string& text, Encoding source, Encoding target) {
  for (size_t index = 0; (index = FindEncoded(text, source, index)) != kNotFound; index += kEncodedSize) {
    text[index] = target.first_byte;
    text[index + 1] = static_cast<char>(target.second_byte_prefix | (text[index + 1] & 0x1F));
  }
}

void SubstituteSurrogates(std::string& text) { Transcode(text, kSurrogate, kSubstitute); }
void RestoreSurrogates(std::string& text) { Transcode(text, kSubstitute, kSurrogate); }

// For a result that is restored: a substitute in `text` itself, or a JSON escape for one, would become a surrogate.
void SubstituteReversibly(std::string& text) {
  if (FindEncoded(text, kSubstitute) != kNotFound || text.find("\\ue") != kNotFound || text.find("\\uE") != kNotFound) {
    throw JobError(
        "a record has both half of a surrogate pair and a private-use character; with CONCAT(text, '') for the string, "
        "Flink takes that half for '?' too");
  }
  SubstituteSurrogates(text);
}

// Replaces surrogates and substitutes by '?'. As in Java's encoder, two halves that have become a pair remain.
void EraseSurrogates(std::string& text) {
  SubstituteSurrogates(text);
  const auto is_low_half = [&](size_t index) { return (text[index + 1] & 0x10) != 0; };
  for (size_t index = 0; (index = FindEncoded(text, kSubstitute, index)) != kNotFound;) {
    const size_t next_index = index + kEncodedSize;
    if (!is_low_half(index) && FindEncoded(text, kSubstitute, next_index) == next_index && is_low_half(next_index)) {
      index = next_index + kEncodedSize;
    } else {
      text.replace(index, kEncodedSize, "?\xFF\xFF");  // UTF-8 has no byte 0xFF.
    }
  }
  std::erase(text, '\xFF');
}

void VisitStrings(Value& value, const DataType& type, const auto& visit_string) {
  if (auto* elements = std::get_if<Row>(&value.data)) {
    for (size_t index = 0; index < elements->size(); ++index)
      VisitStrings((*elements)[index], type.fields[index % type.fields.size()].type, visit_string);
  } else if (type.kind == TypeKind::kString && !value.IsNull()) {
    visit_string(std::get<std::string>(value.data));
  }
}

void RequireStringOrNestedArgument(const FunctionCall& call) {
  call.RequireCount(1, 1);
  if (call.GetType(0).kind != TypeKind::kString && !call.GetType(0).IsNested()) call.RefuseArgumentTypes();
}

template <void (*kConvertString)(std::string&), bool kConversionCanFail = false>
ExpressionPtr ResolveConversion(FunctionCall& call) {
  RequireStringOrNestedArgument(call);
  return call.Bind(
      call.GetType(0),
      [type = call.GetType(0)](const Value& value) {
        Value result = value;
        VisitStrings(result, type, kConvertString);
        return result;
      },
      kConversionCanFail);
}

bool HasSurrogate(std::string_view text) { return FindEncoded(text, kSurrogate) != kNotFound; }

bool HasNestedSurrogate(Value value, const DataType& type) {
  bool has_surrogate = false;
  VisitStrings(value, type, [&](std::string_view text) { has_surrogate |= HasSurrogate(text); });
  return has_surrogate;
}

// Unpacks only the values whose packed form has the first two bytes of a surrogate, which may also be part of a number.
ColumnPtr FindNestedSurrogates(std::span<const ColumnPtr> arguments, const DataType& result_type) {
  const Column& values = *arguments[0];
  auto result = std::make_shared<Column>(result_type, values.size());
  PropagateNulls(values, *result);
  for (size_t row = 0; row < values.size(); ++row) {
    result->mutable_data<uint8_t>()[row] =
        HasSurrogate(values.data<StringRef>()[row].view()) && HasNestedSurrogate(values.GetValue(row), values.type());
  }
  return result;
}

ExpressionPtr ResolveSurrogateTest(FunctionCall& call) {
  RequireStringOrNestedArgument(call);
  if (call.GetType(0).kind == TypeKind::kString)
    return call.Bind(TypeKind::kBoolean, [](std::string_view text) { return HasSurrogate(text); });
  return BindWithColumnLoop(
      call, {TypeKind::kBoolean},
      [type = call.GetType(0)](Row elements) { return HasNestedSurrogate({std::move(elements)}, type); },
      FindNestedSurrogates);
}

}  // namespace

void RegisterSurrogateFunctions(FunctionRegistry& registry) {
  registry["$HAS_SURROGATE"] = ResolveSurrogateTest;
  registry["$SUBSTITUTE_SURROGATES"] = ResolveConversion<SubstituteSurrogates>;
  registry["$SUBSTITUTE_REVERSIBLY"] = ResolveConversion<SubstituteReversibly, kCanFail>;
  registry["$RESTORE_SURROGATES"] = ResolveConversion<RestoreSurrogates>;
  registry["$ERASE_SURROGATES"] = ResolveConversion<EraseSurrogates>;
}

}  // namespace lockstep
