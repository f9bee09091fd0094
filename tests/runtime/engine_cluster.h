#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "runtime/engine.h"
#include "runtime/exchange/key_group_splitter.h"
#include "runtime/virtual_time_environment.h"
#include "sql/compile_job.h"

namespace lockstep {

// Runs the engines of a job with one source table in one thread. `send_frame` is their network.
class EngineCluster {
 public:
  using SendFunction = std::function<void(int source_node, int target_node, std::string frame)>;

  EngineCluster(const std::string& sql, int node_count, EngineOptions options, SendFunction send_frame)
      : send_frame_(std::move(send_frame)), hosts_(node_count) {
    LogicalPlan logical_plan = CompileJob(sql);
    JobConnectors connectors = CreateConnectors(logical_plan, ".");
    const std::vector<PartitionInfo> partitions = connectors.sources.at(0)->ListPartitions({});
    const auto plan = std::make_shared<PhysicalPlan>(CreatePhysicalPlan(std::move(logical_plan), connectors, {}));
    for (int node = 0; node < node_count; ++node) {
      Assignment assignment{KeyGroupMap(node_count)};
      for (int index = 0; index < std::ssize(partitions); ++index) {
        const int owner = index % node_count;
        assignment.partitions[0].push_back({owner == node ? partitions[index] : PartitionInfo{}, owner});
      }
      hosts_[node].cluster = this;
      hosts_[node].node_index = options.node_index = node;
      engines_.push_back(StartEngine(plan, std::move(assignment), {}, options, environment_, hosts_[node]));
    }
  }

  ~EngineCluster() {
    for (const auto& engine : engines_) engine->Stop([] {});
    RunUntil([] { return false; });
  }

  Duration GetTime() const { return environment_.GetMonotonicTime(); }
  Engine& GetEngine(int node_index) const { return *engines_[node_index]; }
  bool has_ended() const { return has_ended_; }
  const std::vector<size_t>& snapshot_shard_counts() const { return snapshot_shard_counts_; }

  void SetClockReadDuration(Duration duration) { environment_.SetClockReadDuration(duration); }

  // It also returns if no task is left.
  void RunUntil(const std::function<bool()>& condition) {
    while (!condition() && environment_.RunNextTask()) {
    }
  }

  void DeliverFrame(Duration latency, int source_node, int target_node, std::string frame) {
    environment_.PostDelayed(latency, [this, source_node, target_node, frame = std::move(frame)] {
      engines_[target_node]->ReceiveFrame(source_node, frame);
    });
  }

 private:
  struct Host final : EngineHost {
    void SendFrame(int target_node, std::string frame) override {
      cluster->send_frame_(node_index, target_node, std::move(frame));
    }
    void StageOutput(OutputSegment /*segment*/) override {}
    void SaveSnapshot(NodeSnapshot snapshot) override {
      cluster->snapshot_shard_counts_.push_back(snapshot.shards.size());
    }
    void ReportFailure(std::exception_ptr /*error*/) override { ADD_FAILURE() << "node " << node_index << " failed"; }
    void ReportEndOfInput() override { cluster->has_ended_ = true; }

    EngineCluster* cluster = nullptr;
    int node_index = 0;
  };

  const SendFunction send_frame_;
  VirtualTimeEnvironment environment_;
  std::vector<Host> hosts_;
  std::vector<std::shared_ptr<Engine>> engines_;
  std::vector<size_t> snapshot_shard_counts_;
  bool has_ended_ = false;
};

}  // namespace lockstep
