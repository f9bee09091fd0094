#pragma once

#include <array>
#include <filesystem>

#include "connectors/generator/vireo_stream.h"

// The tables of workloads/billing. Each record is a function of the parameters, its partition and its offset.
namespace lockstep {

enum class BillingTable { kBids, kWins, kClicks, kRates, kCampaigns };

// By BillingTable.
inline constexpr std::array<std::string_view, 5> kBillingTableNames = {"bids", "wins", "clicks", "rates", "campaigns"};

// Returns the records per second of each partition.
std::vector<double> ComputeBillingRates(const VireoParameters& parameters, BillingTable table);

// The records of one partition, with the interface of VireoPartition. Not thread-safe.
class BillingPartition {
 public:
  static constexpr size_t kMaxRecordSize = 256;

  struct State {
    int64_t offset = 0;
  };

  BillingPartition(const VireoParameters& parameters, BillingTable table, int partition_index,
                   double records_per_second);

  const State& state() const { return state_; }
  void Restore(const State& state) { state_ = state; }

  int64_t GetNextArrivalMs() const;
  bool IsFinished() const { return GetNextArrivalMs() >= parameters_.end_ms; }
  char* WriteNextRecord(char* output);

 private:
  int64_t CountVersionedKeys() const;
  uint64_t GetRandomState(BillingTable table, int64_t offset) const;
  char* WriteBidId(int64_t bid_offset, char* output) const;
  char* WriteBid(uint64_t random_state, char* output);
  char* WriteBidEvent(uint64_t random_state, char* output);
  char* WriteVersion(uint64_t random_state, char* output);
  char* WriteEventTime(int64_t time_ms, char* output);

  VireoParameters parameters_;
  BillingTable table_;
  int partition_index_;
  double records_per_ms_;
  TimestampWriter timestamp_writer_{{}};
  State state_;
};

// Writes each table to a subdirectory of `directory`, and returns the number of bids. Throws JobError.
int64_t WriteBillingFiles(const VireoParameters& parameters, const std::filesystem::path& directory);

}  // namespace lockstep
