#include "cluster/publishing/stored_progress.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "checkpoint/store_layout.h"

namespace lockstep {
namespace {

class StoredProgressPublisher final : public SinkPublisher {
 public:
  StoredProgressPublisher(std::unique_ptr<SinkPublisher> publisher, std::shared_ptr<ObjectStore> store,
                          const TableDefinition& table, uint64_t restored_checkpoint_id, PublisherOptions options)
      : publisher_(std::move(publisher)),
        store_(std::move(store)),
        options_(std::move(options)),
        key_prefix_(GetSinkProgressPrefix(options_.job_id, options_.shard_index, table.table_index)),
        table_name_(table.name),
        restored_checkpoint_id_(restored_checkpoint_id) {}

  void Publish(const OutputUnit& unit) override {
    if (!progress_) progress_ = ReadProgress();
    StoreProgress();  // The previous call may have failed to.
    for (size_t index = 0; index < unit.segment_loaders.size(); ++index) {
      const Progress end(unit.checkpoint_id, index + 1);
      if (end <= *progress_) continue;
      std::string segment = unit.segment_loaders[index]();
      options_.confirm_ownership();
      // An earlier attempt began a segment only after it had recorded the previous one.
      if (!std::exchange(has_published_, true) && unit.checkpoint_id <= restored_checkpoint_id_) {
        spdlog::warn(
            "sink `{}` may repeat up to {} bytes of rows: the job was interrupted before it recorded segment {} of "
            "checkpoint {}, shard {}, and the sink cannot be read back. Use a file or Kafka sink for rows that must "
            "appear once",
            table_name_, segment.size(), index, unit.checkpoint_id, options_.shard_index);
      }
      publisher_->Publish({.checkpoint_id = unit.checkpoint_id, .segment_loaders = {[&] { return segment; }}});
      progress_ = end;
      is_stored_ = false;
      StoreProgress();
    }
  }

 private:
  using Progress = std::pair<uint64_t, uint64_t>;  // A checkpoint id, and the count of its published segments.

  Progress ReadProgress() {
    Progress progress;
    for (const ObjectInfo& object : store_->List(key_prefix_, "")) {
      const std::vector<std::string> fields = absl::StrSplit(object.key.substr(key_prefix_.size()), '-');
      const CheckpointIdentity checkpoint{std::stoull(fields.at(0)), std::stoull(fields.at(1))};
      // A restored savepoint reuses checkpoint ids.
      if (!options_.history.ContainsCheckpoint(checkpoint)) continue;
      progress = std::max(progress, Progress(checkpoint.checkpoint_id, std::stoull(fields.at(2))));
      stored_keys_.push_back(object.key);
    }
    return progress;
  }

  void StoreProgress() {
    if (is_stored_) return;
    const auto [checkpoint_id, segment_count] = progress_.value();
    const std::string key = fmt::format("{}{:012}-{}-{}", key_prefix_, checkpoint_id,
                                        options_.history.IdentifyCheckpoint(checkpoint_id).branch_id, segment_count);
    CreateObject(*store_, key, "");
    is_stored_ = true;
    for (const std::string& old_key : std::exchange(stored_keys_, {key})) store_->Delete(old_key);
  }

  const std::unique_ptr<SinkPublisher> publisher_;
  const std::shared_ptr<ObjectStore> store_;
  const PublisherOptions options_;
  const std::string key_prefix_;
  const std::string table_name_;
  const uint64_t restored_checkpoint_id_;
  bool has_published_ = false;
  std::optional<Progress> progress_;
  bool is_stored_ = true;
  std::vector<std::string> stored_keys_;
};

}  // namespace

std::unique_ptr<SinkPublisher> CreateStoredProgressPublisher(std::unique_ptr<SinkPublisher> publisher,
                                                             std::shared_ptr<ObjectStore> store,
                                                             const TableDefinition& table,
                                                             uint64_t restored_checkpoint_id,
                                                             PublisherOptions options) {
  return std::make_unique<StoredProgressPublisher>(std::move(publisher), std::move(store), table,
                                                   restored_checkpoint_id, std::move(options));
}

}  // namespace lockstep
