#include "connectors/kafka/source/availability_history.h"

#include <gtest/gtest.h>

#include "connectors/kafka/source/prefetch_state.h"
#include "kafka/batch_fixture.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

class AvailabilityHistoryTest : public testing::Test {
 protected:
  void AcceptResponse(Duration time, FetchedPartition response = MakeFetched("", 0)) {
    state_.AcceptResponse(std::move(response), PrefetchState::TimePoint(time));
  }

  PartitionObservation TakeObservation(bool is_caught_up = true) {
    return state_.availability().TakeObservation(is_caught_up);
  }

  PrefetchState state_{std::make_shared<KafkaPartition>(), {}, /*reads_committed=*/true};
};

TEST_F(AvailabilityHistoryTest, OutageBetweenTwoReadsIsNoSilence) {
  for (const Duration time : {0ms, 200ms, 400ms, 7400ms, 7600ms}) AcceptResponse(time);
  const PartitionObservation observation = TakeObservation();
  EXPECT_EQ(observation.silence, 600ms);
  EXPECT_EQ(observation.outage_duration, 7s);
  EXPECT_EQ(TakeObservation().silence, 0s);
}

TEST_F(AvailabilityHistoryTest, SilenceStartsAfterTheLastBatch) {
  AcceptResponse(0ms);
  AcceptResponse(200ms);
  AcceptResponse(400ms, MakeFetched(MakeBatch({0, {"a"}}), 1));
  AcceptResponse(500ms, MakeFetched("", 1));
  EXPECT_EQ(TakeObservation(/*is_caught_up=*/false).silence, 0s);
  EXPECT_EQ(TakeObservation().silence, 100ms);
}

TEST_F(AvailabilityHistoryTest, OpenTransactionIsNeitherSilenceNorAnOutage) {
  for (Duration time = 0s; time < 3s; time += 200ms)
    AcceptResponse(time, {.high_watermark = 1, .last_stable_offset = 0});
  const PartitionObservation observation = TakeObservation();
  EXPECT_EQ(observation.silence, 0s);
  EXPECT_EQ(observation.outage_duration, 0s);
}

TEST_F(AvailabilityHistoryTest, StalledReplicationIsAnOutage) {
  AcceptResponse(0s);
  state_.SetLogEndOffset(1);
  for (Duration time = 200ms; time < 3s; time += 200ms) AcceptResponse(time);
  AcceptResponse(3s, MakeFetched(MakeBatch({0, {"a"}}), 1));
  EXPECT_EQ(TakeObservation().outage_duration, 3s);
}

TEST_F(AvailabilityHistoryTest, LaggingHighWatermarkOfANewLeaderIsNoSilence) {
  const auto fetch_from_leader = [this](Duration time, int64_t log_end_offset) {
    if (state_.StartLogEndCheck(/*is_periodic_check=*/false)) state_.SetLogEndOffset(log_end_offset);
    AcceptResponse(time);
  };
  for (const Duration time : {0ms, 200ms}) fetch_from_leader(time, 0);
  EXPECT_EQ(TakeObservation().silence, 200ms);
  state_.ForgetConfirmation();
  state_.SetLogEndOffset(std::nullopt);
  for (const Duration time : {400ms, 600ms}) fetch_from_leader(time, 1);
  EXPECT_EQ(TakeObservation().silence, 0s);
}

TEST_F(AvailabilityHistoryTest, LeaderChangeIsReportedTogetherWithItsOutage) {
  AcceptResponse(0s);
  state_.availability().RecordLeaderChange();
  EXPECT_FALSE(TakeObservation().has_new_leader);
  AcceptResponse(9s);
  const PartitionObservation observation = TakeObservation();
  EXPECT_TRUE(observation.has_new_leader);
  EXPECT_EQ(observation.outage_duration, 9s);
}

TEST_F(AvailabilityHistoryTest, BacklogDoesNotHideRejectedWrites) {
  for (int64_t offset = 0; offset <= 6; ++offset) {
    state_.SetRejectsWrites(offset > 0 && offset < 6);
    AcceptResponse(offset * 500ms, MakeFetched(MakeBatch({offset, {"a"}}), 100));
  }
  EXPECT_EQ(TakeObservation().outage_duration, 3s);
}

TEST_F(AvailabilityHistoryTest, StatusResponsesShowOnlyRealOutages) {
  AcceptResponse(0s);
  for (const Duration time : {500ms, 1000ms, 1500ms, 2000ms, 4000ms, 4500ms}) {
    state_.AcceptStatusResponse({.high_watermark = 5}, PrefetchState::TimePoint(time));
  }
  const PartitionObservation observation = TakeObservation();
  EXPECT_EQ(observation.outage_duration, 2s);
  EXPECT_EQ(observation.silence, 0s);
}

}  // namespace
}  // namespace lockstep
