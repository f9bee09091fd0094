#pragma once

#include <cstdint>
#include <string>

namespace lockstep {

struct SocketAddress {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;
};

// Parses HOST:PORT or [IPV6]:PORT. Throws PlanError.
SocketAddress ParseSocketAddress(const std::string& text);

std::string FormatSocketAddress(const SocketAddress& address);

bool IsLoopbackHost(const std::string& host);

// Whether `host` stands for all interfaces, and so cannot be given to other nodes.
bool IsWildcardHost(const std::string& host);

}  // namespace lockstep
