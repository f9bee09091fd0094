#include <absl/strings/ascii.h>
#include <unicode/bytestream.h>
#include <unicode/casemap.h>
#include <unicode/uchar.h>

#include <algorithm>

#include "expression/function_registry.h"
#include "expression/utf8.h"

// Functions that build a new string.
namespace lockstep {
namespace {

using enum TypeFamily;

// Bounds the memory that one row can demand from REPEAT, LPAD and RPAD.
constexpr int64_t kMaxRepeatedSize = kMaxStringGrowth;

void RequireBoundedSize(int64_t size) {
  if (size > kMaxRepeatedSize) throw JobError("a string of size {} exceeds the limit of {}", size, kMaxRepeatedSize);
}

// CONCAT, or CONCAT_WS, whose first argument is a separator and which skips other NULL arguments.
class ConcatenationKernel final : public Kernel {
 public:
  explicit ConcatenationKernel(bool has_separator)
      : Kernel({TypeKind::kString}, false), has_separator_(has_separator) {}

  Value EvaluateRow(std::span<const Value> arguments) const override {
    std::string output;
    const auto get_part = [&](size_t index) { return LoadArgument<Part>(arguments[index]); };
    return Concatenate(arguments.size(), get_part, output) ? Value{std::move(output)} : Value{};
  }

  ColumnPtr EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const override {
    auto result = std::make_shared<Column>(result_type(), row_count);
    std::vector<decltype(ArgumentReader<Part>(arguments[0]).GetAccessor())> accessors;
    accessors.reserve(arguments.size());
    for (const ColumnPtr& argument : arguments) accessors.push_back(ArgumentReader<Part>(argument).GetAccessor());
    std::string output;
    for (size_t row = 0; row < row_count; ++row) {
      output.clear();
      const auto get_part = [&](size_t index) { return accessors[index](row); };
      Concatenate(arguments.size(), get_part, output) ? result->SetString(row, output) : result->SetNull(row);
    }
    return result;
  }

 private:
  using Part = std::optional<std::string_view>;

  // Returns false for a NULL result.
  template <typename GetPart>
  bool Concatenate(size_t count, GetPart get_part, std::string& output) const {
    const Part separator = has_separator_ ? get_part(0) : "";
    if (!separator) return false;
    bool needs_separator = false;
    for (size_t index = has_separator_ ? 1 : 0; index < count; ++index) {
      const Part part = get_part(index);
      if (!part && !has_separator_) return false;
      if (!part) continue;
      if (std::exchange(needs_separator, has_separator_)) output += *separator;
      output += *part;
    }
    return true;
  }

