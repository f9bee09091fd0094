// Measures the Kafka source and sink of a job's first tables without the engine (journal/kafka-consumption.md and
// journal/kafka-sink.md).
//   kafka_client_bench consume JOB.sql     reads the bounded source without decoding
//   kafka_client_bench publish JOB.sql N   commits 50 units of N rows
//   kafka_client_bench librdkafka JOB.sql N   the same with one librdkafka producer for each transaction
#include <librdkafka/rdkafka.h>

#include <algorithm>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <mutex>

#include "cli/job_file.h"
#include "connectors/kafka/protocol/record_batch.h"
#include "connectors/sink_committer.h"
#include "store/unique_name.h"

namespace lockstep {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kTransactionCount = 50;
constexpr size_t kRowSize = 130;
constexpr int kTimeoutMs = 30'000;

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void MeasureConsumption(const Source& source) {
  const std::vector<PartitionInfo> partitions = source.ListPartitions({});
  const double start_cpu_seconds = GetCpuSeconds();
  const Clock::time_point start_time = Clock::now();
  std::mutex mutex;
  std::condition_variable wakeup;
  std::deque<int> readable_indexes;
  const auto mark_readable = [&](int index) {
    const std::scoped_lock lock(mutex);
    readable_indexes.push_back(index);
    wakeup.notify_one();
  };
  const std::unique_ptr<SourceSession> session = source.OpenSession(size_t{128} << 20);
  std::vector<std::unique_ptr<PartitionReader>> readers;
  for (int index = 0; index < std::ssize(partitions); ++index) {
    readers.push_back(session->OpenPartition(index, partitions[index], {}, [&, index] { mark_readable(index); }));
    mark_readable(index);
  }
  size_t record_count = 0;
  for (size_t open_count = readers.size(); open_count > 0;) {
    std::unique_lock lock(mutex);
    wakeup.wait(lock, [&] { return !readable_indexes.empty(); });
    std::unique_ptr<PartitionReader>& reader = readers[readable_indexes.front()];
    readable_indexes.pop_front();
    lock.unlock();
    while (reader) {
      const ReadResult result = reader->Read(256 << 10);
      if (result.status == ReadStatus::kFinished) reader.reset(), --open_count;
      if (!result.chunk) break;
      record_count += result.chunk->records.size();
    }
  }
  fmt::print("{} records: {:.1f} CPU-ns each, {:.2f} s\n", record_count,
             (GetCpuSeconds() - start_cpu_seconds) * 1e9 / static_cast<double>(record_count),
             std::chrono::duration<double>(Clock::now() - start_time).count());
}

void MeasureTransactions(const std::function<void(uint64_t checkpoint_id)>& commit) {
  commit(1);  // Connects.
  const double start_cpu_seconds = GetCpuSeconds();
  std::vector<double> latencies_ms;
  for (int index = 0; index < kTransactionCount; ++index) {
    const Clock::time_point start_time = Clock::now();
    commit(index + 2);
    latencies_ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
  }
  std::ranges::sort(latencies_ms);
  fmt::print("per transaction: {:.2f} CPU-ms, median {:.1f} ms, maximum {:.1f} ms\n",
             (GetCpuSeconds() - start_cpu_seconds) * 1e3 / kTransactionCount, latencies_ms[kTransactionCount / 2],
             latencies_ms.back());
}

void MeasurePublisher(const Sink& sink, int row_count) {
  std::string body;
  AppendNullableBytes({}, body);
  AppendNullableBytes(std::string(kRowSize, 'x'), body);
  std::string staged_bytes;
  for (ByteWriter writer(staged_bytes); row_count > 0; --row_count) {
    writer.WriteVarint(0);
    writer.WriteString(body + '\0');
  }
  const std::string job_id = GenerateUniqueName();
  sink.GetCommitter().Claim({.job_id = job_id});
  const std::unique_ptr<SinkPublisher> publisher = sink.GetCommitter().CreatePublisher({job_id, 0, [] {}});
  MeasureTransactions([&](uint64_t id) { publisher->Publish({id, {[&] { return staged_bytes; }}}); });
}

void MeasureLibrdkafkaProducer(const TableDefinition& table, int row_count) {
  const auto check = [](rd_kafka_error_t* error) {
    if (error != nullptr) throw JobError("{}", rd_kafka_error_string(error));
  };
  std::string row(kRowSize, 'x');
  MeasureTransactions([&](uint64_t /*checkpoint_id*/) {
    rd_kafka_conf_t* conf = rd_kafka_conf_new();
    rd_kafka_conf_set(conf, "bootstrap.servers", table.options.at("properties.bootstrap.servers").value.c_str(),
                      nullptr, 0);
    rd_kafka_conf_set(conf, "transactional.id", "lockstep-bench", nullptr, 0);
    rd_kafka_conf_set(conf, "queue.buffering.max.messages", "10000000", nullptr, 0);
    const std::shared_ptr<rd_kafka_t> producer(rd_kafka_new(RD_KAFKA_PRODUCER, conf, nullptr, 0), rd_kafka_destroy);
    const std::shared_ptr<rd_kafka_topic_t> topic(
        rd_kafka_topic_new(producer.get(), table.options.at("topic").value.c_str(), nullptr), rd_kafka_topic_destroy);
    check(rd_kafka_init_transactions(producer.get(), kTimeoutMs));
    check(rd_kafka_begin_transaction(producer.get()));
    for (int index = 0; index < row_count; ++index) {
      rd_kafka_produce(topic.get(), RD_KAFKA_PARTITION_UA, 0, row.data(), row.size(), nullptr, 0, nullptr);
    }
    check(rd_kafka_commit_transaction(producer.get(), kTimeoutMs));
  });
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) {
  if (argument_count < 3)
    return fmt::print(stderr, "usage: {} consume|publish|librdkafka JOB.sql [ROWS]\n", arguments[0]), 2;
  const std::string_view mode = arguments[1];
  const lockstep::JobFile job = lockstep::LoadJobFile(arguments[2]);
  const int row_count = argument_count > 3 ? std::stoi(arguments[3]) : 1;
  if (mode == "consume") lockstep::MeasureConsumption(*job.connectors.sources.begin()->second);
  if (mode == "publish") lockstep::MeasurePublisher(*job.connectors.sinks.begin()->second, row_count);
  if (mode == "librdkafka") lockstep::MeasureLibrdkafkaProducer(*job.plan.queries.front().sink, row_count);
}
