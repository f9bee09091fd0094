#include "connectors/kafka/source/group_ownership.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(GroupOwnershipTest, JobTakesItsGroupBackFromOneThatStartedAtItsOffset) {
  const GroupOffset copy = PlanCommit("copy", "live", {{10, 20}}, {10, MakeCommitMetadata("live")}).value().value;
  EXPECT_EQ(copy.offset, 20);
  const GroupOffset live = PlanCommit("live", "", {{0, 15}}, copy).value().value;
  EXPECT_EQ(live.offset, 15);
  EXPECT_FALSE(PlanCommit("copy", "live", {{10, 30}}, live));
}

TEST(GroupOwnershipTest, OffsetWithoutAJobIdBelongsToAJobThatHasPassedIt) {
  EXPECT_EQ(PlanCommit("job", "", {{0, 20}}, {10, "lockstep"}).value().value.metadata, MakeCommitMetadata("job"));
  EXPECT_FALSE(PlanCommit("job", "", {{0, 9}}, {10, "lockstep"}));
  EXPECT_FALSE(PlanCommit("job", "", {{11, 20}}, {10, "lockstep"}));
  EXPECT_FALSE(PlanCommit("job", "", {{10, 20}}, {10, ""}));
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

}  // namespace
}  // namespace lockstep
