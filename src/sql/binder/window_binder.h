#pragma once

#include <optional>
#include <string_view>

#include "sql/binder/expression_binder.h"

// Window table functions and legacy group windows. Every function throws PlanError for an invalid argument.
namespace lockstep {

// Returns the milliseconds of a constant INTERVAL.
int64_t BindDuration(const SyntaxExpression& syntax, const ExpressionBinder& binder);

RelationPtr BindWindowFunction(const WindowTableFunction& function, RelationPtr input, const TimeZone& time_zone,
                               SqlLocation location);

struct LegacyWindowName {
  WindowKind kind = WindowKind::kTumble;
  int window_column = -1;  // 0 for the suffix _START, 1 for _END, 2 for _ROWTIME, and -1 for none.
};

// Recognizes TUMBLE, HOP and SESSION, and their auxiliary functions.
std::optional<LegacyWindowName> ParseLegacyWindowName(std::string_view function_name);

struct LegacyWindow {
  WindowSpec window;
  ExpressionPtr time;
};

// Requires a call whose name ParseLegacyWindowName recognizes.
LegacyWindow BindLegacyWindow(const SyntaxExpression& call, const ExpressionBinder& binder);

}  // namespace lockstep
