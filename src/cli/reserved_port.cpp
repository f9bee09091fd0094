#include "cli/reserved_port.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <unistd.h>

#include "common/error.h"

namespace lockstep {

ReservedPort::ReservedPort(const std::string& host) {
  using asio::ip::tcp;
  try {
    asio::io_context context;
    const tcp::endpoint endpoint = *tcp::resolver(context).resolve(host, "0", tcp::resolver::passive).begin();
    tcp::socket socket(context, endpoint.protocol());
    socket.set_option(tcp::socket::reuse_address(true));
    socket.bind(endpoint);
    port_ = socket.local_endpoint().port();
    descriptor_ = socket.release();
  } catch (const std::system_error& error) {
    throw JobError("cannot reserve a port on host '{}': {}", host, error.what());
  }
}

ReservedPort::~ReservedPort() { close(descriptor_); }

}  // namespace lockstep
