#include "runtime/spill/row_spiller.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <thread>

namespace lockstep {
namespace {

// Spills batches with random runs of 200 distinct strings. Returns the share of their bytes that was written.
double SpillAndVerifyBatches(RowSpiller& row_spiller, int seed) {
  std::mt19937 random(seed);
  std::deque<std::pair<SpilledRows, std::string>> live_batches;
  double written_bytes = 0;
  double total_bytes = 0;
  for (int batch_index = 0; batch_index < 200; ++batch_index) {
    std::string bytes;
    bytes.reserve(100 << 10);  // The views in `strings` must stay valid.
    std::vector<std::string_view> strings;
    for (size_t remaining_count = random() % 100, value = 0; remaining_count > 0; --remaining_count) {
      value = (strings.empty() || random() % 8 == 0 ? random() : value + 1) % 200;
      if (random() % 16 == 0) bytes += std::to_string(random());
      const size_t size = RowSpiller::kMinStringSize + 3 * value;
      bytes.append(size, static_cast<char>(value));
      strings.push_back(std::string_view(bytes).substr(bytes.size() - size));
    }
    if (bytes.empty()) continue;
    const SpilledRows& rows = live_batches.emplace_back(row_spiller.SpillBytes(bytes, strings), bytes).first;
    written_bytes += static_cast<double>(rows.page->size());
    total_bytes += static_cast<double>(bytes.size());
    if (live_batches.size() < 40) continue;
    std::swap(live_batches.front(), live_batches[random() % live_batches.size()]);
    EXPECT_TRUE(live_batches.front().first.ReadBytes() == live_batches.front().second) << "batch " << batch_index;
    live_batches.pop_front();
  }
  return written_bytes / total_bytes;
}

TEST(RowSpillerTest, BatchesShareStringsAndOutliveTheirFirstWriter) {
  RowSpiller row_spiller(GetProcessBufferManager());
  EXPECT_LT(SpillAndVerifyBatches(row_spiller, 1), 0.25);
}

TEST(RowSpillerTest, ConcurrentWritersReadTheirOwnBytes) {
  RowSpiller row_spiller(GetProcessBufferManager());
  const std::jthread other_writer([&] { SpillAndVerifyBatches(row_spiller, 2); });
  SpillAndVerifyBatches(row_spiller, 3);
}

TEST(RowSpillerTest, KeepsNoPageAlive) {
  RowSpiller row_spiller(GetProcessBufferManager());
  const std::string bytes(1000, 'x');
  const std::array<std::string_view, 1> strings = {bytes};
  const std::weak_ptr<const Page> page = row_spiller.SpillBytes(bytes, strings).page;
  EXPECT_TRUE(page.expired());
  EXPECT_EQ(row_spiller.SpillBytes(bytes, strings).ReadBytes(), bytes);
}

}  // namespace
}  // namespace lockstep
