#include "sql/parser/parser.h"

#include <absl/strings/ascii.h>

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

SelectStatement ParseSelectStatement(TokenCursor& cursor) {
  const size_t first_token_index = cursor.token_index();
  SelectStatement select{.query = ParseQuery(cursor, /*allows_limit=*/true),
                         .limit_location = cursor.location(),
                         .token_digest = cursor.HashTokens(first_token_index)};
  const bool has_fetch = cursor.Accept("FETCH FIRST") || cursor.Accept("FETCH NEXT");
  if (has_fetch || cursor.Accept("LIMIT")) select.limit = cursor.ExpectInteger("a row count", 0, INT32_MAX);
  if (has_fetch && !cursor.Accept("ROW ONLY")) cursor.Expect("ROWS ONLY");
  return select;
}

bool IsAtDefaultCatalog(const TokenCursor& cursor) {
  return cursor.IsAtName() && absl::AsciiStrToLower(cursor.Peek().text) == "default_catalog";
}

bool AcceptDefaultCatalog(TokenCursor& cursor) {
  if (!IsAtDefaultCatalog(cursor) || !cursor.IsAt(".", 1)) return false;
  cursor.TakeToken();
  return cursor.Accept(".");
}

std::string ParseDeclaredDatabase(TokenCursor& cursor) {
  const SyntaxName name = cursor.ExpectName("a database name");
  if (!cursor.parsed_names().databases.contains(name.text)) {
    throw PlanError(name.location,
                    "'{}' does not exist; the only catalog is default_catalog, and CREATE DATABASE declares a database",
                    name.text);
  }
  return name.text;
}

void ParseCreateDatabase(TokenCursor& cursor) {
  const bool ignores_existing = cursor.Accept("IF NOT EXISTS");
  AcceptDefaultCatalog(cursor);
  const SyntaxName name = cursor.ExpectName("a database name");
  if (!cursor.parsed_names().databases.insert(name.text).second && !ignores_existing) {
    throw PlanError(name.location, "a database named '{}' already exists", name.text);
  }
  if (cursor.Accept("COMMENT")) cursor.ExpectString("a comment");
  if (cursor.Accept("WITH")) ParseOptions(cursor);
}

void ParseUse(TokenCursor& cursor) {
  if (cursor.Accept("CATALOG")) {
    if (!IsAtDefaultCatalog(cursor)) cursor.ThrowExpected("default_catalog, which is the only catalog");
    cursor.TakeToken();
    return;
  }
  AcceptDefaultCatalog(cursor);
  cursor.parsed_names().current_database = ParseDeclaredDatabase(cursor);
}

// A shared script often declares functions that a job does not call. ParseFunctionCall refuses a call.
void ParseCreateFunction(TokenCursor& cursor) {
  cursor.Accept("IF NOT EXISTS");
  cursor.parsed_names().functions.insert(absl::AsciiStrToUpper(ParseTableName(cursor).text));
  cursor.Expect("AS");
  cursor.ExpectString("a class name");
  if (cursor.Accept("LANGUAGE")) cursor.ExpectName("JAVA, SCALA or PYTHON");
  for (bool has_jar = cursor.Accept("USING JAR"); has_jar; has_jar = cursor.Accept(", JAR"))
    cursor.ExpectString("the path of the jar");
  if (cursor.Accept("WITH")) ParseOptions(cursor);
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
  if (cursor.Accept("CREATE DATABASE")) {
    ParseCreateDatabase(cursor);
  } else if (cursor.Accept("CREATE FUNCTION") || cursor.Accept("CREATE TEMPORARY FUNCTION") ||
             cursor.Accept("CREATE TEMPORARY SYSTEM FUNCTION")) {
    ParseCreateFunction(cursor);
  } else if (cursor.Accept("CREATE")) {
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
  } else if (IsAtQuery(cursor) || cursor.IsAt("(") || cursor.IsAt("TABLE")) {
    statements.emplace_back(ParseSelectStatement(cursor));
  } else if (cursor.Accept("USE")) {
    ParseUse(cursor);
  } else if (cursor.Accept("ADD JAR")) {
    cursor.ExpectString("the path of the jar");
  } else {
    cursor.ThrowExpected("CREATE, DROP, INSERT, SELECT, USE, SET, RESET or a statement set");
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
  const bool has_catalog = AcceptDefaultCatalog(cursor);
  const bool has_database = cursor.IsAt(".", 1);
  const std::string database = has_database ? ParseDeclaredDatabase(cursor) : cursor.parsed_names().current_database;
  if (has_database) cursor.Expect(".");
  SyntaxName name = cursor.ExpectName("a table name");
  name.is_qualified = has_catalog || has_database;
  if (database != ParsedNames::kDefaultDatabase) name.database_prefix = database + '.';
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
