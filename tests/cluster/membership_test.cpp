#include "cluster/membership.h"

#include <gtest/gtest.h>

#include "cluster/thread_environment.h"

namespace lockstep {
namespace {

proto::Member CreateMember(uint64_t node_id) {
  proto::Member member;
  member.set_node_id(node_id);
  member.set_weight(1);
  return member;
}

std::vector<uint64_t> ReplaceNodes(const std::vector<uint64_t>& excluded_ids,
                                   const std::vector<uint64_t>& joining_ids) {
  Membership membership(ThreadEnvironment::Create(1),
                        {CreateMember(1), CreateMember(2), CreateMember(3), CreateMember(4)});
  for (const uint64_t node_id : excluded_ids) membership.Exclude(node_id);
  for (const uint64_t node_id : joining_ids) membership.AddJoining(CreateMember(node_id));
  membership.ApplyPlannedChanges();
  std::vector<uint64_t> node_ids;
  for (const proto::Member& member : membership.members()) node_ids.push_back(member.node_id());
  return node_ids;
}

TEST(MembershipTest, JoiningNodesTakeTheIndexesOfExcludedOnes) {
  EXPECT_EQ(ReplaceNodes({2}, {5}), (std::vector<uint64_t>{1, 5, 3, 4}));
  EXPECT_EQ(ReplaceNodes({2, 4}, {5, 6, 7}), (std::vector<uint64_t>{1, 6, 3, 5, 7}));
  EXPECT_EQ(ReplaceNodes({4, 2}, {5}), (std::vector<uint64_t>{1, 5, 3}));
}

}  // namespace
}  // namespace lockstep
