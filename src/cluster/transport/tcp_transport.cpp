#include "cluster/transport/tcp_transport.h"

#include <absl/container/flat_hash_map.h>
#include <asio/dispatch.hpp>

#include "cluster/control.pb.h"
#include "cluster/transport/tcp_connection.h"
#include "common/error.h"

namespace lockstep {
namespace {

// Pings do not use the connection of urgent frames, so only this reveals that it alone has stalled.
constexpr std::chrono::milliseconds kUrgentSendTimeout{30'000};

class TcpTransport final : public Transport {
 public:
  TcpTransport(ThreadEnvironment& environment, TcpTransportOptions options)
      : environment_(environment),
        options_(std::move(options)),
        acceptor_(BindAcceptor(environment.network_context(), options_.listen_address, "other nodes")) {
    const std::string& host =
        options_.advertised_host.empty() ? options_.listen_address.host : options_.advertised_host;
    endpoint_ = {options_.node_id, FormatSocketAddress({host, acceptor_.local_endpoint().port()})};
    if (options_.token == nullptr) return;
    tls_context_ = std::make_unique<asio::ssl::context>(asio::ssl::context::tls);
    options_.token->UseCertificate(*tls_context_->native_handle());
    options_.token->RequirePeerCertificate(*tls_context_->native_handle());
    SSL_CTX_set_num_tickets(tls_context_->native_handle(), 0);
  }

  Endpoint GetLocalEndpoint() const override { return endpoint_; }

  void Start(TransportListener& listener) override {
    asio::dispatch(environment_.network_context(), [this, &listener] {
      listener_ = &listener;
      AcceptConnection();
    });
  }

  void Send(const Endpoint& destination, uint64_t channel, std::string bytes) override {
    asio::dispatch(environment_.network_context(), [this, destination, channel, bytes = std::move(bytes)]() mutable {
      FindOrConnect(destination, (channel & kUrgentChannelFlag) != 0).Send(channel, std::move(bytes));
    });
  }

  void Disconnect(uint64_t node_id) override {
    asio::dispatch(environment_.network_context(), [this, node_id] {
      for (const bool is_urgent : {false, true}) {
        if (const auto entry = connections_.extract({node_id, is_urgent})) entry.mapped()->Close();
      }
    });
  }

 private:
  void AcceptConnection() {
    acceptor_.async_accept([this](const std::error_code& error, asio::ip::tcp::socket socket) {
      if (error)
        return environment_.PostDelayed(kAcceptRetryDelay, [this, &listener = *listener_] { Start(listener); });
      std::make_shared<IncomingConnection>(std::move(socket), tls_context_.get(), endpoint_.node_id, *listener_)
          ->Start(limiter_);
      AcceptConnection();
    });
  }

  // A failed connection stays in the map, where it drops messages, until Disconnect. Urgent frames have their own,
  // because they could not overtake the bytes in the kernel's buffers (journal/separate-machines.md).
  OutgoingConnection& FindOrConnect(const Endpoint& destination, bool is_urgent) {
    std::shared_ptr<OutgoingConnection>& connection = connections_[{destination.node_id, is_urgent}];
    if (connection != nullptr) return *connection;
    const Task on_failure = [this, node_id = destination.node_id] { listener_->OnLinkFailure(node_id); };
    connection = std::make_shared<OutgoingConnection>(environment_.network_context(), tls_context_.get(), on_failure);
    proto::Hello hello;
    hello.set_protocol_version(kProtocolVersion);
    hello.set_source_node_id(endpoint_.node_id);
    hello.set_source_address(endpoint_.address);
    hello.set_destination_node_id(destination.node_id);
    connection->Send(kControlChannel, hello.SerializeAsString());
    try {
      connection->Connect(ParseSocketAddress(destination.address),
                          is_urgent ? kUrgentSendTimeout : std::chrono::milliseconds::zero());
    } catch (const PlanError&) {
      connection->Close();
      on_failure();
    }
    return *connection;
  }

  ThreadEnvironment& environment_;
  TcpTransportOptions options_;
  asio::ip::tcp::acceptor acceptor_;
  Endpoint endpoint_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  TransportListener* listener_ = nullptr;
  ConnectionLimiter limiter_;
  // By node id and urgency.
  absl::flat_hash_map<std::pair<uint64_t, bool>, std::shared_ptr<OutgoingConnection>> connections_;
};

}  // namespace

std::unique_ptr<Transport> CreateTcpTransport(ThreadEnvironment& environment, TcpTransportOptions options) {
  return std::make_unique<TcpTransport>(environment, std::move(options));
}

}  // namespace lockstep
