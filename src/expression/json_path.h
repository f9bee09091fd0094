#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/exception_safe_variant.h"

namespace lockstep {

// A path that selects one value of a JSON document: [lax | strict] $ followed by .name, ['name'] or [index] steps.
// Immutable and thread-safe.
class JsonPath {
 public:
  using Step = ExceptionSafeVariant<std::string, int64_t>;

  // Throws PlanError for any other syntax.
  explicit JsonPath(std::string_view path);

  bool is_lax() const { return is_lax_; }

  // Returns the source text of the selected value, or std::nullopt if there is none or `document` is malformed. Like
  // Jackson, it ignores text after the first value and takes the last of duplicate keys.
  std::optional<std::string_view> Find(std::string_view document) const;

 private:
  bool is_lax_ = false;
  std::vector<Step> steps_;
};

struct JsonMember {
  std::string_view key;  // With its quotes; empty for an element of an array.
  std::string_view value;
};

// `container` is the text of a valid object or array.
std::vector<JsonMember> ListJsonMembers(std::string_view container);

// Appends the content of a valid JSON string, given with its quotes. Returns false if it has an unpaired surrogate,
// which is appended in WTF-8.
bool AppendUnescapedJsonString(std::string_view token, std::string& output);

}  // namespace lockstep
