#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

// A compiled LIKE pattern. A match takes time proportional to at most the text size times the pattern size.
class LikePattern {
 public:
  // `escape` is one character, or empty for none. Returns std::nullopt if it precedes anything but itself, '%' or '_'.
  static std::optional<LikePattern> Compile(std::string_view pattern, std::string_view escape);

  bool Matches(std::string_view text) const;

 private:
  // The parts between the '%' wildcards. The byte 0xFF, which UTF-8 does not use, stands for '_'.
  std::vector<std::string> segments_{1};
  bool has_character_wildcard_ = false;
};

}  // namespace lockstep
