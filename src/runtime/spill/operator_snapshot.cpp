#include "runtime/spill/operator_snapshot.h"

#include "runtime/spill/block_entry.h"

namespace lockstep {
namespace {

std::string SerializeBlock(const StateBlock& block) {
  LOCKSTEP_CHECK(block.object == nullptr, "a deferred block has an object of {} bytes", block.object->size());
  std::string bytes;
  WriteEntry(kStateEntry, block, bytes);
  return bytes;
}

class SnapshotWriter final : public StateWriter {
 public:
  SnapshotWriter(const std::shared_ptr<StateMemory>& memory, StoredBlockIds& stored_ids)
      : memory_(memory), previous_ids_(std::exchange(stored_ids, {})), stored_ids_(stored_ids) {}

  bool Reuse(uint64_t block_id) override {
    const auto previous = previous_ids_.written_ids.find(block_id);
    if (previous == previous_ids_.written_ids.end()) return false;
    blocks_.push_back({stored_ids_.written_ids[block_id] = previous->second});
    return true;
  }

  bool ReuseRestored(uint64_t restored_id) override {
    if (!previous_ids_.restored_ids.contains(restored_id)) return false;
    const bool is_new = stored_ids_.restored_ids.insert(restored_id).second;
    LOCKSTEP_CHECK(is_new, "a snapshot names the restored block {} twice", restored_id - kFirstRestoredBlockId);
    blocks_.push_back({restored_id});
    return true;
  }

  // Encoding is left to the thread that stores the block, unless too many blocks already wait for it.
  void Add(uint64_t block_id, StateBlock block) override {
    std::shared_ptr<const StateObject> object = std::move(block.object);
    const size_t byte_size = block.rows.ComputeByteSize() + block.header.size();
    if (memory_->snapshot_bytes + byte_size > memory_->budget.snapshots) {
      const PagePtr page = memory_->snapshot_pages->CreateSpilledPage(SerializeBlock(block));
      return AddSerializer(block_id, [page] { return page->Read(); }, std::move(object));
    }
    memory_->snapshot_bytes += byte_size;
    const auto release_block = [memory = memory_, byte_size](StateBlock* stored) {
      memory->snapshot_bytes -= byte_size;
      delete stored;
    };
    std::shared_ptr<StateBlock> pending(new StateBlock(std::move(block)), release_block);
    AddSerializer(
        block_id, [pending = std::move(pending)]() mutable { return SerializeBlock(*std::exchange(pending, nullptr)); },
        std::move(object));
  }

  // A deferred block can keep a table alive that no budget covers any more.
  void AddDeferred(uint64_t block_id, const std::function<StateBlock()>& create_block) override {
    if (!memory_->CanDoubleTables()) return Add(block_id, create_block());
    AddSerializer(block_id,
                  [create = create_block]() mutable { return SerializeBlock(std::exchange(create, nullptr)()); });
  }

  std::vector<SnapshotBlock> TakeBlocks() { return std::move(blocks_); }

 private:
  void AddSerializer(uint64_t block_id, std::function<std::string()> serialize,
                     std::shared_ptr<const StateObject> object = nullptr) {
    blocks_.push_back(
        {stored_ids_.written_ids[block_id] = memory_->next_block_id++, std::move(serialize), std::move(object)});
  }

  const std::shared_ptr<StateMemory>& memory_;
  const StoredBlockIds previous_ids_;
  StoredBlockIds& stored_ids_;
  std::vector<SnapshotBlock> blocks_;
};

}  // namespace

std::vector<SnapshotBlock> SnapshotOperator(Operator& instance, const std::shared_ptr<StateMemory>& memory,
                                            StoredBlockIds& stored_ids) {
  SnapshotWriter writer(memory, stored_ids);
  instance.Snapshot(writer);
  return writer.TakeBlocks();
}

}  // namespace lockstep
