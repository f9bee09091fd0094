#include <absl/strings/ascii.h>

#include "sql/parser/parser.h"

// Function calls, including those whose arguments are separated by keywords.
namespace lockstep {
namespace {

SyntaxExpressionPtr MakeKeywordLiteral(SqlLocation location, std::string keyword) {
  return MakeSyntaxLiteral(location, {std::move(keyword)}, {TypeKind::kString});
}

SyntaxExpressionPtr ParseTimeUnit(TokenCursor& cursor) {
  if (cursor.Peek().kind != TokenKind::kWord) cursor.ThrowExpected("a time unit");
  const Token& unit = cursor.TakeToken();
  constexpr std::string_view kOdbcPrefix = "SQL_TSI_";
  return MakeKeywordLiteral(unit.location,
                            unit.text.substr(unit.text.starts_with(kOdbcPrefix) ? kOdbcPrefix.size() : 0));
}

SyntaxExpressions ParseTrimArguments(TokenCursor& cursor) {
  const SqlLocation location = cursor.location();
  const bool has_side = cursor.IsAt("BOTH") || cursor.IsAt("LEADING") || cursor.IsAt("TRAILING");
  const SyntaxExpressionPtr side = MakeKeywordLiteral(location, has_side ? cursor.TakeToken().text : "BOTH");
  const SyntaxExpressionPtr space = MakeKeywordLiteral(location, " ");
  const SyntaxExpressionPtr first = cursor.IsAt("FROM") ? space : ParseExpression(cursor);
  if (cursor.Accept("FROM")) return {side, first, ParseExpression(cursor)};
  return {side, space, first};
}

SyntaxExpressions ParseJsonValueArguments(TokenCursor& cursor) {
  const SqlLocation location = cursor.location();
  SyntaxExpressions arguments = cursor.ParseList(ParseExpression);
  if (arguments.size() != 2) throw PlanError(location, "JSON_VALUE takes a text and a path");
  if (cursor.IsAt(")")) return arguments;
  const DeclaredType type = cursor.Accept("RETURNING") ? ParseType(cursor) : DeclaredType{{TypeKind::kString}};
  const SyntaxExpressionPtr null_value = MakeSyntaxLiteral(location, {}, type.type);
  for (int i = 0; i < 2; ++i) arguments.insert(arguments.end(), {MakeKeywordLiteral(location, "NULL"), null_value});
  while (cursor.IsAt("NULL") || cursor.IsAt("ERROR") || cursor.IsAt("DEFAULT")) {
    const Token& behavior = cursor.TakeToken();
    const SyntaxExpressionPtr default_value = behavior.text != "DEFAULT"
                                                  ? null_value
                                                  : MakeSyntaxExpression({.kind = SyntaxExpression::Kind::kCast,
                                                                          .location = behavior.location,
                                                                          .function_name = "CAST",
                                                                          .arguments = {ParseExpression(cursor)},
                                                                          .cast_type = type});
    const bool is_on_empty = cursor.Accept("ON EMPTY");
    if (!is_on_empty) cursor.Expect("ON ERROR");
    arguments[is_on_empty ? 2 : 4] = MakeKeywordLiteral(behavior.location, behavior.text);
    arguments[is_on_empty ? 3 : 5] = default_value;
  }
  return arguments;
}

// Parses the text between the parentheses.
void ParseArguments(TokenCursor& cursor, SyntaxExpression& call) {
  const std::string& name = call.function_name;
  SyntaxExpressions& arguments = call.arguments;
  if (name == "CAST" || name == "TRY_CAST") {
    call.kind = SyntaxExpression::Kind::kCast;
    arguments = {ParseExpression(cursor)};
    cursor.Expect("AS");
    call.cast_type = ParseType(cursor);
  } else if (name == "EXTRACT" || name == "TIMESTAMPADD" || name == "TIMESTAMPDIFF") {
    const SyntaxExpressionPtr unit = ParseTimeUnit(cursor);
    cursor.Expect(name == "EXTRACT" ? "FROM" : ",");
    arguments = cursor.ParseList(ParseExpression);
    arguments.insert(arguments.begin(), unit);
  } else if (name == "POSITION") {
    arguments = {ParseArithmetic(cursor)};
    cursor.Expect("IN");
    arguments.push_back(ParseExpression(cursor));
    if (cursor.Accept("FROM")) arguments.push_back(ParseExpression(cursor));
  } else if (name == "TRIM") {
    arguments = ParseTrimArguments(cursor);
  } else if (name == "JSON_VALUE") {
    arguments = ParseJsonValueArguments(cursor);
  } else if (!cursor.IsAt(")")) {
    call.is_distinct = !cursor.Accept("ALL") && cursor.Accept("DISTINCT");
    arguments = cursor.ParseList(ParseExpression);
    if (name == "SUBSTRING" || name == "OVERLAY") {
      for (const std::string_view keyword : {"PLACING", "FROM", "FOR"}) {
        if (cursor.Accept(keyword)) arguments.push_back(ParseExpression(cursor));
      }
    }
    if ((name == "FLOOR" || name == "CEIL" || name == "CEILING") && cursor.Accept("TO")) {
      arguments.push_back(ParseTimeUnit(cursor));
    }
  }
}

SyntaxSortKey ParseSortKey(TokenCursor& cursor) {
  SyntaxSortKey key{.expression = ParseExpression(cursor)};
  key.is_descending = !cursor.Accept("ASC") && cursor.Accept("DESC");
  key.has_nulls_first = cursor.Accept("NULLS FIRST") || (!cursor.Accept("NULLS LAST") && !key.is_descending);
  return key;
}

OverClause ParseOverClause(TokenCursor& cursor) {
  OverClause over;
  cursor.Expect("(");
  if (cursor.Accept("PARTITION BY")) over.partition_keys = cursor.ParseList(ParseExpression);
  if (cursor.Accept("ORDER BY")) over.sort_keys = cursor.ParseList(ParseSortKey);
  cursor.Expect(")");
  return over;
}

}  // namespace

SyntaxExpressionPtr ParseFunctionCall(TokenCursor& cursor) {
  const Token& name = cursor.TakeToken();
  SyntaxExpression call{.kind = SyntaxExpression::Kind::kCall,
                        .location = name.location,
                        .function_name = absl::AsciiStrToUpper(name.text)};
  cursor.Expect("(");
  ParseArguments(cursor, call);
  cursor.Expect(")");
  cursor.RefuseAt("WITHIN GROUP", "aggregates take their rows in the canonical order");
  if (cursor.Accept("FILTER ( WHERE")) {
    call.filter = ParseExpression(cursor);
    cursor.Expect(")");
  }
  if (cursor.Accept("OVER")) {
    if (call.function_name != "ROW_NUMBER") {
      throw PlanError(call.location, "{} with OVER is not supported; the only OVER function is ROW_NUMBER",
                      call.function_name);
    }
    call.over = ParseOverClause(cursor);
  }
  return MakeSyntaxExpression(std::move(call));
}

}  // namespace lockstep
