// Times the least work of each stage of Vireo's job alone on one core, and prints ns per event. It is hard-coded to
// the generator's records and checks nothing. Usage: roofline_probe INPUT_DIRECTORY
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <map>
#include <numeric>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/file_descriptor.h"
#include "formats/text/digit_run.h"

namespace lockstep {
namespace {

constexpr size_t kMaxEventCount = 32'000'000;
constexpr size_t kReadSize = 256 << 10;

using UserId = std::array<char, 36>;

// Zeroed and resident, in huge pages. It is never freed.
template <typename T>
T* AllocateArray(size_t count) {
  void* memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  LOCKSTEP_CHECK(memory != MAP_FAILED, "cannot allocate {} bytes", count * sizeof(T));
  madvise(memory, count * sizeof(T), MADV_HUGEPAGE);
  return static_cast<T*>(std::memset(memory, 0, count * sizeof(T)));
}

std::map<std::string, double> seconds_by_stage;

template <typename Function>
void TimeStage(const std::string& stage, const Function& function) {
  const std::clock_t start = std::clock();
  RunVectorized(function);
  seconds_by_stage[stage] += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

struct Bids {
  size_t count = 0;
  std::vector<size_t> partition_starts = {0};
  int64_t* items = AllocateArray<int64_t>(kMaxEventCount);
  int64_t* bidders = AllocateArray<int64_t>(kMaxEventCount);
  int64_t* prices = AllocateArray<int64_t>(kMaxEventCount);
  int64_t* times = AllocateArray<int64_t>(kMaxEventCount);
  int64_t* other_fields = AllocateArray<int64_t>(kMaxEventCount);
  double* scores = AllocateArray<double>(kMaxEventCount);
  UserId* users = AllocateArray<UserId>(kMaxEventCount);
};

// Reads one record whose layout is known.
struct Cursor {
  template <size_t Size>
  LOCKSTEP_INLINE Cursor& Expect(const char (&literal)[Size]) {
    if (std::memcmp(position, literal, Size - 1) != 0) std::abort();
    position += Size - 1;
    return *this;
  }

  LOCKSTEP_INLINE int64_t ReadInteger() {
    const size_t count = std::countr_one(ByteBlock<32>(position).FindDigits());
    const size_t high_count = count > kMaxDigitRunSize ? count - kMaxDigitRunSize : 0;
    uint64_t value = ConvertDigits(position + high_count, count - high_count);
    if (high_count > 0) value += ConvertDigits(position, high_count) * kUint64PowersOfTen[kMaxDigitRunSize];
    position += count;
    return static_cast<int64_t>(value);
  }

  LOCKSTEP_INLINE int64_t ReadFixedPoint(int64_t unit) {
    const int64_t whole = ReadInteger();
    return whole * unit + Expect(".").ReadInteger();
  }

  // Returns its start.
  LOCKSTEP_INLINE const char* SkipString() {
    return std::exchange(position,
                         position + std::countr_zero(ByteBlock<64>(position).FindBelowOrAnyOf(' ', '"', '\\')));
  }

  const char* position;
};

LOCKSTEP_INLINE inline int64_t ConvertTimeOfDay(const char* text) {
  const auto read_pair = [&](int index) { return int64_t{text[index] - '0'} * 10 + text[index + 1] - '0'; };
  return (read_pair(11) * 3600 + read_pair(14) * 60 + read_pair(17)) * 1000 + read_pair(20) * 10 + text[22] - '0';
}

LOCKSTEP_INLINE inline void DecodeBid(Cursor& cursor, Bids& bids) {
  const size_t row = bids.count++;
  int64_t others = cursor.Expect(R"({"bid_id":)").ReadInteger();
  bids.items[row] = cursor.Expect(R"(,"item_id":)").ReadInteger();
  bids.bidders[row] = cursor.Expect(R"(,"bidder_id":)").ReadInteger();
  others ^= cursor.Expect(R"(,"campaign_id":)").ReadInteger();
  bids.users[row] = LoadUnaligned<UserId>(cursor.Expect(R"(,"user_id":")").SkipString());
  others ^= *cursor.Expect(R"(","channel":")").SkipString();
  others ^= *cursor.Expect(R"(","country":")").SkipString();
  others ^= *cursor.Expect(R"(","device":")").SkipString();
  bids.prices[row] = cursor.Expect(R"(","price":)").ReadFixedPoint(10'000);
  bids.scores[row] = static_cast<double>(cursor.Expect(R"(,"fraud_score":)").ReadFixedPoint(1'000'000)) / 1e6;
  const bool is_win = *cursor.Expect(R"(,"is_win":)").position == 't';
  cursor.position += is_win ? 4 : 5;
  bids.times[row] = ConvertTimeOfDay(cursor.Expect(R"(,"event_time":")").SkipString());
  bids.other_fields[row] = others ^ int64_t { is_win };
  cursor.Expect("\"}\n");
}

void ReadPartition(const std::filesystem::path& path, Bids& bids) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  static char* const kBuffer = AllocateArray<char>(2 * kReadSize);
  for (off_t offset = 0; bids.count + kReadSize < kMaxEventCount;) {
    ssize_t size = 0;
    TimeStage("read", [&] { size = pread(file.get(), kBuffer, kReadSize, offset); });
    if (size <= 0) break;
    while (kBuffer[size - 1] != '\n') --size;
    offset += size;
    TimeStage("decode", [&]() LOCKSTEP_INLINE {
      for (Cursor cursor{kBuffer}; cursor.position < kBuffer + size;) DecodeBid(cursor, bids);
    });
  }
  bids.partition_starts.push_back(bids.count);
}

// A counting sort of each epoch by watermark, and a gather of three columns.
void OrderBids(const Bids& bids) {
  constexpr int64_t kEpochMs = 50;
  auto* watermarks = AllocateArray<int64_t>(bids.count);
  std::vector<size_t> cursors(bids.partition_starts.begin(), bids.partition_starts.end() - 1);
  const auto get_max = [](int64_t left, int64_t right) { return std::max(left, right); };
  for (size_t index = 0; index < cursors.size(); ++index) {
    std::exclusive_scan(bids.times + cursors[index], bids.times + bids.partition_starts[index + 1],
                        watermarks + cursors[index], int64_t{0}, get_max);
  }
  auto* order = AllocateArray<uint32_t>(bids.count);
  auto* gathered = AllocateArray<int64_t>(bids.count);
  int64_t epoch = *std::min_element(bids.times, bids.times + bids.count);
  TimeStage("order", [&]() LOCKSTEP_INLINE {
    for (size_t done_count = 0; done_count < bids.count; epoch += kEpochMs) {
      const auto visit_rows = [&](bool consumes, const auto& visit) {
        for (size_t index = 0; index < cursors.size(); ++index) {
          size_t row = cursors[index];
          for (; row < bids.partition_starts[index + 1] && watermarks[row] < epoch + kEpochMs; ++row)
            visit(row, std::max<int64_t>(watermarks[row] - epoch, 0));
          if (consumes) cursors[index] = row;
        }
      };
      std::array<uint32_t, kEpochMs + 1> offsets{};
      visit_rows(false, [&](size_t /*row*/, int64_t bucket) { ++offsets[bucket + 1]; });
      std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
      visit_rows(true, [&](size_t row, int64_t bucket) { order[offsets[bucket]++] = row; });
      for (const int64_t* column : {bids.times, bids.bidders, bids.prices}) {
        for (size_t index = 0; index < offsets.back(); ++index) gathered[index] = column[order[index]];
      }
      done_count += offsets.back();
    }
  });
}

// Returns each key's slot, from a table of 2^`bits` entries that is probed in prefetched groups.
template <typename Key>
const uint32_t* LookUpKeys(const std::string& stage, std::span<const Key> keys, int bits) {
  constexpr size_t kGroupSize = 1024;
  const size_t mask = (size_t{1} << bits) - 1;
  auto* table = AllocateArray<uint32_t>(mask + 1);
  auto* stored_keys = AllocateArray<Key>(mask + 1);
  auto* slots = AllocateArray<uint32_t>(keys.size());
  TimeStage(stage, [&]() LOCKSTEP_INLINE {
    uint32_t key_count = 0;
    std::array<size_t, kGroupSize> homes;
    for (size_t first = 0; first < keys.size(); first += kGroupSize) {
      const size_t size = std::min(kGroupSize, keys.size() - first);
      for (size_t index = 0; index < size; ++index) {
        homes[index] = XXH3_64bits(&keys[first + index], sizeof(Key)) & mask;
        __builtin_prefetch(&table[homes[index]]);
      }
      for (size_t index = 0; index < size; ++index) __builtin_prefetch(&stored_keys[table[homes[index]]]);
      for (size_t index = 0; index < size; ++index) {
        size_t entry = homes[index];
        while (table[entry] != 0 && stored_keys[table[entry]] != keys[first + index]) entry = (entry + 1) & mask;
        if (table[entry] == 0) stored_keys[table[entry] = ++key_count] = keys[first + index];
        LOCKSTEP_CHECK(key_count < mask, "more than {} keys", mask);
        slots[first + index] = table[entry];
      }
    }
  });
  return slots;
}

void AggregateBids(const Bids& bids) {
  constexpr int kBidderBits = 17;
  constexpr int kUserBits = 22;
  const uint32_t* bidder_slots = LookUpKeys<int64_t>("bidder_lookup", {bids.bidders, bids.count}, kBidderBits);
  LookUpKeys<int64_t>("item_lookup", {bids.items, bids.count}, 20);
  LookUpKeys<UserId>("user_lookup", {bids.users, bids.count}, kUserBits);
  auto* sums = AllocateArray<double>(4 << kBidderBits);
  TimeStage("update", [&]() LOCKSTEP_INLINE {
    for (size_t row = 0; row < bids.count; ++row)
      sums[(bids.times[row] / 10'000 & 3) << kBidderBits | bidder_slots[row]] += bids.scores[row];
  });
}

}  // namespace
}  // namespace lockstep

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: roofline_probe INPUT_DIRECTORY\n");
    return 2;
  }
  lockstep::Bids bids;
  for (const auto& entry : std::filesystem::directory_iterator(argv[1])) lockstep::ReadPartition(entry.path(), bids);
  lockstep::OrderBids(bids);
  lockstep::AggregateBids(bids);
  for (const auto& [stage, seconds] : lockstep::seconds_by_stage) {
    fmt::print("{} {:.1f}\n", stage, seconds * 1e9 / static_cast<double>(bids.count));
  }
}
