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

// Sets `type` to the type after RETURNING.
SyntaxExpressions ParseJsonValueArguments(TokenCursor& cursor, DeclaredType& type) {
  const SqlLocation location = cursor.location();
  SyntaxExpressions arguments = cursor.ParseList(ParseExpression);
  if (arguments.size() != 2) throw PlanError(location, "JSON_VALUE takes a text and a path");
  if (cursor.IsAt(")")) return arguments;
  type = cursor.Accept("RETURNING") ? ParseType(cursor) : DeclaredType{{TypeKind::kString}};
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

// Returns the text, the path, the wrapper, and the results ON EMPTY and ON ERROR: 'NULL', 'ERROR', '[]' or '{}'.
SyntaxExpressions ParseJsonQueryArguments(TokenCursor& cursor) {
  const SqlLocation location = cursor.location();
  SyntaxExpressions arguments = cursor.ParseList(ParseExpression);
  if (arguments.size() != 2) throw PlanError(location, "JSON_QUERY takes a text and a path");
  cursor.RefuseAt("RETURNING", "JSON_QUERY returns STRING");
  std::string wrapper = "WITHOUT";
  if (const bool has_wrapper = cursor.Accept("WITH"); has_wrapper || cursor.Accept("WITHOUT")) {
    if (has_wrapper)
      wrapper = !cursor.Accept("UNCONDITIONAL") && cursor.Accept("CONDITIONAL") ? "CONDITIONAL" : "UNCONDITIONAL";
    cursor.Accept("ARRAY");
    cursor.Expect("WRAPPER");
  }
  std::string on_empty = "NULL";
  std::string on_error = "NULL";
  while (cursor.IsAt("NULL") || cursor.IsAt("ERROR") || cursor.IsAt("EMPTY ARRAY") || cursor.IsAt("EMPTY OBJECT")) {
    const std::string result = cursor.Accept("EMPTY ARRAY")    ? "[]"
                               : cursor.Accept("EMPTY OBJECT") ? "{}"
                                                               : cursor.TakeToken().text;
    const bool is_on_empty = cursor.Accept("ON EMPTY");
    if (!is_on_empty) cursor.Expect("ON ERROR");
    (is_on_empty ? on_empty : on_error) = result;
  }
  for (const std::string& keyword : {wrapper, on_empty, on_error})
    arguments.push_back(MakeKeywordLiteral(location, keyword));
  return arguments;
}

// Returns the behavior for NULL, which is 'NULL' or 'ABSENT', and then the elements or the keys and values.
SyntaxExpressions ParseJsonConstructorArguments(TokenCursor& cursor, bool is_object) {
  const SqlLocation location = cursor.location();
  const auto is_at_null_clause = [&] { return cursor.IsAt("NULL ON NULL") || cursor.IsAt("ABSENT ON NULL"); };
  SyntaxExpressions arguments = {MakeKeywordLiteral(location, is_object ? "NULL" : "ABSENT")};
  for (bool has_more = !cursor.IsAt(")") && !is_at_null_clause(); has_more; has_more = cursor.Accept(",")) {
    if (is_object) {
      cursor.Accept("KEY");
      arguments.push_back(ParseExpression(cursor));
      if (!cursor.Accept(":") && !cursor.Accept(",")) cursor.Expect("VALUE");
    }
    arguments.push_back(ParseExpression(cursor));
  }
  if (is_at_null_clause()) {
    arguments[0] = MakeKeywordLiteral(location, cursor.TakeToken().text);
    cursor.Expect("ON NULL");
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
    arguments = ParseJsonValueArguments(cursor, call.cast_type);
  } else if (name == "JSON_QUERY") {
    arguments = ParseJsonQueryArguments(cursor);
  } else if (name == "JSON_OBJECT" || name == "JSON_ARRAY") {
    arguments = ParseJsonConstructorArguments(cursor, name == "JSON_OBJECT");
  } else if (name == "JSON_OBJECTAGG" || name == "JSON_ARRAYAGG") {
    throw PlanError(call.location,
                    "the aggregate function {} is not supported; apply LISTAGG to JSON_OBJECT or JSON_STRING", name);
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

FrameClause ParseFrame(TokenCursor& cursor) {
  const SqlLocation location = cursor.location();
  FrameClause frame{.is_rows = cursor.TakeToken().text == "ROWS"};
  const bool has_upper_bound = cursor.Accept("BETWEEN");
  if (!cursor.Accept("UNBOUNDED") && !cursor.IsAt("CURRENT ROW")) frame.preceding = ParseArithmetic(cursor);
  if (!cursor.Accept("PRECEDING") || (has_upper_bound && !cursor.Accept("AND CURRENT ROW"))) {
    throw PlanError(location, "as in Flink, a frame over a stream must be BETWEEN ... PRECEDING AND CURRENT ROW");
  }
  cursor.RefuseAt("EXCLUDE", "a frame over a stream has every row between its bounds");
  return frame;
}

// Flink accepts IGNORE NULLS for LAG too, but does not apply it.
void ParseNullTreatment(TokenCursor& cursor, SyntaxExpression& call) {
  if (call.function_name == "ARRAY_AGG") {
    call.ignores_nulls |= !cursor.Accept("RESPECT NULLS") && cursor.Accept("IGNORE NULLS");
  } else if (call.function_name == "LAG") {
    cursor.Accept("RESPECT NULLS");
    cursor.RefuseAt("IGNORE NULLS", "Flink's LAG returns a NULL in spite of it");
  } else {
    for (const std::string_view clause : {"IGNORE NULLS", "RESPECT NULLS"})
      cursor.RefuseAt(clause, "aggregates ignore NULL");
  }
}

}  // namespace

OverClause ParseWindowDefinition(TokenCursor& cursor) {
  OverClause over;
  cursor.Expect("(");
  if (cursor.Accept("PARTITION BY")) over.partition_keys = cursor.ParseList(ParseExpression);
  if (cursor.Accept("ORDER BY")) over.sort_keys = cursor.ParseList(ParseSortKey);
  if (cursor.IsAt("ROWS") || cursor.IsAt("RANGE")) over.frame = ParseFrame(cursor);
  if (cursor.IsAtName() && over.partition_keys.empty() && over.sort_keys.empty()) {
    throw PlanError(cursor.location(),
                    "a window that extends another is not supported, because Flink loses the bounds of its frame; "
                    "write its whole definition");
  }
  cursor.Expect(")");
  return over;
}

SyntaxExpressionPtr ParseFunctionCall(TokenCursor& cursor) {
  const Token& name = cursor.TakeToken();
  SyntaxExpression call{.kind = SyntaxExpression::Kind::kCall,
                        .location = name.location,
                        .function_name = absl::AsciiStrToUpper(name.text)};
  if (cursor.parsed_names().functions.contains(call.function_name)) {
    throw PlanError(name.location,
                    "{} is a user-defined function, which needs a JVM; docs/functions.md lists the built-in ones",
                    name.source);
  }
  cursor.Expect("(");
  ParseArguments(cursor, call);
  ParseNullTreatment(cursor, call);
  cursor.RefuseAt("ORDER BY", "aggregates take their rows in the canonical order");
  if (call.function_name == "JSON_EXISTS" && !cursor.Accept("FALSE ON ERROR") && cursor.IsAt("ON ERROR", 1)) {
    throw PlanError(cursor.location(), "JSON_EXISTS supports only FALSE ON ERROR");
  }
  cursor.Expect(")");
  ParseNullTreatment(cursor, call);
  cursor.RefuseAt("WITHIN GROUP", "aggregates take their rows in the canonical order");
  if (cursor.Accept("FILTER ( WHERE")) {
    call.filter = ParseExpression(cursor);
    cursor.Expect(")");
  }
  if (cursor.Accept("OVER")) {
    call.over = cursor.IsAtName() ? OverClause{cursor.ExpectName("a window name")} : ParseWindowDefinition(cursor);
  }
  return MakeSyntaxExpression(std::move(call));
}

}  // namespace lockstep
