#include "sql/parser/token_cursor.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "plan/fingerprint.h"
#include "sql/plan_limits.h"
#include "sql/secrets.h"

namespace lockstep {
namespace {

// Flink reserves many more words. Only those that would make this grammar ambiguous need backquotes here.
bool IsReserved(const Token& token) {
  static const std::set<std::string_view> kWords = {"ALL",
                                                    "AND",
                                                    "AS",
                                                    "BETWEEN",
                                                    "BY",
                                                    "CASE",
                                                    "CREATE",
                                                    "CROSS",
                                                    "DISTINCT",
                                                    "ELSE",
                                                    "END",
                                                    "EXCEPT",
                                                    "FALSE",
                                                    "FETCH",
                                                    "FOR",
                                                    "FROM",
                                                    "FULL",
                                                    "GROUP",
                                                    "HAVING",
                                                    "IN",
                                                    "INNER",
                                                    "INSERT",
                                                    "IS",
                                                    "JOIN",
                                                    "LATERAL",
                                                    "LEFT",
                                                    "LIKE",
                                                    "LIMIT",
                                                    "INTERSECT",
                                                    "NOT",
                                                    "NATURAL",
                                                    "NULL",
                                                    "ON",
                                                    "OR",
                                                    "ORDER",
                                                    "OUTER",
                                                    "MATCH_RECOGNIZE",
                                                    "QUALIFY",
                                                    "PARTITION",
                                                    "RIGHT",
                                                    "SELECT",
                                                    "TABLE",
                                                    "THEN",
                                                    "TRUE",
                                                    "UNION",
                                                    "USING",
                                                    "WHEN",
                                                    "WHERE",
                                                    "WINDOW",
                                                    "WITH"};
  return token.kind == TokenKind::kWord && kWords.contains(token.text);
}

}  // namespace

TokenCursor::NestingGuard::NestingGuard(TokenCursor& cursor) : cursor_(cursor) {
  if (cursor_.nesting_depth_ == kMaxNestingDepth) {
    throw PlanError(cursor_.location(), "the nesting exceeds the limit of {} levels", kMaxNestingDepth);
  }
  ++cursor_.nesting_depth_;
}

const Token& TokenCursor::Peek(size_t offset) const { return tokens_[std::min(index_ + offset, tokens_.size() - 1)]; }

std::string TokenCursor::HashTokens(size_t first_index) const {
  FingerprintBuilder digest("tokens");
  for (size_t index = first_index; index < index_; ++index) {
    const Token& token = tokens_[index];
    if (token.kind == TokenKind::kWord && token.text == "COMMENT" && tokens_[index + 1].kind == TokenKind::kString) {
      ++index;
    } else {
      digest.Add(token.source);
    }
  }
  return digest.Finish();
}

const Token& TokenCursor::TakeToken() {
  const Token& token = Peek();
  ++index_;
  return token;
}

size_t TokenCursor::CountMatchedTokens(std::string_view pattern, size_t offset) const {
  for (size_t count = 1;; ++count) {
    const Token& token = Peek(offset + count - 1);
    if (token.kind != TokenKind::kWord && token.kind != TokenKind::kSymbol) return 0;
    if (!pattern.starts_with(token.text)) return 0;
    if (pattern.size() == token.text.size()) return count;
    if (pattern[token.text.size()] != ' ') return 0;
    pattern.remove_prefix(token.text.size() + 1);
  }
}

bool TokenCursor::Accept(std::string_view pattern) {
  const size_t count = CountMatchedTokens(pattern, 0);
  index_ += count;
  return count > 0;
}

void TokenCursor::Expect(std::string_view pattern) {
  if (!Accept(pattern)) ThrowExpected(fmt::format("'{}'", pattern));
}

bool TokenCursor::IsAtName(size_t offset) const {
  const Token& token = Peek(offset);
  return token.kind == TokenKind::kQuotedName || (token.kind == TokenKind::kWord && !IsReserved(token));
}

SyntaxName TokenCursor::ExpectName(std::string_view description) {
  if (IsReserved(Peek())) {
    throw PlanError(location(), "expected {}, but found the keyword {}; as a name it is written `{}`", description,
                    Peek().text, Peek().source);
  }
  if (!IsAtName()) ThrowExpected(description);
  const Token& token = TakeToken();
  return {token.kind == TokenKind::kWord ? std::string(token.source) : token.text, token.location};
}

std::string TokenCursor::ExpectString(std::string_view description) {
  if (Peek().kind != TokenKind::kString) ThrowExpected(fmt::format("{} in single quotes", description));
  return TakeToken().text;
}

int TokenCursor::ExpectInteger(std::string_view description, int min_value, int max_value) {
  int value = 0;
  if (Peek().kind != TokenKind::kNumber || !absl::SimpleAtoi(Peek().text, &value) || value < min_value ||
      value > max_value) {
    ThrowExpected(fmt::format("{} from {} to {}", description, min_value, max_value));
  }
  TakeToken();
  return value;
}

void TokenCursor::RefuseAt(std::string_view pattern, std::string_view reason) const {
  if (IsAt(pattern)) throw PlanError(location(), "{} is not supported: {}", pattern, reason);
}

// The message quotes neither a string literal nor a token shortly after the key of a secret.
void TokenCursor::ThrowExpected(std::string_view description) const {
  const Token& token = Peek();
  constexpr size_t kSecretDistance = 8;
  const auto end = tokens_.begin() + (&token - tokens_.data());
  const auto is_secret_key = [](const Token& other) {
    return other.kind == TokenKind::kString && IsSecretKey(other.text);
  };
  if (std::any_of(end - std::min<size_t>(end - tokens_.begin(), kSecretDistance), end, is_secret_key)) {
    throw PlanError(token.location, "expected {}", description);
  }
  const std::string found = token.kind == TokenKind::kEnd      ? "the end of the text"
                            : token.kind == TokenKind::kString ? "a string"
                                                               : fmt::format("'{:.64}'", token.source);
  throw PlanError(token.location, "expected {}, but found {}", description, found);
}

}  // namespace lockstep
