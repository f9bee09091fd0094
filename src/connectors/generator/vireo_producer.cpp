#include "connectors/generator/vireo_producer.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <numeric>

#include "connectors/generator/topic_producer.h"
#include "connectors/source.h"
#include "types/calendar.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr size_t kBufferSize = 256 << 10;
constexpr size_t kMaxLineSize = VireoPartition::kMaxRecordSize + 64;
// The arrival times in one batch, when the producer does not wait for the clock.
constexpr int64_t kBacklogBatchDurationMs = 200;
// A partition gets one batch in each round trip, so this bounds the rate at which a live producer catches up.
constexpr size_t kMaxLiveBatchSize = 2 << 20;

struct IndexedPartition {
  int index;
  VireoPartition bids;
};

// Gives each thread partitions with about the same total rate, and calls `generate` with them.
template <typename Generate>
int64_t GenerateInParallel(const VireoParameters& parameters, int thread_count, const Generate& generate) {
  const std::vector<double> rates = ComputePartitionRates(parameters);
  std::vector<int> indexes(rates.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (const std::set<int>& selected = parameters.selected_partitions; !selected.empty()) {
    std::erase_if(indexes, [&](int index) { return !selected.contains(index); });
  }
  std::ranges::sort(indexes, std::greater(), [&](int index) { return rates[index]; });
  std::vector<std::vector<IndexedPartition>> shares(std::min<size_t>(thread_count, indexes.size()));
  std::vector<double> share_rates(shares.size());
  for (const int index : indexes) {
    const size_t share = std::ranges::min_element(share_rates) - share_rates.begin();
    shares[share].push_back({index, VireoPartition(parameters, index, rates[index])});
    share_rates[share] += rates[index];
  }
  std::vector<std::future<void>> results;
  results.reserve(shares.size());
  for (auto& share : shares) results.push_back(std::async(std::launch::async, [&] { generate(share); }));
  int64_t bid_count = 0;
  for (size_t share = 0; share < shares.size(); ++share) {
    results[share].get();
    for (const IndexedPartition& partition : shares[share]) bid_count += partition.bids.state().offset;
  }
  return bid_count;
}

// Writes the next bid and a line break to `output`, which has room for kMaxLineSize bytes. Returns the end.
char* WriteNextLine(VireoPartition& bids, const VireoFiles& files, char* output) {
  const int64_t arrival_ms = bids.GetNextArrivalMs();
  output = bids.WriteNextRecord(output);
  if (files.clock_offset_ms) {  // The field overwrites the closing brace.
    output = fmt::format_to(output - 1, R"(,"append_time":{}}})", arrival_ms + *files.clock_offset_ms);
  }
  *output++ = '\n';
  return output;
}

// Returns the next lines of `bids`, in `buffer`.
std::string_view GenerateLines(VireoPartition& bids, const VireoFiles& files, std::vector<char>& buffer) {
  buffer.resize(kBufferSize + kMaxLineSize);
  char* output = buffer.data();
  while (!bids.IsFinished() && output < buffer.data() + kBufferSize) {
    output = WriteNextLine(bids, files, output);
  }
  return {buffer.data(), output};
}

// Whether `lockstep generate --sample` keeps the bid for its own sake.
bool IsSampled(const VireoPartition::BidKeys& bid, uint64_t sample_divisor) {
  return bid.user_id_prefix % sample_divisor == 0 || bid.bidder_id % sample_divisor == 0;
}

// Each sampled bid follows the bid with the greatest timestamp before it, and so meets the same watermark as in the
// whole stream. Append order also needs that bid at the end of each tick of the default length.
void WriteSample(VireoPartition& bids, const VireoFiles& files, std::ostream& file) {
  const auto get_next_tick = [&] {
    return FloorDivide(bids.GetNextArrivalMs() + files.clock_offset_ms.value_or(0),
                       WatermarkOptions().tick_interval_ms);
  };
  char bid[kMaxLineSize];
  std::string watermark_line;  // Empty once it is written.
  int64_t max_event_ms = INT64_MIN;
  while (file && !bids.IsFinished()) {
    const int64_t tick = get_next_tick();
    char* end = WriteNextLine(bids, files, bid);
    const bool is_sampled = IsSampled(bids.last_bid_keys(), files.sample_divisor);
    if (is_sampled) file << std::exchange(watermark_line, {}) << std::string_view(bid, end);
    if (bids.last_bid_keys().event_ms > max_event_ms) {
      max_event_ms = bids.last_bid_keys().event_ms;
      if (!is_sampled) watermark_line.assign(bid, end);
    }
    if (files.clock_offset_ms && get_next_tick() > tick) file << std::exchange(watermark_line, {});
  }
}

// File-name order must be partition order.
std::string FormatFileName(const VireoParameters& parameters, int partition_index) {
  const size_t digit_count = std::max<size_t>(std::to_string(parameters.partition_count - 1).size(), 4);
  return fmt::format("part-{:0{}}.jsonl", partition_index, digit_count);
}

void CloseFile(std::ofstream& file, const std::filesystem::path& path) {
  file.close();
  if (!file) throw JobError("cannot write {}: {}", path.string(), std::system_category().message(errno));
}

// Returns the end of a line whose append_time stands for `step`, in a job with ticks of 1 ms.
std::string FormatStepField(int64_t step) {
  const int64_t tick_interval_ms = WatermarkOptions().tick_interval_ms;
  const int64_t step_index = step & kMaxStepIndex;
  if (step_index >= tick_interval_ms) {
    throw JobError("tick {} has more than {} steps, which a sample cannot represent", GetTick(step), tick_interval_ms);
  }
  return fmt::format(",\"append_time\":{}}}\n", GetTick(step) * tick_interval_ms + step_index);
}

// `files` has the shards of the users, and then those of the bidders. A step that raises the partition's watermark ends
// with a record in every file that has only the greatest event time.
void WriteShardedSample(VireoPartition& bids, const VireoSampleShards& shards,
                        const VireoSampleShards::StepAssigner& assign_step, std::span<std::ofstream> files) {
  std::optional<int64_t> step;
  std::string step_field;
  std::string event_time_field;  // Empty once it is written.
  int64_t max_event_ms = INT64_MIN;
  const auto end_step = [&] {
    if (event_time_field.empty()) return;
    for (std::ofstream& file : files) file << '{' << event_time_field << step_field;
    event_time_field.clear();
  };
  for (char buffer[VireoPartition::kMaxRecordSize]; !bids.IsFinished();) {
    if (const int64_t next_step = assign_step(bids.state().offset, bids.GetNextArrivalMs()); next_step != step) {
      end_step();
      step = next_step;
      step_field = FormatStepField(next_step);
    }
    const std::string_view bid(buffer, bids.WriteNextRecord(buffer) - 1);  // Without the closing brace.
    const auto write_if_sampled = [&](uint64_t key, size_t first_file_index) {
      if (key % shards.sample_divisor != 0) return;
      files[first_file_index + key / shards.sample_divisor % shards.shard_count] << bid << step_field;
    };
    const VireoPartition::BidKeys& keys = bids.last_bid_keys();
    write_if_sampled(keys.user_id_prefix, 0);
    write_if_sampled(keys.bidder_id, shards.shard_count);
    if (keys.event_ms > max_event_ms) {
      max_event_ms = keys.event_ms;
      event_time_field = bid.substr(bid.rfind(R"("event_time")"));
    }
  }
  end_step();
}

}  // namespace

