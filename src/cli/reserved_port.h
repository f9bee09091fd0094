#pragma once

#include <cstdint>
#include <string>

namespace lockstep {

// A free TCP port that the system assigns to no other socket while the object exists. A server that sets SO_REUSEADDR
// can listen on it. It starts no thread, so the process may fork.
class ReservedPort {
 public:
  // Throws JobError.
  explicit ReservedPort(const std::string& host);
  ReservedPort(const ReservedPort&) = delete;
  ReservedPort& operator=(const ReservedPort&) = delete;
  ~ReservedPort();

  uint16_t port() const { return port_; }

 private:
  int descriptor_ = -1;
  uint16_t port_ = 0;
};

}  // namespace lockstep
