#include "plan/partition_keys.h"
#include "sql/parser/parser.h"
#include "sql/plan_limits.h"

namespace lockstep {
namespace {

void SetPrimaryKey(TokenCursor& cursor, std::vector<SyntaxName> columns, CreateTableStatement& table) {
  if (!table.primary_key.empty()) throw PlanError(columns[0].location, "the table already has a primary key");
  table.primary_key = std::move(columns);
  cursor.Expect("NOT ENFORCED");
}

bool AcceptPrimaryKey(TokenCursor& cursor) {
  if (!cursor.IsAt("CONSTRAINT") || !cursor.IsAt("PRIMARY KEY", 2)) return cursor.Accept("PRIMARY KEY");
  cursor.TakeToken();
  cursor.ExpectName("a constraint name");
  return cursor.Accept("PRIMARY KEY");
}

void ParseColumn(TokenCursor& cursor, CreateTableStatement& table) {
  ColumnSyntax column{.name = ParseColumnName(cursor)};
  if (table.columns.size() == kMaxColumnCount) {
    throw PlanError(column.name.location, "the table exceeds the limit of {} columns", kMaxColumnCount);
  }
  if (cursor.Accept("AS")) {
    column.kind = ColumnSyntax::Kind::kComputed;
    column.expression = ParseExpression(cursor);
  } else {
    column.type = ParseType(cursor);
    if (cursor.Accept("METADATA")) {
      column.kind = ColumnSyntax::Kind::kMetadata;
      column.metadata_key = cursor.Accept("FROM") ? cursor.ExpectString("a metadata key") : column.name.text;
      column.is_virtual = cursor.Accept("VIRTUAL");
    } else if (AcceptPrimaryKey(cursor)) {
      SetPrimaryKey(cursor, {column.name}, table);
    }
  }
  if (cursor.Accept("COMMENT")) cursor.ExpectString("a comment");
  table.columns.push_back(std::move(column));
}

void ParseTableElement(TokenCursor& cursor, CreateTableStatement& table) {
  const SqlLocation location = cursor.location();
  if (cursor.Accept("WATERMARK FOR")) {
    if (table.watermark) throw PlanError(location, "the table already has a watermark");
    SyntaxName column = ParseColumnName(cursor);
    if (cursor.IsAt(".")) throw PlanError(column.location, "an event time cannot be nested; add a computed column");
    cursor.Expect("AS");
    table.watermark = {std::move(column), ParseExpression(cursor)};
  } else if (AcceptPrimaryKey(cursor)) {
    SetPrimaryKey(cursor, cursor.ParseParenthesizedList(ParseColumnName), table);
  } else {
    ParseColumn(cursor, table);
  }
}

LikeClause ParseLikeClause(TokenCursor& cursor) {
  using Strategy = LikeClause::Strategy;
  LikeClause like{.table = ParseTableName(cursor)};
  for (const char* feature : {"CONSTRAINTS", "DISTRIBUTION", "GENERATED", "METADATA", "PARTITIONS", "WATERMARKS"}) {
    like.strategies[feature] = Strategy::kIncluding;
  }
  like.strategies["OPTIONS"] = Strategy::kOverwriting;
  if (!cursor.Accept("(")) return like;
  std::map<std::string, Strategy> explicit_strategies;
  while (!cursor.Accept(")")) {
    Strategy strategy = Strategy::kIncluding;
    if (cursor.Accept("EXCLUDING")) {
      strategy = Strategy::kExcluding;
    } else if (cursor.Accept("OVERWRITING")) {
      strategy = Strategy::kOverwriting;
    } else if (!cursor.Accept("INCLUDING")) {
      cursor.ThrowExpected("INCLUDING, EXCLUDING or OVERWRITING");
    }
    if (cursor.Accept("ALL")) {
      for (auto& entry : like.strategies) entry.second = strategy;
    } else if (like.strategies.contains(cursor.Peek().text)) {
      explicit_strategies[cursor.TakeToken().text] = strategy;
    } else {
      cursor.ThrowExpected("ALL, CONSTRAINTS, GENERATED, METADATA, OPTIONS, PARTITIONS or WATERMARKS");
    }
  }
  for (const auto& [feature, strategy] : explicit_strategies) like.strategies[feature] = strategy;
  return like;
}

}  // namespace

OptionMap ParseOptions(TokenCursor& cursor, bool allows_unquoted_keys) {
  OptionMap options;
  cursor.Expect("(");
  if (cursor.Accept(")")) return options;
  do {
    const SqlLocation location = cursor.location();
    const std::string key = allows_unquoted_keys && cursor.IsAtName() ? cursor.ExpectName("an option key").text
                                                                      : cursor.ExpectString("an option key");
    cursor.Expect("=");
    options[key] = {cursor.ExpectString("an option value"), location};
    cursor.parsed_options().push_back({key, options[key].value, location});
  } while (cursor.Accept(","));
  if (!cursor.Accept(")")) cursor.ThrowExpected("',' or ')'");
  return options;
}

CreateTableStatement ParseCreateTable(TokenCursor& cursor, SyntaxName name, CreateMode mode) {
  CreateTableStatement table{.name = std::move(name), .mode = mode};
  const size_t first_column_index = cursor.token_index();
  if (cursor.Accept("(")) {
    do {
      ParseTableElement(cursor, table);
    } while (cursor.Accept(","));
    if (!cursor.Accept(")")) cursor.ThrowExpected("',' or ')'");
  }
  if (cursor.Accept("COMMENT")) cursor.ExpectString("a comment");
  cursor.RefuseAt("DISTRIBUTED", "no connector has buckets");
  if (cursor.Accept("PARTITIONED BY")) {
    cursor.Expect("(");
    do {
      const SyntaxName column = cursor.ExpectName("a partition column");
      table.options.emplace(GetPartitionKeyOption(table.options.size()), TableOption{column.text, column.location});
    } while (cursor.Accept(","));
    cursor.Expect(")");
  }
  table.token_digest = cursor.HashTokens(first_column_index);
  if (cursor.Accept("WITH")) table.options.merge(ParseOptions(cursor));
  const size_t options_end_index = cursor.token_index();
  if (cursor.Accept("LIKE")) {
    table.like = ParseLikeClause(cursor);
  } else if (table.columns.empty() && cursor.Accept("AS")) {
    table.query = ParseQuery(cursor);
  }
  table.token_digest += cursor.HashTokens(options_end_index);
  return table;
}

}  // namespace lockstep
