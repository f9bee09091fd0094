#include "sql/parser/lexer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "sql/plan_limits.h"

namespace lockstep {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Beside Unicode's identifier characters, Flink takes some whole blocks for letters.
bool IsWordCharacter(UChar32 code_point) {
  if (u_isUWhiteSpace(code_point) != 0 || u_hasBinaryProperty(code_point, UCHAR_DEFAULT_IGNORABLE_CODE_POINT) != 0)
    return false;
  const auto is_between = [&](UChar32 first, UChar32 last) { return code_point >= first && code_point <= last; };
  return code_point == '$' || u_hasBinaryProperty(code_point, UCHAR_XID_CONTINUE) != 0 || is_between(0x100, 0x1fff) ||
         is_between(0x3040, 0x318f) || is_between(0x3300, 0x337f);
}

// Decodes the \XXXX escapes of a U&'...' literal, which are UTF-16 code units.
std::string DecodeUnicodeEscapes(std::string_view text, SqlLocation location) {
  const auto take_code_unit = [&] {
    UChar32 unit = -1;
    if (text.size() < 5 || text[0] != '\\' || std::from_chars(&text[1], &text[1] + 4, unit, 16).ptr != &text[1] + 4) {
      throw PlanError(location, "a Unicode escape must be a backslash and 4 hexadecimal digits");
    }
    text.remove_prefix(5);
    return unit;
  };
  std::string result;
  while (!text.empty()) {
    if (text[0] != '\\' || text.starts_with("\\\\")) {
      result += text[0];
      text.remove_prefix(text[0] == '\\' ? 2 : 1);
      continue;
    }
    UChar32 code_point = take_code_unit();
    if (U_IS_LEAD(code_point)) {
      const UChar32 trail = take_code_unit();
      if (U_IS_TRAIL(trail)) code_point = 0x10000 + ((code_point & 0x3ff) << 10) + (trail & 0x3ff);
    }
    if (code_point < 0 || U_IS_SURROGATE(code_point)) throw PlanError(location, "a Unicode escape is not a character");
    std::array<char, U8_MAX_LENGTH> bytes{};
    size_t size = 0;
    U8_APPEND_UNSAFE(bytes, size, code_point);
    result.append(bytes.data(), size);
  }
  return result;
}

class Lexer {
 public:
  explicit Lexer(std::string_view sql) : rest_(sql) {
    if (rest_.starts_with(kByteOrderMark)) rest_.remove_prefix(kByteOrderMark.size());
  }

  Token ReadToken() {
    SkipSpaceAndComments();
    Token token{.source = rest_, .location = location_};
    if (!rest_.empty()) ReadKindAndText(token);
    token.source.remove_suffix(rest_.size());
    if (token.kind == TokenKind::kNumber || token.kind == TokenKind::kSymbol) token.text = token.source;
    if (token.kind == TokenKind::kWord) token.text = absl::AsciiStrToUpper(std::string(token.source));
    return token;
  }

 private:
  char Peek(size_t offset = 0) const { return offset < rest_.size() ? rest_[offset] : '\0'; }

  // Returns 0 at the end, and a negative number for invalid UTF-8.
  UChar32 PeekCodePoint() const {
    size_t size = 0;
    UChar32 code_point = 0;
    if (rest_.empty()) return code_point;
    U8_NEXT(rest_, size, rest_.size(), code_point);  // NOLINT(bugprone-inc-dec-in-conditions): inside ICU's macro.
    return code_point;
  }

  // Consumes one code point.
  void Advance() {
    const UChar32 code_point = PeekCodePoint();
    if (code_point <= 0) throw PlanError(location_, "the SQL text is not valid UTF-8 text; save the file as UTF-8");
    location_ =
        code_point == '\n' ? SqlLocation{location_.line + 1, 1} : SqlLocation{location_.line, location_.column + 1};
    rest_.remove_prefix(U8_LENGTH(code_point));
  }

  bool Accept(std::string_view prefix) {
    if (!rest_.starts_with(prefix)) return false;
    for (const size_t end_size = rest_.size() - prefix.size(); rest_.size() > end_size;) Advance();
    return true;
  }

