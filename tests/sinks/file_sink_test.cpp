#include "connectors/filesystem/file_sink.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/bytes.h"
#include "connectors/sink_committer.h"
#include "connectors/sink_reader.h"
#include "plan/partition_keys.h"
#include "store/directory_store.h"
#include "store/volatile_file_system.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Its listings omit the keys that start with `omitted_prefix`.
class IncompletelyListedStore final : public ObjectStore {
 public:
  IncompletelyListedStore(std::shared_ptr<ObjectStore> store, std::string omitted_prefix)
      : store_(std::move(store)), omitted_prefix_(std::move(omitted_prefix)) {}

  bool Create(const std::string& key, std::span<const std::string_view> parts) override {
    return store_->Create(key, parts);
  }
  std::optional<std::string> Read(const std::string& key) override { return store_->Read(key); }
  std::optional<std::string> ReadRange(const std::string& key, uint64_t offset, uint64_t size) override {
    return store_->ReadRange(key, offset, size);
  }
  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after) override {
    std::vector<ObjectInfo> objects = store_->List(prefix, start_after);
    std::erase_if(objects, [&](const ObjectInfo& object) { return object.key.starts_with(omitted_prefix_); });
    return objects;
  }
  void Delete(const std::string& key) override { store_->Delete(key); }

 private:
  const std::shared_ptr<ObjectStore> store_;
  const std::string omitted_prefix_;
};

class FileSinkTest : public testing::Test {
 protected:
  void Publish(int shard_index, uint64_t checkpoint_id, const std::vector<std::string>& segments,
               const CheckpointHistory& history = {}) {
    OutputUnit unit{checkpoint_id};
    for (const std::string& segment : segments) unit.segment_loaders.emplace_back([&] { return segment; });
    sink_->GetCommitter().CreatePublisher({"job", shard_index, [] {}, history})->Publish(unit);
  }

  ClaimedDestination Claim(const std::string& job_id, uint64_t checkpoint_id, CheckpointHistory history = {}) {
    history.last_checkpoint_id = checkpoint_id;
    return sink_->GetCommitter().Claim({.job_id = job_id, .history = std::move(history)});
  }

  std::vector<std::string> ListKeys() {
    std::vector<std::string> keys;
    for (const ObjectInfo& object : store_->List("", "")) keys.push_back(object.key);
    return keys;
  }

  std::vector<std::string> ReadRows() {
    std::vector<std::string> rows;
    sink_->GetReader().ReadCommitted([&](std::string_view row) { rows.emplace_back(row); });
    return rows;
  }

  const TableDefinition table_{.name = "results",
                               .physical_columns = {{"id", {TypeKind::kInt}}},
                               .options = {{"path", {"output"}}, {"format", {"csv"}}}};
  OptionReader options_{table_};
  const std::shared_ptr<VolatileFileSystem> files_ = std::make_shared<VolatileFileSystem>();
  const std::shared_ptr<ObjectStore> store_ = OpenDirectoryStore("/output", files_);
  const std::shared_ptr<const Sink> sink_ = CreateFileSinkOnStore(options_, store_);
};

TEST_F(FileSinkTest, PublishingIsIdempotentDurableAndWritesNoEmptyFiles) {
  Claim("job", 0);
  Publish(0, 9, {"1\n", "", "2\n"});
  Publish(1, 9, {"3\n"});
  Publish(0, 9, {"1\n", "", "2\n"});
  Publish(0, 10, {""});
  Publish(1, 10, {});
  sink_->GetCommitter().PublishCompleteness({"job", 10, 2000});
  sink_->GetCommitter().PublishCompleteness({"job", 9, 1000});
  EXPECT_THAT(ListKeys(), ElementsAre("_lockstep/commit-000000000001.json", "_lockstep/commit-000000000002.json",
                                      "_lockstep/complete-000000000010.json", "_lockstep/id", "_lockstep/job",
                                      "part-job-000000000009-0-0.csv", "part-job-000000000009-1-0.csv"));
  files_->LosePower();
  EXPECT_THAT(ReadRows(), ElementsAre("1", "2", "3"));
}

TEST_F(FileSinkTest, AnInterruptedUnitOfSeveralFilesIsCompleted) {
  const std::string large = std::string(size_t{32} << 20, '1') + '\n';
  Publish(0, 1, {large});
  Publish(0, 1, {large, "2\n"});
  EXPECT_THAT(ListKeys(), ElementsAre("_lockstep/commit-000000000001.json", "part-job-000000000001-0-0.csv",
                                      "part-job-000000000001-0-1.csv"));
  EXPECT_EQ(ReadRows().size(), 2);
}

