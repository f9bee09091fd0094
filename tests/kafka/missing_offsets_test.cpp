#include <gtest/gtest.h>

#include <random>

#include "connectors/kafka/source/prefetch_state.h"
#include "kafka/batch_fixture.h"

namespace lockstep {
namespace {

constexpr int64_t kEndOffset = 40;

// Fetches a log with one record in each batch from a broker that often answers with nothing, and that cuts its
// responses off anywhere after the first batch. Returns the number of records before the first proven gap.
int64_t CountFetchedRecords(uint64_t seed, int64_t missing_offset) {
  std::mt19937_64 random(seed);
  PrefetchState state(std::make_shared<KafkaPartition>(), {}, /*reads_committed=*/true);
  state.SetStopsAtMissingOffsets(true);
  const size_t batch_size = MakeBatch({0, {"a"}}).size();
  size_t byte_count = 0;
  for (PrefetchState::TimePoint now; state.HasBacklog(); now += std::chrono::seconds(random() % 4)) {
    std::string batches;
    for (int64_t offset = state.MakeFetch(0, 1000).offset; offset < kEndOffset; ++offset) {
      if (offset != missing_offset) batches += MakeBatch({offset, {"a"}});
    }
    batches = batches.substr(0, random() % 3 == 0 ? batch_size + random() % (3 * batch_size) : 0);
    state.AcceptResponse(MakeFetched(batches, kEndOffset), now);
    for (const FetchedPartition& fetched : state.TakeFetches()) byte_count += fetched.batches.size();
    if (state.gap() == PrefetchState::Gap::kNone) continue;
    if (!state.corruption().has_empty_response) break;
    state.RetryGap(/*remote_end_offset=*/0);
  }
  return static_cast<int64_t>(byte_count / batch_size);
}

TEST(MissingOffsetsTest, EmptyResponsesProveNoGapInAnIntactLog) {
  for (uint64_t seed = 0; seed < 200; ++seed) ASSERT_EQ(CountFetchedRecords(seed, -1), kEndOffset) << "seed " << seed;
}

TEST(MissingOffsetsTest, NoFetchPassesAMissingOffset) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const auto missing_offset = static_cast<int64_t>(seed % (kEndOffset - 1));
    ASSERT_EQ(CountFetchedRecords(seed, missing_offset), missing_offset) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lockstep
