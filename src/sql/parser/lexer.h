#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/error.h"

namespace lockstep {

enum class TokenKind { kWord, kQuotedName, kString, kBinaryString, kNumber, kSymbol, kEnd };

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string_view source;  // As written. It points into the SQL text.
  // kWord: in upper case. Quoted names and strings: without quotes and escapes. Otherwise as written.
  std::string text;
  SqlLocation location;  // Columns count code points.
};

// Splits UTF-8 `sql` into tokens, the last of which is kEnd. A hint is the tokens between the symbols /*+ and */.
// Throws PlanError.
std::vector<Token> SplitIntoTokens(std::string_view sql);

}  // namespace lockstep