  bool has_separator_;
};

ExpressionPtr ResolveConcatenation(FunctionCall& call) {
  call.RequireVariadic(kString, 1);
  call.is_serialized = call.name != "||";
  return call.BindKernel(std::make_shared<ConcatenationKernel>(call.name == "CONCAT_WS"));
}

template <bool IsUpper>
ExpressionPtr ResolveCaseConversion(FunctionCall& call) {
  call.RequireArguments({kString});
  return call.Bind(TypeKind::kString, [](std::string_view text, std::string& output) {
    if (IsAscii(text)) {
      constexpr char kFirstLetter = IsUpper ? 'a' : 'A';
      output.assign(text);
      for (char& byte : std::span(output)) byte ^= static_cast<uint8_t>(byte - kFirstLetter) < 26 ? 0x20 : 0;
      return;
    }
    icu::StringByteSink<std::string> sink(&output);
    UErrorCode status = U_ZERO_ERROR;
    const icu::StringPiece source(text.data(), static_cast<int32_t>(text.size()));
    if constexpr (IsUpper) {
      icu::CaseMap::utf8ToUpper("", 0, source, sink, nullptr, status);
    } else {
      icu::CaseMap::utf8ToLower("", 0, source, sink, nullptr, status);
    }
    LOCKSTEP_CHECK(U_SUCCESS(status), "case mapping failed with {}", u_errorName(status));
  });
}

void CapitalizeWords(std::string_view text, std::string& output) {
  bool is_in_word = false;
  for (const char byte : text) {
    output += is_in_word ? absl::ascii_tolower(byte) : absl::ascii_toupper(byte);
    is_in_word = absl::ascii_isalnum(byte);
  }
}

void ReverseCodePoints(std::string_view text, std::string& output) {
  for (size_t size = 0; !text.empty(); text.remove_suffix(size)) {
    size = GetSuffix(text, 1).size();
    output += text.substr(text.size() - size);
  }
}

ExpressionPtr ResolveReverse(FunctionCall& call) {
  call.RequireArguments({kString});
  call.is_serialized = true;
  return call.Bind(TypeKind::kString, ReverseCodePoints);
}

void ReplaceAll(std::string_view text, std::string_view target, std::string_view replacement, std::string& output) {
  const size_t input_size = text.size() + replacement.size();
  if (target.empty()) {
    // Java inserts the replacement around every UTF-16 unit, also between those of a surrogate pair.
    for (output += replacement; !text.empty(); output += replacement) {
      const std::string_view code_point = ConsumeCodePoint(text);
      if (IsSupplementaryLeadByte(code_point.front()) && !replacement.empty()) FailOnHalfSurrogatePair(code_point);
      output += code_point;
      CheckStringGrowth(input_size, output.size());
    }
    return;
  }
  for (size_t index = 0; (index = text.find(target)) != std::string_view::npos;
       text.remove_prefix(index + target.size())) {
    output.append(text, 0, index).append(replacement);
    CheckStringGrowth(input_size, output.size());
  }
  output += text;
}

ExpressionPtr ResolveReplace(FunctionCall& call) {
  call.RequireArguments({kString, kString, kString});
  const Value* target = call.FindConstant(1);
  return call.Bind(TypeKind::kString, ReplaceAll, /*can_fail=*/target == nullptr || target->Get<std::string>().empty());
}

void Repeat(std::string_view text, int64_t count, std::string& output) {
  RequireBoundedSize(std::ssize(text) * count);
  for (; count > 0 && !text.empty(); --count) output += text;
}

template <bool IsLeft>
ExpressionPtr ResolvePad(HalfPairRule rule, FunctionCall& call) {
  call.RequireArguments({kString, kInt, kString});
  const auto pad = [rule](std::string_view text, int64_t length, std::string_view padding, std::string& output) {
    if (length < 0 || padding.empty()) return false;
    RequireBoundedSize(length);
    if (!IsLeft) AppendUtf16Range(text, 0, length, rule, output);
    const int64_t padding_length = CountUtf16Units(padding);
    for (int64_t missing_count = length - CountUtf16Units(text); missing_count > 0; missing_count -= padding_length) {
      AppendUtf16Range(padding, 0, missing_count, rule, output);
    }
    if (IsLeft) AppendUtf16Range(text, 0, length, rule, output);
    ApplyHalfPairRule(rule, output);
    return true;
  };
  return call.Bind(TypeKind::kString, pad, kCanFail);
}

// Flink drops the rest of the text unless at least two units of it remain, or if `length` is not positive.
ExpressionPtr ResolveOverlay(HalfPairRule rule, FunctionCall& call) {
  call.RequireArguments({kString, kString, kInteger, kInt}, 1);
  const auto overlay = [rule](std::string_view text, std::string_view part, int64_t start, int64_t length,
                              std::string& output) {
    const int64_t text_length = CountUtf16Units(text);
    if (start <= 0 || start > text_length) return void(output += text);
    AppendUtf16Range(text, 0, start - 1, rule, output);
    output += part;
    if (length > 0 && start + length <= text_length)
      AppendUtf16Range(text, start - 1 + length, text_length, rule, output);
    ApplyHalfPairRule(rule, output);
  };
  if (call.size() == 4) return call.Bind(TypeKind::kString, overlay, kCanFail);
  return call.Bind(
      TypeKind::kString,
      [overlay](std::string_view text, std::string_view part, int64_t start, std::string& output) {
        overlay(text, part, start, CountUtf16Units(part), output);
      },
      kCanFail);
}

void AppendLatin1Character(int64_t code, std::string& output) {
  if (code >= 0) AppendCodePoint(static_cast<uint8_t>(code), output);
}

// A character of `from` without a counterpart in `to` is removed.
bool Translate(std::string_view text, std::optional<std::string_view> from, std::optional<std::string_view> to,
               std::string& output) {
  while (!text.empty()) {
    const std::string_view code_point = ConsumeCodePoint(text);
    const size_t offset = from.value_or("").find(code_point);
    if (offset == std::string_view::npos) {
      output += code_point;
      continue;
    }
    const std::string_view targets = to.value_or("");
    output += GetPrefix(targets.substr(GetPrefix(targets, CountCodePoints(from->substr(0, offset))).size()), 1);
  }
  return true;
}

// Java tests UTF-16 units, so no supplementary character is a letter or a digit.
template <UBool (*IsInClass)(UChar32)>
bool ConsistsOfClass(std::optional<std::string_view> text) {
  if (!text || text->empty()) return false;
  while (!text->empty()) {
    const int32_t code_point = DecodeCodePoint(ConsumeCodePoint(*text));
    if (!U_IS_BMP(code_point) || !IsInClass(code_point)) return false;
  }
  return true;
}

// Returns `result` unless one of its '?' may stand for an unpaired surrogate, which `source` has in WTF-8.
std::string_view RequireNoSurrogate(std::string_view result, std::string_view source) {
  const auto is_surrogate = [](char first, char second) {
    return first == '\xED' && static_cast<uint8_t>(second) >= 0xA0;
  };
  if (result.find('?') != std::string_view::npos && std::ranges::adjacent_find(source, is_surrogate) != source.end()) {
    FailOnHalfSurrogatePair(result);
  }
  return result;
}

}  // namespace

void RegisterStringFunctions(FunctionRegistry& registry) {
  registry["||"] = registry["CONCAT"] = registry["CONCAT_WS"] = ResolveConcatenation;
  registry["UPPER"] = ResolveCaseConversion<true>;
  registry["LOWER"] = ResolveCaseConversion<false>;
  registry["INITCAP"] = CreateResolver({kString}, TypeKind::kString, CapitalizeWords);
  registry["REVERSE"] = ResolveReverse;
  registry["REPLACE"] = ResolveReplace;
  registry["REPEAT"] = CreateResolver({kString, kInt}, TypeKind::kString, Repeat, kCanFail);
  RegisterVariants(registry, "LPAD", ResolvePad<true>);
  RegisterVariants(registry, "RPAD", ResolvePad<false>);
  RegisterVariants(registry, "OVERLAY", ResolveOverlay);
  registry["$REQUIRE_NO_SURROGATE"] =
      CreateResolver({kString, kString}, TypeKind::kString, RequireNoSurrogate, kCanFail);
  registry["IS_ALPHA"] = CreateResolver({kString}, TypeKind::kBoolean, ConsistsOfClass<u_isalpha>);
  registry["IS_DIGIT"] = CreateResolver({kString}, TypeKind::kBoolean, ConsistsOfClass<u_isdigit>);
  registry["CHR"] = CreateResolver({kInteger}, TypeKind::kString, AppendLatin1Character);
  registry["TRANSLATE"] = CreateResolver({kString, kString, kString}, TypeKind::kString, Translate);
}

}  // namespace lockstep
