#pragma once

#include <memory>
#include <string>

#include "cluster/node.h"
#include "cluster/transport/cluster_token.h"
#include "cluster/transport/socket_address.h"

namespace lockstep {

class HttpServer;

struct ApiServerOptions {
  SocketAddress listen_address;  // Port 0 chooses a free one.
  std::string advertised_host;   // Empty for that of `listen_address`.
  // If set, the server uses TLS and requires the token. Otherwise it requires the client to be the node's user or root.
  std::shared_ptr<const ClusterToken> token;
  // PEM files. Without them the server presents the token's certificate.
  std::string certificate_path;
  std::string private_key_path;
  std::shared_ptr<const ClusterToken> monitoring_token;  // Optional. It permits every GET but that of a job's SQL.
  bool accepts_jobs = true;
  std::string store_location;  // Of a cluster, for dry runs.
};

// Throws the JobError that an ApiServer would throw for the certificate's files.
void CheckApiCertificate(const ApiServerOptions& options);

// A node's HTTP API (docs/http-api.md), on threads of its own. It serves until the process exits.
class ApiServer {
 public:
  // Binds the port, and throws JobError if it cannot.
  explicit ApiServer(ApiServerOptions options);
  ~ApiServer();

  const std::string& url() const { return url_; }

  // Neither the server nor `node` may be destroyed afterwards.
  void Start(Node& node);

 private:
  ApiServerOptions options_;
  std::unique_ptr<HttpServer> server_;
  std::string url_;
};

}  // namespace lockstep
