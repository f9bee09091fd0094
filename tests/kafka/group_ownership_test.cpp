#include "connectors/kafka/source/group_ownership.h"

#include <gtest/gtest.h>

#include "connectors/kafka/source/kafka_partition.h"

namespace lockstep {
namespace {

TEST(GroupOwnershipTest, JobTakesItsGroupBackFromOneThatStartedAtItsOffset) {
  const GroupOffset copy = PlanCommit("copy", "live", {{10, 20}}, {10, MakeCommitMetadata("live")}).value().value;
  EXPECT_EQ(copy.offset, 20);
  const GroupOffset live = PlanCommit("live", "", {{0, 15}}, copy).value().value;
  EXPECT_EQ(live.offset, 15);
  EXPECT_FALSE(PlanCommit("copy", "live", {{10, 30}}, live));
}

TEST(GroupOwnershipTest, OffsetWithoutAJobIdBelongsToAnUpgradedJobThatHasPassedIt) {
  const ConsumedRange upgraded{.offsets = {0, 20}, .has_legacy_start = true};
  EXPECT_EQ(PlanCommit("job", "", upgraded, {10, "lockstep"}).value().value.metadata, MakeCommitMetadata("job"));
  EXPECT_FALSE(PlanCommit("job", "", upgraded, {21, "lockstep"}));
  EXPECT_EQ(PlanCommit("job.copy", "", upgraded, {10, "lockstep"}).value().value.offset, 10);
  EXPECT_EQ(PlanCommit("job", "", {{0, 20}}, {10, "lockstep"}).value().value.offset, 10);
  for (const char* predecessor : {"unnamed", "earlier", kAnyPredecessor}) {
    EXPECT_EQ(PlanCommit("job", predecessor, {{10, 20}}, {10, "lockstep"}).value().value.offset, 20);
  }
  EXPECT_FALSE(PlanCommit("job", "", {{0, 9}}, {10, "lockstep"}));
  EXPECT_FALSE(PlanCommit("job", "", {{11, 20}}, {10, "lockstep"}));
  EXPECT_FALSE(PlanCommit("job", "", {{10, 20}}, {10, ""}));
}

TEST(GroupOwnershipTest, OnlyADescriptorOfAnEarlierReleaseHasALegacyStart) {
  PartitionInfo info = KafkaPartition{.topic = "events", .start_offset = 4}.ToInfo();
  EXPECT_FALSE(KafkaPartition::FromInfo(info).has_legacy_start);
  info.descriptor.resize(info.descriptor.size() - 2 * sizeof(int32_t));  // Release 0.2.0 ends it after `stop_offset`.
  const KafkaPartition rewritten = KafkaPartition::FromInfo(KafkaPartition::FromInfo(info).ToInfo());
  EXPECT_TRUE(rewritten.has_legacy_start);
  EXPECT_EQ(rewritten.start_offset, 4);
  EXPECT_EQ(rewritten.requested_start_offset, -1);
}

TEST(GroupOwnershipTest, CandidateTakesTheGroupOnlyOnceItNamesTheLastOwner) {
  const PlannedCommit trial = PlanCommit("third", "first", {{10, 20}}, {10, "lockstep first second"}).value();
  EXPECT_EQ(trial.value.offset, 10);
  EXPECT_EQ(trial.owner_id, "second");
  for (const char* predecessor : {"second", kAnyPredecessor}) {
    const GroupOffset successor = PlanCommit("third", predecessor, {{10, 30}}, trial.value).value().value;
    EXPECT_EQ(successor.offset, 30);
    EXPECT_EQ(successor.metadata, "lockstep first second third");
  }
}

TEST(GroupOwnershipTest, OverwrittenOwnerIsListedOnceAndCannotTakeItsGroupBack) {
  const std::string metadata = MakeOverwriteMetadata("second", MakeCommitMetadata("first"));
  EXPECT_EQ(metadata, "lockstep overwritten second !first");
  EXPECT_EQ(MakeOverwriteMetadata("second", metadata), metadata);
  EXPECT_FALSE(PlanCommit("first", "", {{0, 30}}, {20, metadata}));
}

}  // namespace
}  // namespace lockstep
