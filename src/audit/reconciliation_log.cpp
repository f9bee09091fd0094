#include "audit/reconciliation_log.h"

#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "common/error.h"

namespace lockstep {

ReconciliationLog::ReconciliationLog(ObjectStore& store, const proto::JobRecord& job, int sink_index)
    : store_(store), key_prefix_(fmt::format("{}{}-", GetReconciliationPrefix(job.job_id()), sink_index)) {
  const std::vector<ObjectInfo> objects = store.List(key_prefix_, "");
  if (objects.empty()) return;
  const std::string& key = objects.back().key;
  if (!ReadStoredMessage(store, key, last_entry_)) throw JobError("the object {} has disappeared", key);
  next_sequence_ = std::stoull(key.substr(key_prefix_.size())) + 1;
}

void ReconciliationLog::ScanEntries(const std::function<void(const proto::Reconciliation&)>& consume) const {
  for (const ObjectInfo& object : store_.List(key_prefix_, "")) {
    if (proto::Reconciliation entry; ReadStoredMessage(store_, object.key, entry)) consume(entry);
  }
}

void ReconciliationLog::AppendEntry(const proto::Reconciliation& entry) {
  const std::string bytes = EncodeStoredMessage(entry);
  if (bytes == EncodeStoredMessage(last_entry_)) return;
  const std::string key = fmt::format("{}{:012}", key_prefix_, next_sequence_);
  if (ReadOrCreateObject(store_, key, bytes) != bytes) {
    throw JobError("another `lockstep reconcile` has written {} meanwhile; repeat the command", key);
  }
  ++next_sequence_;
  last_entry_ = entry;
}

}  // namespace lockstep
