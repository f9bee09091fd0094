#include "sql/parser/parser.h"

namespace lockstep {
namespace {

// The SQL client also accepts keys and values without quotes.
std::string ParseSettingText(TokenCursor& cursor, std::string_view description) {
  if (cursor.Peek().kind == TokenKind::kString) return cursor.TakeToken().text;
  const auto is_at_end = [&] { return cursor.IsAt("=") || cursor.IsAt(";") || cursor.Peek().kind == TokenKind::kEnd; };
  if (is_at_end()) cursor.ThrowExpected(description);
  const char* begin = cursor.Peek().source.data();
  std::string_view last;
  while (!is_at_end()) last = cursor.TakeToken().source;
  return {begin, last.data() + last.size()};
}

SetStatement ParseSet(TokenCursor& cursor, bool has_value) {
  const SqlLocation location = cursor.location();
  SetStatement statement{.key = {ParseSettingText(cursor, "the key of a setting"), location}};
  if (has_value) {
    cursor.Expect("=");
    statement.value = ParseSettingText(cursor, "the value of the setting");
    cursor.parsed_options().push_back({statement.key.text, *statement.value, location});
  }
  return statement;
}

InsertStatement ParseInsert(TokenCursor& cursor) {
  InsertStatement insert{.location = cursor.location()};
  cursor.RefuseAt("INSERT OVERWRITE", "committed output never changes; use INSERT INTO");
  cursor.Expect("INSERT INTO");
  insert.sink = {ParseTableName(cursor), ParseHints(cursor)};
  const size_t first_token_index = cursor.token_index();
  cursor.RefuseAt("PARTITION", "tables have no partition columns");
  if (cursor.IsAt("(") && cursor.IsAtName(1)) insert.column_names = cursor.ParseParenthesizedList(ParseColumnName);
  insert.query = ParseQuery(cursor);
  insert.token_digest = cursor.HashTokens(first_token_index);
  return insert;
}

Statement ParseCreate(TokenCursor& cursor) {
  cursor.RefuseAt("OR REPLACE", "use DROP and CREATE");
  CreateMode mode{.is_temporary = cursor.Accept("TEMPORARY")};
  cursor.Accept("SYSTEM");
  cursor.RefuseAt("FUNCTION", "user-defined functions need a JVM; docs/functions.md lists the built-in ones");
  cursor.RefuseAt("CATALOG", "declare each table in the job with CREATE TABLE");
  const bool is_view = cursor.Accept("VIEW");
  if (!is_view && !cursor.Accept("TABLE")) cursor.ThrowExpected("TABLE or VIEW");
  mode.ignores_existing = cursor.Accept("IF NOT EXISTS");
  SyntaxName name = ParseTableName(cursor);
  if (!is_view) return ParseCreateTable(cursor, std::move(name), mode);
  const size_t first_token_index = cursor.token_index();
  NamedQuery view{.name = std::move(name)};
  if (cursor.IsAt("(")) view.column_names = cursor.ParseParenthesizedList(ParseColumnName);
  if (cursor.Accept("COMMENT")) cursor.ExpectString("a comment");
  cursor.Expect("AS");
  view.query = ParseQuery(cursor);
  return CreateViewStatement{std::move(view), mode, cursor.HashTokens(first_token_index)};
}

DropStatement ParseDrop(TokenCursor& cursor) {
  DropStatement drop{.is_temporary = cursor.Accept("TEMPORARY")};
  if (!cursor.Accept("VIEW") && !cursor.Accept("TABLE")) cursor.ThrowExpected("TABLE or VIEW");
  drop.ignores_missing = cursor.Accept("IF EXISTS");
  drop.name = ParseTableName(cursor);
  return drop;
}

void ParseStatementSet(TokenCursor& cursor, std::vector<Statement>& statements) {
  while (!cursor.Accept("END")) {
    if (cursor.Accept(";")) continue;
    if (!cursor.IsAt("INSERT")) cursor.ThrowExpected("INSERT, or END to close the statement set");
    statements.emplace_back(ParseInsert(cursor));
    if (!cursor.IsAt("END")) cursor.Expect(";");
  }
}

void ParseStatement(TokenCursor& cursor, std::vector<Statement>& statements) {
  if (cursor.Accept("CREATE")) {
    statements.push_back(ParseCreate(cursor));
  } else if (cursor.Accept("DROP")) {
    statements.emplace_back(ParseDrop(cursor));
  } else if (cursor.IsAt("SET") || cursor.IsAt("RESET")) {
    statements.emplace_back(ParseSet(cursor, cursor.TakeToken().text == "SET"));
  } else if (cursor.Accept("EXECUTE STATEMENT SET BEGIN") || cursor.Accept("BEGIN STATEMENT SET") ||
             cursor.Accept("STATEMENT SET BEGIN")) {
    ParseStatementSet(cursor, statements);
  } else if (cursor.Accept("EXECUTE") || cursor.IsAt("INSERT")) {
    statements.emplace_back(ParseInsert(cursor));
  } else if (IsAtQuery(cursor)) {
    throw PlanError(cursor.location(),
                    "a query needs a sink; write INSERT INTO a table, such as one with 'connector' = 'print'");
  } else if (!cursor.Accept("USE CATALOG DEFAULT_CATALOG") && !cursor.Accept("USE DEFAULT_DATABASE")) {
    cursor.ThrowExpected("CREATE, DROP, INSERT, SET, RESET or a statement set");
  }
}

std::vector<Statement> ParseStatements(TokenCursor& cursor) {
  std::vector<Statement> statements;
  while (cursor.Peek().kind != TokenKind::kEnd) {
    if (cursor.Accept(";")) continue;
    ParseStatement(cursor, statements);
    if (cursor.Peek().kind != TokenKind::kEnd) cursor.Expect(";");
  }
  return statements;
}

}  // namespace

SyntaxName ParseColumnName(TokenCursor& cursor) { return cursor.ExpectName("a column name"); }

SyntaxName ParseTableName(TokenCursor& cursor) {
  SyntaxName name = cursor.ExpectName("a table name");
  for (const std::string_view qualifier : {"default_catalog", "default_database"}) {
    if (name.text == qualifier && cursor.Accept(".")) {
      name = cursor.ExpectName("a table name");
      name.is_qualified = true;
    }
  }
  if (cursor.IsAt(".")) {
    throw PlanError(name.location, "'{}' does not exist; all tables are in default_catalog.default_database",
                    name.text);
  }
  return name;
}

OptionMap ParseHints(TokenCursor& cursor, OptionMap* state_ttls) {
  OptionMap options;
  if (!cursor.Accept("/*+")) return options;
  while (!cursor.Accept("*/")) {
    if (cursor.Peek().kind == TokenKind::kEnd) cursor.ThrowExpected("*/ to close the hint");
    if (cursor.Accept("OPTIONS")) {
      options.merge(ParseOptions(cursor));
    } else if (state_ttls != nullptr && cursor.Accept("STATE_TTL")) {
      state_ttls->merge(ParseOptions(cursor, /*allows_unquoted_keys=*/true));
    } else {
      cursor.TakeToken();
    }
  }
  return options;
}

std::vector<Statement> ParseJob(std::string_view sql) {
  TokenCursor cursor(sql);
  return ParseStatements(cursor);
}

std::vector<ParsedOption> ListOptions(std::string_view sql) {
  TokenCursor cursor(sql);
  ParseStatements(cursor);
  return std::move(cursor.parsed_options());
}

}  // namespace lockstep
