#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "checkpoint/part_servers.h"
#include "checkpoint/retrying_store.h"
#include "checkpoint/savepoint.h"
#include "cli/child_nodes.h"
#include "cli/commands.h"
#include "server/job_submission.h"

namespace lockstep {
namespace {

constexpr std::chrono::seconds kRestartDelay{1};

NodeConfiguration ConfigureClusterNode(const NodeArguments& arguments, int local_node_count) {
  NodeConfiguration configuration = ConfigureNode(arguments, local_node_count);
  configuration.plan_provider = PlanSubmittedJob;
  if (configuration.api) configuration.api->store_location = arguments.store;
  const std::shared_ptr<ObjectStore> store = OpenObjectStore(arguments.store);
  const auto check_store = [&] {
    RefuseSavepointAsStore(*store);
    CheckPartServers(*store);
    VerifyAtomicCreate(*store);
  };
  RetryStoreCall(check_store, WaitForStore);
  return configuration;
}

void RunLocalCluster(const NodeArguments& arguments, int node_count) {
  using Kind = ChildNodes::Event::Kind;
  ChildNodes children(ConfigureClusterNode(arguments, node_count), node_count);
  while (const std::optional<ChildNodes::Event> event = children.WaitForEvent()) {
    if (event->kind == Kind::kRepeatedStopSignal) return;
    if (event->kind == Kind::kStopSignal) {
      children.SignalAll(SIGTERM);
    } else if (event->kind == Kind::kKilled && !children.is_stopping()) {
      spdlog::warn("{}, and will be replaced", event->message);
      std::this_thread::sleep_for(kRestartDelay);
      children.Spawn(event->child_index);
    }
  }
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *app.add_subcommand("node", "Run one member of the cluster that a store identifies");
  command.add_option("--listen", arguments->listen_address, "Address for other nodes; any but loopback needs a token")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_option("--advertise-host", arguments->advertised_host, "Name by which others reach this node")
      ->type_name("HOST");
  command.add_option("--weight", arguments->weight, "The node's relative share of the work (default: its parallelism)")
      ->check(CLI::Range(1e-3, 1e6).description(""));
  command
      .add_option("--upgrade-delay", arguments->upgrade_delay,
                  "How long an upgrade of all nodes can still be rolled back (default: 30min)")
      ->type_name("DURATION");
  arguments->AddTo(command);
  command.footer(
      "The API listens on a free port of the --listen host unless --api is given. SIGTERM makes the node leave after a "
      "checkpoint.\n\nExample:\n  LOCKSTEP_TOKEN=... lockstep node --store s3://bucket/cluster --listen 10.0.0.5:7470");
  command.callback([arguments] {
    if (arguments->api_address.empty()) {
      arguments->api_address = FormatSocketAddress({ParseSocketAddress(arguments->listen_address).host, 0});
    }
    RunNode(ConfigureClusterNode(*arguments, 1));
  });
}

void AddClusterCommand(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>(NodeArguments{.api_address = "127.0.0.1:0"});
  auto node_count = std::make_shared<int>(3);
  CLI::App& cluster = *app.add_subcommand("cluster", "Manage a cluster on this machine")->require_subcommand(1);
  CLI::App& command = *cluster.add_subcommand("start", "Run several nodes until a signal stops them");
  command.add_option("--nodes", *node_count, "Number of node processes; one that dies is replaced")
      ->check(CLI::Range(1, kMaxLocalNodeCount).description(""))
      ->capture_default_str();
  arguments->AddTo(command);
  command.footer("Example:\n  lockstep cluster start --nodes 3 &\n  lockstep submit job.sql\n  lockstep status");
  cluster.footer(command.get_footer());
  command.callback([arguments, node_count] { RunLocalCluster(*arguments, *node_count); });
}

}  // namespace lockstep
