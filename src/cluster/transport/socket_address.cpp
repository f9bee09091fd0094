#include "cluster/transport/socket_address.h"

#include <absl/strings/numbers.h>
#include <asio/ip/address.hpp>

#include <optional>

#include "common/error.h"

namespace lockstep {
namespace {

std::optional<asio::ip::address> ParseIpAddress(const std::string& host) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

}  // namespace

SocketAddress ParseSocketAddress(const std::string& text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 || !absl::SimpleAtoi(text.substr(colon + 1), &port) ||
      port > UINT16_MAX) {
    throw PlanError("'{}' is not an address of the form HOST:PORT", text);
  }
  const bool has_brackets = text.front() == '[' && text[colon - 1] == ']';
  return {has_brackets ? text.substr(1, colon - 2) : text.substr(0, colon), static_cast<uint16_t>(port)};
}

std::string FormatSocketAddress(const SocketAddress& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool IsLoopbackHost(const std::string& host) {
  const auto address = ParseIpAddress(host);
  return address ? address->is_loopback() : host == "localhost";
}

bool IsWildcardHost(const std::string& host) {
  const auto address = ParseIpAddress(host);
  return address && address->is_unspecified();
}

}  // namespace lockstep
