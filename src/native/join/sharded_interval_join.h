#pragma once

#include <map>
#include <memory>
#include <optional>

#include "common/buffer_manager.h"
#include "native/join/interval_join_program.h"
#include "native/serial_operator.h"

// An interval join whose state is divided by key (journal/sharded-interval-join.md).
//
// All keys share `expiration`, which decides whether a very late row matches and evicts. A shard knows bounds of it,
// and they settle nearly every row. The results that depend on the other rows go to one resolver, which learns from
// all shards when `expiration` changes. The join's output is the union of the shards' and the resolver's, in no order.
//
// The inputs are rows of tables, and those of one side must have distinct order keys. One side of an inner join may
// instead have rows from timers, if their event time is their fire time and their reach is not negative. Such a row is
// never late, so any watermark below its fire time gives the same results as the one that it meets.
namespace lockstep {

inline constexpr int kJoinResultOutput = 0;
inline constexpr int kJoinMessageOutput = 1;

struct JoinShardOptions {
  bool needs_watermarks = true;      // Otherwise the results have no order columns.
  std::optional<size_t> timer_side;  // Its rows come from CreateReorderingOperator, with their sort keys.
  bool is_chained = false;           // See CreateChainedIntervalJoinShard.
  bool keeps_order = false;          // Only in a chain.
};

// Its two inputs are ordered.
std::unique_ptr<Operator> CreateIntervalJoinShard(std::shared_ptr<const IntervalJoinProgram> program,
                                                  JoinShardOptions options,
                                                  const std::shared_ptr<PageAllocator>& pages);

// Its inputs are the shards' kJoinMessageOutput, and the changes of watermarks as for CreateSerialOperator.
std::unique_ptr<Operator> CreateExpirationResolver(std::shared_ptr<const IntervalJoinProgram> program,
                                                   const std::map<int, int>& partition_counts);

// The same two for CreateJoinStage, which orders their input. The inputs of the shards can be any rows with distinct
// ranks. The resolver's only input is their kJoinMessageOutput.
std::unique_ptr<SerialComputation> CreateChainedIntervalJoinShard(std::shared_ptr<const IntervalJoinProgram> program,
                                                                  bool keeps_order,
                                                                  const std::shared_ptr<PageAllocator>& pages);
std::unique_ptr<SerialComputation> CreateChainedResolver(std::shared_ptr<const IntervalJoinProgram> program);

// Both convert a block of the join's only instance in version 0.1.0, and return nothing if it is not needed.
std::optional<StateBlock> ConvertBlockForShards(const IntervalJoinProgram& program, std::optional<size_t> timer_side,
                                                const StateBlock& block);
std::optional<StateBlock> ConvertBlockForResolver(const StateBlock& block);

}  // namespace lockstep
