#include <gtest/gtest.h>

#include <semaphore>

#include "connectors/connector.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

// A deferred watermark does not advance while its reader has a signal.
TEST(GeneratorSignalTest, SparsePartitionIsSignalledOnlyWithARecord) {
  constexpr int kSparsePartition = 63;
  const LogicalPlan plan = CompileJob(R"(
    CREATE TABLE bid (bidder_id BIGINT)
    WITH ('connector' = 'vireo-generator', 'partitions' = '64', 'seed' = '6', 'real-time' = 'true');
    CREATE TABLE output (bidder_id BIGINT) WITH ('connector' = 'blackhole');
    INSERT INTO output SELECT bidder_id FROM bid)");
  const JobConnectors connectors = CreateConnectors(plan, std::filesystem::current_path());
  const Source& source = *connectors.sources.at(0);
  std::counting_semaphore<> signals(0);
  const auto session = source.OpenSession(1 << 20);
  const auto reader = session->OpenPartition(kSparsePartition, source.ListPartitions({}).at(kSparsePartition), {},
                                             [&] { signals.release(); });
  while (reader->Read(1024).status == ReadStatus::kData) {
  }
  signals.acquire();
  EXPECT_EQ(reader->Read(1024).status, ReadStatus::kData);
}

}  // namespace
}  // namespace lockstep
