#pragma once

#include <cstdint>
#include <set>
#include <string_view>
#include <vector>

#include "formats/text/time_text.h"

// Vireo's bids (workloads/vireo/README.md), as a function of a few parameters.
namespace lockstep {

struct VireoParameters {
  static constexpr double kEventsPerSecondAtScaleOne = 2e6;

  // Returns the start at which an hour ends two thirds of the way through the stream.
  static int64_t GetDefaultStartMs(int64_t duration_ms);

  double scale = 0.002;  // Of the event rate and of the key cardinalities.
  int rate_factor = 1;   // Of the event rate alone.
  uint64_t seed = 1;
  int partition_count = 256;
  int64_t start_ms = 0;  // Bids arrive from here until before `end_ms`.
  int64_t end_ms = 0;
  std::set<int> selected_partitions;  // Those that vireo_producer.h writes; empty for all.
};

// Whether the partition gets a bid only every few seconds, at any scale.
bool IsSparsePartition(int partition_index);

// Returns the events per second of each partition.
std::vector<double> ComputePartitionRates(const VireoParameters& parameters);

// The bids of one partition, as JSON, in arrival order. Not thread-safe.
class VireoPartition {
 public:
  static constexpr size_t kMaxRecordSize = 512;

  // All that determines the rest of the partition. It is trivially copyable.
  struct State {
    int64_t offset = 0;
    uint64_t random_state = 0;
    double elapsed_ms = 0;  // Until the next bid's arrival.
    // A retry repeats the last bid, which these reproduce.
    uint64_t last_random_state = 0;
    int64_t last_arrival_ms = 0;
  };

  struct BidKeys {
    int64_t event_ms = 0;
    uint64_t bidder_id = 0;
    uint64_t user_id_prefix = 0;  // The first 8 hexadecimal digits.
  };

  VireoPartition(const VireoParameters& parameters, int partition_index, double events_per_second);

  const State& state() const { return state_; }
  const BidKeys& last_bid_keys() const { return last_bid_keys_; }
  void Restore(const State& state) { state_ = state; }

  int64_t GetNextArrivalMs() const { return parameters_.start_ms + static_cast<int64_t>(state_.elapsed_ms); }
  bool IsFinished() const { return GetNextArrivalMs() >= parameters_.end_ms; }

  // Writes the next bid without a line break to `output`, which has room for kMaxRecordSize bytes. Returns its end.
  char* WriteNextRecord(char* output);

 private:
  // Draws ranks in [0, count) with a probability about proportional to (rank + 1)^-exponent.
  struct ZipfDistribution {
    ZipfDistribution(double unscaled_count, double scale, double exponent);
    uint64_t Draw(uint64_t& random_state) const;

    uint64_t count;
    double range;
    double inverse_power;
  };

  void DrawNextArrival();
  char* WriteBid(uint64_t& random_state, int64_t arrival_ms, char* output);

  VireoParameters parameters_;
  double events_per_second_;
  ZipfDistribution bidders_;
  ZipfDistribution items_;
  ZipfDistribution user_slots_;
  TimestampWriter timestamp_writer_{{}};
  State state_;
  BidKeys last_bid_keys_;
};

}  // namespace lockstep