  void SkipSpaceAndComments() {
    while (!rest_.empty()) {
      const SqlLocation start = location_;
      if (u_isUWhiteSpace(PeekCodePoint()) != 0) {
        Advance();
      } else if (Accept("--") || Accept("//")) {
        while (!rest_.empty() && Peek() != '\n' && Peek() != '\r') Advance();
      } else if (Peek(2) != '+' && Accept("/*")) {
        for (; !Accept("*/"); Advance()) {
          if (rest_.empty()) throw PlanError(start, "the comment has no closing */");
        }
      } else {
        return;
      }
    }
  }

  void ReadKindAndText(Token& token) {
    if (Peek() == '`') {
      token.kind = TokenKind::kQuotedName;
      token.text = ReadQuotedText();
      if (token.text.empty()) throw PlanError(token.location, "a name cannot be empty");
    } else if (Peek() == '\'') {
      token.kind = TokenKind::kString;
      token.text = ReadQuotedText();
    } else if (Peek(2) == '\'' && (Accept("U&") || Accept("u&"))) {
      token.kind = TokenKind::kString;
      token.text = DecodeUnicodeEscapes(ReadQuotedText(), token.location);
    } else if (Peek(1) == '\'' && (Accept("X") || Accept("x"))) {
      token.kind = TokenKind::kBinaryString;
      token.text = ReadHexadecimalBytes();
    } else if (absl::ascii_isdigit(Peek()) || (Peek() == '.' && absl::ascii_isdigit(Peek(1)))) {
      token.kind = TokenKind::kNumber;
      SkipNumber();
    } else if (IsWordCharacter(PeekCodePoint())) {
      token.kind = TokenKind::kWord;
      while (IsWordCharacter(PeekCodePoint())) Advance();
    } else {
      token.kind = TokenKind::kSymbol;
      SkipSymbol();
    }
  }

  std::string ReadQuotedText() {
    const SqlLocation start = location_;
    const std::string_view quote = rest_.substr(0, 1);
    Advance();
    std::string text;
    while (true) {
      const std::string_view before = rest_;
      while (!rest_.empty() && !rest_.starts_with(quote)) Advance();
      text += before.substr(0, before.size() - rest_.size());
      if (!Accept(quote)) throw PlanError(start, "the quoted text has no closing {}", quote);
      if (!Accept(quote)) return text;
      text += quote;
    }
  }

  std::string ReadHexadecimalBytes() {
    const SqlLocation start = location_;
    const std::string digits = ReadQuotedText();
    if (digits.size() % 2 != 0 || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
      throw PlanError(start, "a binary literal must have an even number of hexadecimal digits");
    }
    return absl::HexStringToBytes(digits);
  }

  void SkipDigits() {
    while (absl::ascii_isdigit(Peek())) Advance();
  }

  void SkipNumber() {
    SkipDigits();
    if (Accept(".")) SkipDigits();
    const bool has_exponent_sign = Peek(1) == '+' || Peek(1) == '-';
    if (absl::ascii_toupper(Peek()) == 'E' && absl::ascii_isdigit(Peek(has_exponent_sign ? 2 : 1))) {
      Advance();
      Advance();
      SkipDigits();
    }
  }

  void SkipSymbol() {
    if (Peek() == '"') {
      throw PlanError(location_, "Flink SQL has no double quotes; write 'text' for a string and `name` for a name");
    }
    if (const UChar32 code_point = PeekCodePoint(); code_point > 0x7f) {
      throw PlanError(location_,
                      "the character U+{:04X} is invisible or no letter, so it is valid only in a string or in a name "
                      "in backquotes; remove it, or replace it by its ASCII form",
                      code_point);
    }
    if (Accept("/*+")) {
      is_in_hint_ = true;
    } else if (is_in_hint_ && Accept("*/")) {
      is_in_hint_ = false;
    } else if (!Accept("<=") && !Accept(">=") && !Accept("<>") && !Accept("!=") && !Accept("||") && !Accept("=>")) {
      Advance();
    }
  }

  std::string_view rest_;
  SqlLocation location_{1, 1};
  bool is_in_hint_ = false;
};

}  // namespace

std::vector<Token> SplitIntoTokens(std::string_view sql) {
  if (sql.size() > kMaxSqlSize) throw PlanError({1, 1}, "the SQL text exceeds the limit of {} bytes", kMaxSqlSize);
  Lexer lexer(sql);
  std::vector<Token> tokens;
  do {
    tokens.push_back(lexer.ReadToken());
  } while (tokens.back().kind != TokenKind::kEnd);
  return tokens;
}

}  // namespace lockstep
