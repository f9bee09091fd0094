#include <gtest/gtest.h>

#include <map>
#include <random>

#include "connectors/kafka/source/prefetch_state.h"
#include "kafka/batch_fixture.h"

namespace lockstep {
namespace {

constexpr int64_t kRecordCount = 60;
constexpr char kLogAppendTimeAttribute = 8;

// A log with one record in each batch, of three transactional producers and a plain one. Batches are 2 s apart, or with
// LogAppendTime 40 minutes.
struct RandomLog {
  explicit RandomLog(std::mt19937_64& random) {
    const bool has_log_append_time = random() % 2 == 0;
    std::map<int64_t, int64_t> first_offsets;  // Of the open transactions, by producer id.
    for (int64_t offset = 0; offset < kRecordCount || !first_offsets.empty(); ++offset) {
      const int64_t producer_id =
          offset < kRecordCount ? static_cast<int64_t>(random() % 4) - 1 : first_offsets.begin()->first;
      const int64_t timestamp = (has_log_append_time ? 2'400'000 : 2000) * offset;
      const bool is_marker = first_offsets.contains(producer_id) && (offset >= kRecordCount || random() % 5 == 0);
      std::string& batch = batches.emplace_back(is_marker ? MakeTransactionMarker(offset, producer_id, true)
                                                          : MakeBatch({offset, {"a"}, producer_id}));
      StoreBigEndian(timestamp, &batch[27]);
      StoreBigEndian(timestamp, &batch[35]);
      if (has_log_append_time) batch[22] |= kLogAppendTimeAttribute;
      SealBatch(batch);
      if (is_marker) {
        marker_times[first_offsets.extract(producer_id).mapped()] = timestamp;
      } else if (producer_id >= 0) {
        first_offsets.try_emplace(producer_id, offset);
      }
    }
  }

  int64_t GetReadableTime(int64_t offset) const {
    int64_t time = kNoAppendTimestamp;
    for (const auto& [first_offset, marker_time] : marker_times) {
      if (first_offset <= offset) time = std::max(time, marker_time);
    }
    return time;
  }

  FetchedPartition Fetch(int64_t offset, int64_t batch_count) const {
    std::string bytes;
    for (int64_t index = offset; index < std::min(offset + batch_count, std::ssize(batches)); ++index)
      bytes += batches[index];
    return MakeFetched(bytes, std::ssize(batches));
  }

  std::vector<std::string> batches;
  std::map<int64_t, int64_t> marker_times;  // By the first offset of each transaction.
};

TEST(TransactionMarkersTest, ReadableTimesDoNotDependOnFetchesBudgetsOrRestarts) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const RandomLog log(random);
    const KafkaPartition partition{.stop_offset = static_cast<int64_t>(1 + random() % log.batches.size())};
    const auto draw_batch_count = [&] { return static_cast<int64_t>(1 + random() % 4); };
    for (ReadPosition position; position.offset < partition.stop_offset;) {
      const LogPosition start = ResolveReadPosition(partition, position);
      PrefetchState state(std::make_shared<KafkaPartition>(partition), start, /*reads_committed=*/true);
      state.RequireTransactionEnds(/*max_punctual_delay_ms=*/800);
      BatchCursor cursor(std::make_shared<KafkaPartition>(partition), start, {});
      const size_t budget = 1 + random() % 2000;
      while (!cursor.IsFinished() && random() % 20 != 0) {
        if (state.NeedsMarkerScan(budget)) {
          ASSERT_EQ(state.GetOpenTransactionAge({}), std::nullopt);
          if (random() % 10 == 0) {
            ASSERT_THROW(state.AcceptMarkerScan({.error = KafkaError::kOffsetOutOfRange}, {}), TransientError);
          } else {
            state.AcceptMarkerScan(log.Fetch(state.MakeMarkerScan(0).offset, draw_batch_count()), {});
          }
        } else if (state.CanFetch(budget)) {
          state.AcceptResponse(log.Fetch(state.MakeFetch(0, budget).offset, draw_batch_count()), {});
        }
        for (FetchedPartition& fetched : state.TakeFetches()) cursor.Append(std::move(fetched));
        cursor.AddTransactionEnds(state.TakeTransactionEnds());
        const size_t byte_count = cursor.buffered_byte_count();
        if (byte_count == 0) continue;
        const std::unique_ptr<KafkaChunk> chunk = cursor.ReadChunk(1 + random() % 300);
        state.Release(byte_count - cursor.buffered_byte_count());
        for (const Record& record : chunk->records) {
          ASSERT_EQ(chunk->readable_timestamp, log.GetReadableTime(record.offset))
              << "seed " << seed << ", offset " << record.offset;
        }
        position = {chunk->resume_token, chunk->next_offset};
      }
    }
  }
}

class HeldFetchTest : public testing::Test {
 protected:
  HeldFetchTest() {
    state_.RequireTransactionEnds(/*max_punctual_delay_ms=*/800);
    state_.AcceptResponse(MakeFetched(MakeBatch({0, {"a"}, 7}), 3), {});
    EXPECT_EQ(state_.GetStatus({}), ReadStatus::kPending);
    EXPECT_TRUE(state_.NeedsMarkerScan(1));
  }

  PrefetchState state_{std::make_shared<KafkaPartition>(), {}, /*reads_committed=*/true};
};

TEST_F(HeldFetchTest, IsReleasedIfCompactionHasRemovedItsMarker) {
  state_.AcceptMarkerScan(MakeFetched(MakeBatch({2, {"b"}}), 3), {});
  EXPECT_EQ(state_.TakeFetches().size(), 1);
  EXPECT_TRUE(state_.TakeTransactionEnds().empty());
}

TEST_F(HeldFetchTest, IsReleasedIfItsMarkerIsCorrupt) {
  std::string marker = MakeTransactionMarker(1, 7, true);
  marker[36] ^= 1;
  state_.AcceptMarkerScan(MakeFetched(marker, 3), {});
  EXPECT_EQ(state_.TakeFetches().size(), 1);
  EXPECT_TRUE(state_.TakeTransactionEnds().empty());
}

TEST_F(HeldFetchTest, IsReportedAsLostIfItHasExpiredDuringTheScan) {
  EXPECT_THROW(state_.AcceptMarkerScan({.error = KafkaError::kOffsetOutOfRange}, {}), TransientError);
  EXPECT_TRUE(state_.TakeFetches().empty());
  ASSERT_TRUE(state_.CanFetch(1));
  EXPECT_EQ(state_.MakeFetch(0, 1).offset, 0);
  state_.AcceptResponse({.error = KafkaError::kOffsetOutOfRange}, {});
  EXPECT_EQ(state_.gap(), PrefetchState::Gap::kOffsetOutOfRange);
}

TEST_F(HeldFetchTest, IsReleasedIfTheScanStaysEmpty) {
  state_.AcceptMarkerScan(MakeFetched("", 3), {});
  EXPECT_TRUE(state_.TakeFetches().empty());
  state_.AcceptMarkerScan(MakeFetched("", 3), PrefetchState::TimePoint(std::chrono::minutes(1)));
  EXPECT_EQ(state_.TakeFetches().size(), 1);
}

}  // namespace
}  // namespace lockstep
