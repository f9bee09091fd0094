#pragma once

#include <string_view>
#include <vector>

#include "sql/parser/syntax.h"
#include "sql/parser/token_cursor.h"

// A recursive-descent parser. Every function throws PlanError with the location of the offending token.
namespace lockstep {

// Returns the job's statements. The INSERT statements of a statement set appear individually.
std::vector<Statement> ParseJob(std::string_view sql);

// Returns every option and setting of the job, in the order of the text.
std::vector<ParsedOption> ListOptions(std::string_view sql);

// The productions that the parser's files share.

CreateTableStatement ParseCreateTable(TokenCursor& cursor, SyntaxName name, CreateMode mode);
OptionMap ParseOptions(TokenCursor& cursor, bool allows_unquoted_keys = false);
// Returns the options of OPTIONS hints. Adds those of STATE_TTL hints to `state_ttls`, if given. Skips all others.
OptionMap ParseHints(TokenCursor& cursor, OptionMap* state_ttls = nullptr);
SyntaxName ParseTableName(TokenCursor& cursor);
SyntaxName ParseColumnName(TokenCursor& cursor);

// Whether a query starts at `offset`.
bool IsAtQuery(const TokenCursor& cursor, size_t offset = 0);
// With `allows_limit`, the caller parses a LIMIT or FETCH clause.
SyntaxQueryPtr ParseQuery(TokenCursor& cursor, bool allows_limit = false);
SyntaxQueryPtr ParseParenthesizedQuery(TokenCursor& cursor);
SyntaxTablePtr ParseFromClause(TokenCursor& cursor);

SyntaxExpressionPtr ParseExpression(TokenCursor& cursor);
// An expression without comparisons and logical operators.
SyntaxExpressionPtr ParseArithmetic(TokenCursor& cursor);
SyntaxExpressionPtr ParseFunctionCall(TokenCursor& cursor);
OverClause ParseWindowDefinition(TokenCursor& cursor);
SyntaxExpressionPtr MakeSyntaxExpression(SyntaxExpression expression);
SyntaxExpressionPtr MakeSyntaxCall(SqlLocation location, std::string function_name, SyntaxExpressions arguments);
SyntaxExpressionPtr MakeSyntaxLiteral(SqlLocation location, Value value, DataType type);

// Returns nullptr, and consumes nothing, unless a literal is next.
SyntaxExpressionPtr AcceptLiteral(TokenCursor& cursor);
SyntaxExpressionPtr ParseInterval(TokenCursor& cursor);
DeclaredType ParseType(TokenCursor& cursor);

}  // namespace lockstep