TEST_F(FileSinkTest, ClaimRefusesAnotherJobAndAnOlderCheckpoint) {
  Claim("job", 0);
  Publish(0, 10, {"1\n"});
  Claim("job", 10);
  EXPECT_THAT([&] { Claim("job", 9); }, ThrowsMessage<JobError>(HasSubstr("would repeat rows")));
  EXPECT_THAT([&] { Claim("other", 0); }, ThrowsMessage<JobError>(HasSubstr("belongs to another job")));
}

TEST_F(FileSinkTest, OnlyTheFirstOfTwoBranchesPublishes) {
  const CheckpointHistory original{.branch_ids = {{1, 0xa}}};
  const CheckpointHistory restored{.branch_ids = {{1, 0xa}, {6, 0xb}}};
  Claim("job", 0);
  Publish(0, 5, {"1\n"}, original);
  Claim("job", 5, restored);
  Claim("job", 40, original);
  for (uint64_t checkpoint_id = 6; checkpoint_id < 16; ++checkpoint_id) Publish(0, checkpoint_id, {"2\n"}, restored);
  const auto is_refused = ThrowsMessage<JobError>(HasSubstr("would repeat rows"));
  EXPECT_THAT([&] { Publish(1, 41, {"2\n"}, original); }, is_refused);
  EXPECT_THAT([&] { Claim("job", 40, original); }, is_refused);
  EXPECT_EQ(ReadRows().size(), 11);
  EXPECT_EQ(store_->List("_lockstep/commit-", "").size(), 4);
}

TEST_F(FileSinkTest, AFileThatAnotherCopyHasPublishedSinceTheReceiptIsNotCreatedAgain) {
  const SinkCommitter& committer = sink_->GetCommitter();
  const PublisherOptions original{"job", 0, [] {}, {.branch_ids = {{1, 0xa}}}};
  const CheckpointHistory copy{.branch_ids = {{1, 0xa}, {6, 0xb}}};
  Claim("job", 0);
  OutputUnit unit{5};
  unit.segment_loaders.emplace_back([] { return "1\n"; });
  unit.receipt = committer.RecordCheckpoint(original, 5);
  Publish(0, 5, {"1\n"}, copy);
  CreateObject(*store_, "_lockstep/published-000000000005", "");
  store_->Delete("part-job-000000000005-0-0.csv");

  const std::unique_ptr<SinkPublisher> publisher = committer.CreatePublisher(original);
  EXPECT_THROW(publisher->Publish(unit), TransientError);
  publisher->Publish(unit);
  EXPECT_THAT(ReadRows(), ElementsAre());
}

TEST_F(FileSinkTest, AnExistingFileWithOtherContentIsReported) {
  Publish(0, 1, {"1\n"});
  EXPECT_THAT([&] { Publish(0, 1, {"2\n"}); }, ThrowsMessage<JobError>(HasSubstr("with other content")));
}

TEST_F(FileSinkTest, TheMarkerFollowsTheWatermarkAndNotTheCheckpointId) {
  sink_->GetCommitter().PublishCompleteness({"job", 40, 2000});
  sink_->GetCommitter().PublishCompleteness({"job", 41, 1000});
  EXPECT_EQ(sink_->GetReader().ReadCompleteness("job"), 2000);
  sink_->GetCommitter().PublishCompleteness({"job", 6, 3000});
  EXPECT_EQ(sink_->GetReader().ReadCompleteness("job"), 3000);
}

TEST_F(FileSinkTest, APathWithoutACommitLogGetsOneFromItsFiles) {
  CreateObject(*store_, "_lockstep/job", "job");
  CreateObject(*store_, "part-job-000000000009-0-0.csv", "1\n");
  EXPECT_TRUE(Claim("job", 9).has_rows);
  store_->Delete("part-job-000000000009-0-0.csv");
  EXPECT_THAT([&] { Claim("job", 8); }, ThrowsMessage<JobError>(HasSubstr("would repeat rows")));
}

