#include <gtest/gtest.h>

#include "connectors/kafka/source/prefetch_state.h"
#include "kafka/batch_fixture.h"

namespace lockstep {
namespace {

// The job has read up to offset 2 in leader epoch 1, and the leader's epoch 0 ends at `diverging_offset`.
PrefetchState ReportDivergence(int64_t diverging_offset) {
  PrefetchState state(std::make_shared<KafkaPartition>(), {.offset = 2, .previous_epoch = 1}, true);
  state.AcceptResponse({.diverging_offset = diverging_offset}, {});
  return state;
}

TEST(LogDivergenceTest, ShorterLogFails) { EXPECT_THROW(ReportDivergence(1), JobError); }

TEST(LogDivergenceTest, ReplacedRecordFails) {
  PrefetchState state = ReportDivergence(2);
  EXPECT_EQ(state.MakeFetch(2, 1000).offset, 1);
  const std::string batch = MakeBatch({.base_offset = 1, .values = {"a"}, .leader_epoch = 0});
  EXPECT_THROW(state.AcceptResponse(MakeFetched(batch), {}), JobError);
}

TEST(LogDivergenceTest, CompactedEpochContinues) {
  PrefetchState state = ReportDivergence(2);
  EXPECT_EQ(state.MakeFetch(2, 1000).last_fetched_epoch, -1);
  EXPECT_TRUE(state.AcceptResponse(MakeFetched(MakeBatch({.base_offset = 2, .values = {"a"}, .leader_epoch = 2})), {}));
  EXPECT_EQ(state.MakeFetch(2, 1000).offset, 3);
  EXPECT_EQ(state.MakeFetch(2, 1000).last_fetched_epoch, 2);
}

PrefetchState StartAtListedOffset() {
  const KafkaPartition partition{.start_offset = 100, .start_leader_epoch = 3};
  return {std::make_shared<KafkaPartition>(KafkaPartition::FromInfo(partition.ToInfo())), {.offset = 100}, true};
}

TEST(LogDivergenceTest, TruncationBelowTheStartOffsetFails) {
  PrefetchState state = StartAtListedOffset();
  EXPECT_EQ(state.MakeFetch(4, 1000).last_fetched_epoch, 3);
  EXPECT_THROW(state.AcceptResponse({.diverging_offset = 50}, {}), JobError);
}

TEST(LogDivergenceTest, ListedEpochWithoutRecordsContinues) {
  PrefetchState state = StartAtListedOffset();
  state.AcceptResponse({.diverging_offset = 100}, {});
  EXPECT_EQ(state.MakeFetch(4, 1000).offset, 100);
  EXPECT_EQ(state.MakeFetch(4, 1000).last_fetched_epoch, -1);
}

TEST(LogDivergenceTest, TruncationBelowTheEndOfASkipFails) {
  const LogPosition end{.offset = 100, .max_previous_epoch = 3};
  PrefetchState state(std::make_shared<KafkaPartition>(), {}, true);
  state.ResumeAt(end);
  EXPECT_EQ(state.MakeFetch(4, 1000).last_fetched_epoch, 3);
  EXPECT_THROW(state.AcceptResponse({.diverging_offset = 50}, {}), JobError);

  for (const std::string& token : {MakeResumeToken({}, end), MakeResumeToken(end, {101, 3})}) {
    PrefetchState restored_state(std::make_shared<KafkaPartition>(), ResolveReadPosition({}, {token, 100}), true);
    EXPECT_EQ(restored_state.MakeFetch(4, 1000).last_fetched_epoch, 3);
    restored_state.AcceptResponse({.diverging_offset = 100}, {});
    EXPECT_EQ(restored_state.MakeFetch(4, 1000).offset, 100);
  }
}

TEST(LogDivergenceTest, OnlyTheFirstFetchMayBeginInsideABatch) {
  PrefetchState state(std::make_shared<KafkaPartition>(), {.offset = 1}, true);
  EXPECT_TRUE(state.AcceptResponse(MakeFetched(MakeBatch({.base_offset = 0, .values = {"a", "b"}})), {}));
  const std::string overlapping_batch = MakeBatch({.base_offset = 1, .values = {"c", "d"}});
  EXPECT_FALSE(state.AcceptResponse(MakeFetched(overlapping_batch), {}));
  EXPECT_EQ(state.gap(), PrefetchState::Gap::kCorruptBatch);
}

TEST(LogDivergenceTest, FetchAfterACheckpointAtABatchEndMayNotBeginEarlier) {
  const std::string token = MakeResumeToken({}, {.offset = 2, .is_batch_end = true});
  EXPECT_FALSE(ResolveReadPosition({}, {token, 1}).is_batch_end);
  PrefetchState state(std::make_shared<KafkaPartition>(), ResolveReadPosition({}, {token, 2}), true);
  EXPECT_FALSE(state.AcceptResponse(MakeFetched(MakeBatch({.base_offset = 1, .values = {"c", "d"}})), {}));
  EXPECT_EQ(state.gap(), PrefetchState::Gap::kCorruptBatch);
}

TEST(LogDivergenceTest, LastBatchAfterAGapIsReadOnlyIfItsLastOffsetHasIt) {
  const std::string batch = MakeBatch({.base_offset = 4, .values = {"a", "b"}});
  for (const std::string& probed_batch : {batch, MakeBatch({.base_offset = 4, .values = {"c", "d"}})}) {
    PrefetchState state(std::make_shared<KafkaPartition>(), {}, true);
    EXPECT_TRUE(state.AcceptResponse(MakeFetched(MakeBatch({0, {"x"}}) + batch, 10), {}));
    EXPECT_FALSE(state.AcceptResponse(MakeFetched("", 10), {}));
    EXPECT_EQ(state.MakeFetch(0, 1000).offset, 5);
    EXPECT_FALSE(state.AcceptResponse(MakeFetched(probed_batch, 10), {}));
    EXPECT_EQ(state.MakeFetch(0, 1000).offset, 1);
    EXPECT_EQ(state.AcceptResponse(MakeFetched(batch, 10), {}), probed_batch == batch);
    EXPECT_EQ(state.gap() == PrefetchState::Gap::kCorruptBatch, probed_batch != batch);
  }
}

}  // namespace
}  // namespace lockstep
