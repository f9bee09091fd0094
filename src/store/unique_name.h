#pragma once

#include <fmt/format.h>

#include <random>
#include <string>

namespace lockstep {

// Returns 24 random hexadecimal digits. Thread-safe.
inline std::string GenerateUniqueName() {
  thread_local std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}", device(), device(), device());
}

}  // namespace lockstep
