#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/lexer.h"
#include "sql/parser/syntax.h"

namespace lockstep {

// An option of a table or a hint, or a setting.
struct ParsedOption {
  std::string key;
  std::string value;
  SqlLocation location;
};

// What the statements so far have declared, and no later stage needs.
struct ParsedNames {
  static constexpr char kDefaultDatabase[] = "default_database";

  std::set<std::string> databases = {kDefaultDatabase};
  std::string current_database = kDefaultDatabase;
  std::set<std::string> functions;  // In upper case.
};

// The position of a recursive-descent parser in the tokens of `sql`, which must outlive it. A pattern is a sequence of
// upper-case keywords and symbols separated by spaces, such as "GROUP BY". Methods throw PlanError on a mismatch.
class TokenCursor {
 public:
  // Counts one level of nesting for as long as it lives, and so bounds the parser's recursion.
  class NestingGuard {
   public:
    explicit NestingGuard(TokenCursor& cursor);
    NestingGuard(const NestingGuard&) = delete;
    NestingGuard& operator=(const NestingGuard&) = delete;
    ~NestingGuard() { --cursor_.nesting_depth_; }

   private:
    TokenCursor& cursor_;
  };

  explicit TokenCursor(std::string_view sql) : tokens_(SplitIntoTokens(sql)) {}

  const Token& Peek(size_t offset = 0) const;
  const Token& TakeToken();
  SqlLocation location() const { return Peek().location; }
  size_t token_index() const { return index_; }

  // Returns a digest of the tokens that were taken from `first_index` on. Spaces and comments do not affect it.
  std::string HashTokens(size_t first_index) const;

  bool IsAt(std::string_view pattern, size_t offset = 0) const { return CountMatchedTokens(pattern, offset) > 0; }
  bool Accept(std::string_view pattern);
  void Expect(std::string_view pattern);

  // Whether the token is a quoted name, or a word that the grammar does not reserve.
  bool IsAtName(size_t offset = 0) const;
  SyntaxName ExpectName(std::string_view description);
  std::string ExpectString(std::string_view description);
  int ExpectInteger(std::string_view description, int min_value, int max_value);

  // Refuses the job with `reason` if the next tokens match `pattern`.
  void RefuseAt(std::string_view pattern, std::string_view reason) const;
  [[noreturn]] void ThrowExpected(std::string_view description) const;

  // The parser records each option and setting here, also one that a later one replaces.
  std::vector<ParsedOption>& parsed_options() { return parsed_options_; }
  ParsedNames& parsed_names() { return parsed_names_; }

  // Parses one or more elements separated by commas.
  template <typename Parse>
  auto ParseList(const Parse& parse_element) {
    std::vector<decltype(parse_element(*this))> elements;
    do {
      elements.push_back(parse_element(*this));
    } while (Accept(","));
    return elements;
  }

  template <typename Parse>
  auto ParseParenthesizedList(const Parse& parse_element) {
    Expect("(");
    auto elements = ParseList(parse_element);
    if (!Accept(")")) ThrowExpected("',' or ')'");
    return elements;
  }

 private:
  size_t CountMatchedTokens(std::string_view pattern, size_t offset) const;

  std::vector<Token> tokens_;
  std::vector<ParsedOption> parsed_options_;
  ParsedNames parsed_names_;
  size_t index_ = 0;
  int nesting_depth_ = 0;
};

}  // namespace lockstep
