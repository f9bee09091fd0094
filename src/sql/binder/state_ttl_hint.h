#pragma once

#include <algorithm>
#include <optional>

#include "plan/option_reader.h"
#include "sql/binder/scope.h"

// Both functions throw PlanError.
namespace lockstep {

// Returns the TTL that a STATE_TTL `hint` gives a table or alias.
inline std::optional<int64_t> FindHintedTtl(const OptionMap& hint, const std::string& table_name) {
  const auto entry = hint.find(table_name);
  if (entry == hint.end()) return std::nullopt;
  if (const std::optional<int64_t> ttl_ms = ParseDurationMs(entry->second.value)) return ttl_ms;
  throw PlanError(entry->second.location, "the STATE_TTL '{}' is no duration such as '1 h'", entry->second.value);
}

inline void ValidateHintedTables(const OptionMap& hint, const Scope& scope) {
  for (const auto& [name, option] : hint) {
    if (std::ranges::count(scope.columns, name, &ScopeColumn::table_name) == 0)
      throw PlanError(option.location, "the STATE_TTL hint names '{}', which is no table or alias in FROM", name);
  }
}

}  // namespace lockstep
