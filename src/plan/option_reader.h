#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "plan/table_definition.h"

namespace lockstep {

// Reads typed values from a table's WITH clause and records which keys were read, so that the rest can be refused.
// Every method throws PlanError, with the option's location, for an invalid value. `table` must outlive the reader.
class OptionReader {
 public:
  explicit OptionReader(const TableDefinition& table) : table_(table) {}

  const TableDefinition& table() const { return table_; }
  const std::set<std::string>& known_keys() const { return known_keys_; }

  std::optional<std::string> FindString(const std::string& key);
  std::string GetRequiredString(const std::string& key);
  bool GetBool(const std::string& key, bool default_value);
  int64_t GetInteger(const std::string& key, int64_t default_value);
  // Accepts Flink's durations, such as '5 s' and '1min'.
  int64_t GetDurationMs(const std::string& key, int64_t default_value);
  // Returns the element of `choices` that matches without regard to case. The first is the default.
  std::string GetChoice(const std::string& key, const std::vector<std::string>& choices);
  // Returns every option whose key starts with `prefix`, without the prefix.
  std::map<std::string, std::string> GetPrefixed(const std::string& prefix);

  [[noreturn]] void RefuseOption(const std::string& key, std::string_view reason) const;

  // Refuses the first option that no method has read, and suggests the nearest key that was asked for.
  void RefuseUnknownOptions() const;

 private:
  const TableDefinition& table_;
  std::set<std::string> known_keys_;
};

// Returns std::nullopt unless `text` is a duration in Flink's syntax.
std::optional<int64_t> ParseDurationMs(std::string_view text);

// Returns a text that ParseDurationMs accepts, such as "90 s". It is part of the signatures of fingerprint version 1.
std::string FormatDuration(int64_t millis);

}  // namespace lockstep
