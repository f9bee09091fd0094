#include "cluster/publishing/publisher_assignment.h"

#include <gtest/gtest.h>

#include <set>

namespace lockstep {
namespace {

std::set<int> ListWriterNodes(int sink_count, int writer_count, int node_count) {
  std::set<int> nodes;
  for (int index = 0; index < sink_count * writer_count; ++index) {
    for (int node = 0; node < node_count; ++node) {
      if (OwnsWriter(index % sink_count, index / sink_count, node, node_count)) nodes.insert(node);
    }
  }
  return nodes;
}

TEST(PublisherAssignmentTest, WriterNodesFollowTheVolume) {
  EXPECT_EQ(ListWriterNodes(40, 1, 5).size(), 5);
  EXPECT_EQ(ListWriterNodes(40, 1, 1000).size(), 8);
  EXPECT_EQ(ListWriterNodes(40, 4, 1000).size(), 32);
}

TEST(PublisherAssignmentTest, WritersOfOneSinkHaveDifferentNodes) {
  for (int count = 1; count <= 32; ++count) EXPECT_EQ(ListWriterNodes(1, count, count).size(), count);
}

}  // namespace
}  // namespace lockstep
