#include "store/sharded_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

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
              testing::ElementsAre("_lockstep/job", "_lockstep/server", "log/1", "log/2", "manifests/j-1"));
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

}  // namespace
}  // namespace lockstep
