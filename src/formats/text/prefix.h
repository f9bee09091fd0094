#pragma once

#include <string_view>

namespace lockstep {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Removes `prefix` if `text` starts with it. Debian's Abseil has this only for its own string_view.
inline bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace lockstep
