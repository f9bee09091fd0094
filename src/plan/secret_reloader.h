#pragma once

#include <algorithm>
#include <functional>
#include <type_traits>

#include "common/authentication_error.h"
#include "plan/option_reader.h"

namespace lockstep {

// Returns a function that calls `read_options` with the current content of each ${file:PATH} in the table's options, or
// nullptr if they have none. That function is thread-safe, blocks, and throws AuthenticationError.
template <typename ReadOptions>
std::function<std::invoke_result_t<ReadOptions, OptionReader&>()> CreateSecretReloader(
    const TableDefinition& table, const ReadOptions& read_options) {
  const auto reads_file = [](const auto& entry) {
    return entry.second.unexpanded_value.find("${file:") != std::string::npos;
  };
  if (std::ranges::none_of(table.options, reads_file)) return nullptr;
  return [=] {
    try {
      TableDefinition current = table;
      for (auto& entry : current.options) {
        auto& [key, option] = entry;
        if (reads_file(entry)) option = ExpandReferences(key, {option.unexpanded_value, option.location});
      }
      OptionReader options(current);
      return read_options(options);
    } catch (const PlanError& error) {
      throw AuthenticationError("cannot reload the secrets of table '{}': {}", table.name, error.what());
    }
  };
}

}  // namespace lockstep