TEST_F(FileSinkTest, ARepublishedPartitionDoesNotRollTheOthers) {
  TableDefinition table = table_;
  table.physical_columns.push_back({"dt", {TypeKind::kString}});
  table.options.insert({{GetPartitionKeyOption(0), {"dt"}},
                        {"sink.rolling-policy.rollover-interval", {"1 h"}},
                        {"sink.partition-commit.policy.kind", {"success-file"}},
                        {"sink.partition-commit.trigger", {"partition-time"}}});
  OptionReader options(table);
  const std::shared_ptr<const Sink> sink = CreateFileSinkOnStore(options, store_);
  const SinkCommitter& committer = sink->GetCommitter();
  const auto publisher = committer.CreatePublisher({"job", 0, [] {}, {}, committer.Claim({.job_id = "job"}).id});
  const auto publish = [&](uint64_t checkpoint_id, std::string_view directory) {
    std::string staged_bytes;
    ByteWriter writer(staged_bytes);
    writer.WriteString(directory);
    writer.WriteString(fmt::format("{}\n", checkpoint_id));
    publisher->Publish({checkpoint_id, {[&] { return staged_bytes; }}});
  };
  publish(1, "dt=1970-01-01/");
  EXPECT_TRUE(committer.FinalizeOutput({.job_id = "job", .checkpoint_id = 1, .watermark = 1}));
  store_->Delete("dt=1970-01-01/_SUCCESS");  // As after a kill between the roll and the success file.
  publish(1, "dt=1970-01-01/");
  publish(2, "dt=1970-01-02/");
  EXPECT_FALSE(committer.FinalizeOutput({.job_id = "job", .checkpoint_id = 2, .watermark = 1}));
  EXPECT_TRUE(store_->Read("dt=1970-01-01/_SUCCESS"));
  EXPECT_EQ(store_->List("dt=1970-01-01/part-", "").size(), 1);
  EXPECT_THAT(store_->List("dt=1970-01-02/", ""), testing::IsEmpty());
}

TEST_F(FileSinkTest, RollingIgnoresRepublishedFilesAndOtherBranches) {
  TableDefinition table = table_;
  table.options["sink.rolling-policy.rollover-interval"] = {"1 s"};
  OptionReader options(table);
  const std::shared_ptr<const Sink> sink = CreateFileSinkOnStore(options, store_);
  const auto publisher =
      sink->GetCommitter().CreatePublisher({"job", 0, [] {}, {}, sink->GetCommitter().Claim({.job_id = "job"}).id});
  const auto publish = [&](uint64_t id) { publisher->Publish({id, {[id] { return fmt::format("{}\n", id); }}}); };
  publish(1);
  EXPECT_FALSE(sink->GetCommitter().FinalizeOutput({.job_id = "job", .checkpoint_id = 1, .wall_time_ms = 5000}));
  publish(2);
  publish(3);
  EXPECT_THAT(ReadRows(), testing::IsEmpty());
  EXPECT_TRUE(sink->GetCommitter().FinalizeOutput({.job_id = "job", .checkpoint_id = 2, .wall_time_ms = 6000}));
  files_->LosePower();
  publish(2);
  EXPECT_FALSE(sink->GetCommitter().FinalizeOutput(
      {.job_id = "job", .history = {{{3, 0xb}}}, .checkpoint_id = 9, .is_last = true}));
  EXPECT_THAT(ReadRows(), ElementsAre("1", "2"));
  // The directory keeps rolling after the option is removed.
  EXPECT_TRUE(sink_->GetCommitter().FinalizeOutput({.job_id = "job", .checkpoint_id = 3}));
  EXPECT_THAT(ReadRows(), ElementsAre("1", "2", "3"));
  EXPECT_EQ(store_->List("part-", "").size(), 2);
}

TEST_F(FileSinkTest, ARollIncludesAPendingFileThatTheListingOmits) {
  TableDefinition table = table_;
  table.options["auto-compaction"] = {"true"};
  OptionReader options(table);
  const std::shared_ptr<const Sink> sink = CreateFileSinkOnStore(
      options, std::make_shared<IncompletelyListedStore>(store_, "_pending/part-job-000000000002"));
  const SinkCommitter& committer = sink->GetCommitter();
  const auto publisher = committer.CreatePublisher({"job", 0, [] {}, {}, committer.Claim({.job_id = "job"}).id});
  for (const uint64_t id : {1, 2, 3}) publisher->Publish({id, {[id] { return fmt::format("{}\n", id); }}});
  EXPECT_TRUE(committer.FinalizeOutput({.job_id = "job", .checkpoint_id = 3}));
  EXPECT_THAT(ReadRows(), ElementsAre("1", "2", "3"));
}

TEST_F(FileSinkTest, ClaimRefusesFilesOfAnotherJobButNotOfFlink) {
  Publish(0, 10, {"1\n"});
  CreateObject(*store_, "part-4005733d-a830-4323-8291-886661234567-0", "");
  EXPECT_THAT([&] { Claim("other", 0); }, ThrowsMessage<JobError>(HasSubstr("belongs to another job")));
  Claim("job", 10);
}

}  // namespace
}  // namespace lockstep
