#include "native/aggregate/distinct_run.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "state/value_set.h"

namespace lockstep {
namespace {

constexpr int kPartitionBits = 8;
constexpr size_t kPartitionCount = size_t{1} << kPartitionBits;

// A run starts with this. Each entry of a partition is a value's index as uint32_t, and the value as in a ValueSet.
struct RunHeader {
  uint32_t value_count = 0;
  std::array<uint32_t, kPartitionCount + 1> offsets{};
};

template <typename Function>
void ForEachEntry(std::string_view entries, Function function) {
  for (ByteReader reader(entries); !reader.remaining().empty();) {
    const auto index = reader.Read<uint32_t>();
    function(index, reader.ReadString());
  }
}

// Returns, for each run and each of its values, whether no earlier run has that value.
std::vector<std::vector<bool>> FindFirstOccurrences(std::span<const PagePtr> runs, size_t max_bytes) {
  std::vector<RunHeader> headers(runs.size());
  std::vector<std::vector<bool>> is_first(runs.size());
  std::array<size_t, kPartitionCount + 1> total_offsets{};
  for (size_t run = 0; run < runs.size(); ++run) {
    runs[run]->ReadPart(0, {reinterpret_cast<char*>(&headers[run]), sizeof(RunHeader)});
    is_first[run].resize(headers[run].value_count);
    std::ranges::transform(total_offsets, headers[run].offsets, total_offsets.begin(), std::plus<size_t>());
  }
  std::string entries;
  absl::flat_hash_set<std::string_view> values;
  for (size_t begin = 0, end = 1; begin < kPartitionCount; begin = end++) {
    while (end < kPartitionCount && total_offsets[end + 1] - total_offsets[begin] <= max_bytes) ++end;
    const size_t previous_value_count = values.size();
    values.clear();
    values.reserve(previous_value_count);
    entries.resize(total_offsets[end] - total_offsets[begin]);
    char* cursor = entries.data();
    for (size_t run = 0; run < runs.size(); ++run) {
      const size_t size = headers[run].offsets[end] - headers[run].offsets[begin];
      if (size != 0) runs[run]->ReadPart(headers[run].offsets[begin], {cursor, size});
      ForEachEntry({std::exchange(cursor, cursor + size), size}, [&](uint32_t index, std::string_view value) {
        is_first[run].at(index) = values.insert(value).second;
      });
    }
  }
  return is_first;
}

}  // namespace

std::string EncodeRun(std::string_view serialized_set) {
  RunHeader header;
  header.offsets[0] = sizeof(RunHeader);
  std::vector<uint8_t> partitions;
  for (std::string_view suffix = serialized_set; !suffix.empty();) {
    const size_t old_size = suffix.size();
    const std::string_view value = TakeFirstValue(suffix);
    partitions.push_back(XXH3_64bits(value.data(), value.size()) >> (64 - kPartitionBits));
    header.offsets[partitions.back() + 1] += sizeof(uint32_t) + old_size - suffix.size();
  }
  header.value_count = partitions.size();
  std::partial_sum(header.offsets.begin(), header.offsets.end(), header.offsets.begin());
  std::string run(header.offsets.back(), '\0');
  std::memcpy(run.data(), &header, sizeof(header));
  for (uint32_t index = 0; index < header.value_count; ++index) {
    const std::string_view suffix = serialized_set;
    TakeFirstValue(serialized_set);
    uint32_t& offset = header.offsets[partitions[index]];
    std::memcpy(&run[offset], &index, sizeof(index));
    offset += sizeof(index) + suffix.copy(&run[offset + sizeof(index)], suffix.size() - serialized_set.size());
  }
  return run;
}

std::string ComputeRunReference(std::string_view run, uint64_t key_hash) {
  std::string reference(kRunReferencePrefix);
  ByteWriter(reference).Write(XXH3_128bits_withSeed(run.data(), run.size(), key_hash));
  return reference;
}

uint64_t CountDistinctValues(std::span<const PagePtr> runs, size_t max_bytes) {
  uint64_t count = 0;
  for (const std::vector<bool>& flags : FindFirstOccurrences(runs, max_bytes)) count += std::ranges::count(flags, true);
  return count;
}

void ScanDistinctValues(std::span<const PagePtr> runs, size_t max_bytes,
                        absl::FunctionRef<void(std::string_view serialized_set)> consume) {
  const std::vector<std::vector<bool>> is_first = FindFirstOccurrences(runs, max_bytes);
  for (size_t run = 0; run < runs.size(); ++run) {
    const std::string bytes = runs[run]->Read();
    std::vector<std::string_view> values(is_first[run].size());
    ForEachEntry(std::string_view(bytes).substr(sizeof(RunHeader)),
                 [&](uint32_t index, std::string_view value) { values.at(index) = value; });
    std::string serialized_set;
    for (size_t index = 0; index < values.size(); ++index) {
      if (is_first[run][index]) ByteWriter(serialized_set).WriteString(values[index]);
    }
    consume(serialized_set);
  }
}

}  // namespace lockstep