int64_t WriteVireoFiles(const VireoParameters& parameters, const VireoFiles& files, int thread_count) {
  std::filesystem::create_directories(files.directory);
  return GenerateInParallel(parameters, thread_count, [&](std::vector<IndexedPartition>& partitions) {
    std::vector<char> buffer;
    for (auto& [index, bids] : partitions) {
      const std::filesystem::path path = files.directory / FormatFileName(parameters, index);
      std::ofstream file(path, std::ios::binary);
      if (files.sample_divisor > 1 && !IsSparsePartition(index)) WriteSample(bids, files, file);
      while (file && !bids.IsFinished()) file << GenerateLines(bids, files, buffer);
      CloseFile(file, path);
    }
  });
}

int64_t WriteVireoSampleShards(const VireoParameters& parameters, const VireoSampleShards& shards, int thread_count) {
  std::vector<std::filesystem::path> directories;
  for (const char* key_name : {"users", "bidders"}) {
    for (size_t index = 0; index < shards.shard_count; ++index) {
      directories.push_back(shards.directory / fmt::format("{}-{}/input/bid", key_name, index));
      std::filesystem::create_directories(directories.back());
    }
  }
  return GenerateInParallel(parameters, thread_count, [&](std::vector<IndexedPartition>& partitions) {
    for (auto& [partition_index, bids] : partitions) {
      const std::string name = FormatFileName(parameters, partition_index);
      std::vector<std::ofstream> files(directories.size());
      for (size_t index = 0; index < files.size(); ++index) files[index].open(directories[index] / name);
      WriteShardedSample(bids, shards, shards.create_step_assigner(partition_index), files);
      for (size_t index = 0; index < files.size(); ++index) CloseFile(files[index], directories[index] / name);
    }
  });
}

int64_t DiscardVireoBids(const VireoParameters& parameters, int thread_count) {
  return GenerateInParallel(parameters, thread_count, [](std::vector<IndexedPartition>& partitions) {
    std::vector<char> buffer;
    for (IndexedPartition& partition : partitions) {
      while (!partition.bids.IsFinished()) GenerateLines(partition.bids, {}, buffer);
    }
  });
}

int64_t ProduceVireoBids(const VireoParameters& parameters, const VireoTopic& topic, int thread_count) {
  ProducerOptions options(topic.name, topic.properties);
  if (topic.is_live) options.max_uncompressed_batch_size = kMaxLiveBatchSize;
  const int64_t step_ms = std::max(options.linger_ms, topic.is_live ? 0 : kBacklogBatchDurationMs);
  return GenerateInParallel(parameters, thread_count, [&](std::vector<IndexedPartition>& partitions) {
    TopicProducer producer(options, parameters.partition_count);
    char bid[VireoPartition::kMaxRecordSize];
    for (int64_t time_ms = parameters.start_ms; time_ms < parameters.end_ms;) {
      time_ms = std::min(time_ms + step_ms, parameters.end_ms);
      if (topic.is_live) absl::SleepFor(absl::FromUnixMillis(time_ms + topic.clock_offset_ms) - absl::Now());
      for (auto& [index, bids] : partitions) {
        while (bids.GetNextArrivalMs() < time_ms) {
          const int64_t send_time_ms = bids.GetNextArrivalMs() + topic.clock_offset_ms;
          producer.Append(index, send_time_ms, {bid, bids.WriteNextRecord(bid)});
        }
      }
      // A producer that has fallen behind fills its batches, as Kafka's own does. It still advances all partitions by
      // one step at a time, so that each request has a batch for each of them.
      const bool is_behind =
          topic.is_live && absl::ToUnixMillis(absl::Now()) - topic.clock_offset_ms >= time_ms + step_ms;
      if (!is_behind || time_ms == parameters.end_ms) producer.Flush();
    }
    producer.WaitForAcknowledgements();
  });
}

}  // namespace lockstep
