#include "store/sharded_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <future>

#include "common/error.h"
#include "store/unique_name.h"

namespace lockstep {
namespace {

class ShardedStoreTest : public testing::Test {
 protected:
  ShardedStoreTest() {
    for (const char* name : {"0", "1", "2", "3"}) servers_.push_back(OpenObjectStore(directory_ / name));
    store_ = CreateShardedStore(servers_);
    for (const std::string& key : keys_) EXPECT_TRUE(CreateObject(*store_, key, key));
  }
  ~ShardedStoreTest() override { std::filesystem::remove_all(directory_); }

  static std::vector<std::string> ListKeys(ObjectStore& store, const std::string& prefix) {
    std::vector<std::string> keys;
    for (const ObjectInfo& object : store.List(prefix, "")) keys.push_back(object.key);
    return keys;
  }

  const std::filesystem::path directory_ = std::filesystem::path(testing::TempDir()) / GenerateUniqueName();
  const std::vector<std::string> keys_ = {
      "_lockstep/job", "audit/j-1/a", "log/1",       "log/2",        "manifests/j-1", "part-j-000007-2-0.json",
      "parts/j-0/a",   "parts/j-1/a", "parts/j-1/b", "parts/j-11/a", "probe/a"};
  std::vector<std::shared_ptr<ObjectStore>> servers_;
  std::shared_ptr<ObjectStore> store_;
};

TEST_F(ShardedStoreTest, ListsEveryPrefixOfEveryKey) {
  for (const std::string& key : keys_) {
    EXPECT_EQ(store_->Read(key), key);
    EXPECT_FALSE(CreateObject(*store_, key, ""));
    for (size_t size = 0; size <= key.size(); ++size) {
      const std::string prefix = key.substr(0, size);
      std::vector<std::string> expected = keys_;
      std::erase_if(expected, [&](const std::string& other) { return !other.starts_with(prefix); });
      EXPECT_EQ(ListKeys(*store_, prefix), expected) << prefix;
    }
  }
}

TEST_F(ShardedStoreTest, ReservesTheFirstServerAndSpreadsTheNodes) {
  store_->Delete("probe/a");
  EXPECT_THAT(ListKeys(*servers_[0], ""),
              testing::ElementsAre("_lockstep/job", "_lockstep/server", "_lockstep/server-list-complete",
                                   "_lockstep/server-list-id", "log/1", "log/2", "manifests/j-1"));
  EXPECT_THAT(ListKeys(*servers_[1], "parts/j"), testing::ElementsAre("parts/j-0/a"));
  EXPECT_THAT(ListKeys(*servers_[2], "parts/j"), testing::ElementsAre("parts/j-1/a", "parts/j-1/b"));
  EXPECT_THAT(ListKeys(*servers_[3], "part"), testing::ElementsAre("part-j-000007-2-0.json", "parts/j-11/a"));
}

TEST_F(ShardedStoreTest, RefusesAnotherListOfServers) {
  const auto is_refused = testing::ThrowsMessage<JobError>(testing::HasSubstr("list of S3 endpoints has changed"));
  EXPECT_THAT([&] { CreateShardedStore({servers_[0], servers_[1], servers_[2]})->Read("log/1"); }, is_refused);
  CheckStoreIsWhole(*store_);
  EXPECT_THAT([&] { CheckStoreIsWhole(*servers_[2]); }, is_refused);
  std::swap(servers_[1], servers_[2]);
  EXPECT_THAT([&] { CreateShardedStore(servers_)->Read("parts/j-0/a"); }, is_refused);
  std::swap(servers_[0], servers_[3]);
  EXPECT_THAT([&] { CreateShardedStore(servers_)->List("log/", ""); }, is_refused);
}

TEST_F(ShardedStoreTest, RefusesReplacedAndAddedServersWithoutWriting) {
  const auto is_refused = testing::ThrowsMessage<JobError>(testing::HasSubstr("list of S3 endpoints has changed"));
  const std::shared_ptr<ObjectStore> empty_server = OpenObjectStore(directory_ / "empty");
  std::vector<std::shared_ptr<ObjectStore>> other_servers;
  for (const char* name : {"4", "5", "6", "7"}) other_servers.push_back(OpenObjectStore(directory_ / name));
  CreateObject(*CreateShardedStore(other_servers), "log/1", "");
  for (size_t index = 0; index < servers_.size(); ++index) {
    for (const std::shared_ptr<ObjectStore>& replacement : {empty_server, other_servers[index]}) {
      std::vector<std::shared_ptr<ObjectStore>> servers = servers_;
      servers[index] = replacement;
      EXPECT_THAT([&] { CreateShardedStore(servers)->List("", ""); }, is_refused);
      EXPECT_THAT([&] { CreateShardedStore(servers)->Delete("log/1"); }, is_refused);
    }
  }
  const std::shared_ptr<ObjectStore> single_server = OpenObjectStore(directory_ / "single");
  EXPECT_EQ(CreateShardedStore({single_server, empty_server})->Read("log/1"), std::nullopt);
  CreateObject(*single_server, "log/1", "");
  EXPECT_THAT([&] { CreateObject(*CreateShardedStore({single_server, empty_server}), "log/2", ""); }, is_refused);
  EXPECT_THAT([&] { CreateObject(*CreateShardedStore({empty_server, single_server}), "log/2", ""); }, is_refused);
  EXPECT_THAT(ListKeys(*single_server, ""), testing::ElementsAre("log/1"));
  EXPECT_THAT(ListKeys(*empty_server, ""), testing::IsEmpty());
}

TEST_F(ShardedStoreTest, RecordsAListThatHasOnlyPositions) {
  servers_[0]->Delete("_lockstep/server-list-complete");
  for (const std::shared_ptr<ObjectStore>& server : servers_) server->Delete("_lockstep/server-list-id");
  servers_[3]->Delete("_lockstep/server");
  EXPECT_TRUE(CreateObject(*CreateShardedStore(servers_), "log/3", ""));
  EXPECT_TRUE(servers_[0]->Read("_lockstep/server-list-complete"));
  EXPECT_EQ(CreateShardedStore(servers_)->Read("parts/j-11/a"), "parts/j-11/a");
}

TEST_F(ShardedStoreTest, RecordsAnUnusedServerWithItsFirstObject) {
  const auto open_list = [&](const char* name) {
    return CreateShardedStore({OpenObjectStore(directory_ / "first"), OpenObjectStore(directory_ / name)});
  };
  CreateObject(*OpenObjectStore(directory_ / "first"), "_lockstep/server", "server 1 of 2");
  const std::shared_ptr<ObjectStore> other_store = open_list("other");
  EXPECT_TRUE(CreateObject(*other_store, "log/1", ""));
  EXPECT_TRUE(CreateObject(*open_list("second"), "parts/j-0/a", "a"));
  EXPECT_THROW(CreateObject(*other_store, "parts/j-0/b", ""), JobError);
  EXPECT_THROW(open_list("other")->Read("parts/j-0/a"), JobError);
  EXPECT_EQ(open_list("second")->Read("parts/j-0/a"), "a");
}

TEST_F(ShardedStoreTest, ConcurrentFirstWritesRecordOneList) {
  std::vector<std::future<bool>> results(8);
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = std::async(std::launch::async, [this, index] {
      const auto store = CreateShardedStore({OpenObjectStore(directory_ / "4"), OpenObjectStore(directory_ / "5")});
      return CreateObject(*store, fmt::format("log/{}", index), "");
    });
  }
  for (std::future<bool>& result : results) EXPECT_TRUE(result.get());
}

}  // namespace
}  // namespace lockstep
