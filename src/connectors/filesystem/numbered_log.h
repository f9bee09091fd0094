#pragma once

#include <nlohmann/json.hpp>

#include <optional>

#include "store/object_store.h"

namespace lockstep {

struct NumberedEntry {
  uint64_t sequence = 0;
  nlohmann::json value;
};

// A JSON value with compare-and-swap, kept as the last of numbered, immutable objects. Calls block. Thread-safe.
class NumberedLog {
 public:
  // `store` must outlive the log.
  NumberedLog(ObjectStore& store, std::string key_prefix) : store_(store), key_prefix_(std::move(key_prefix)) {}

  std::optional<NumberedEntry> ReadLastEntry() const;

  // Tries to append `value` after the entry `last_sequence`, which is 0 for an empty log. Returns the log's last entry,
  // which may be another writer's.
  NumberedEntry AppendEntry(uint64_t last_sequence, const nlohmann::json& value) const;

 private:
  ObjectStore& store_;
  std::string key_prefix_;
};

}  // namespace lockstep
