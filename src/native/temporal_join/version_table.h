#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include <vector>

#include "native/row_store.h"
#include "plan/logical_plan.h"

namespace lockstep {

// The right side of a temporal join: the versions of each key, by slot. Not thread-safe.
class VersionTable {
 public:
  // The columns are the time, the kind of entry and those of the right input.
  struct Listing {
    std::vector<uint32_t> slots;
    std::vector<ColumnPtr> columns;
  };

  VersionTable(const TemporalJoinNode& join, std::span<const DataType> types);

  void SetSlotCount(size_t slot_count) { keys_.resize(slot_count); }

  // Copies `rows` of `input` to the end of rows(). They take effect in ApplyRow.
  void StoreRows(const Batch& input, std::span<const uint32_t> rows) { store_.Append(input.columns, rows); }
  const Batch& rows() const { return store_.rows(); }

  // Returns the time of the version that the stored `row` sets, or std::nullopt if the VersionRule ignores it.
  std::optional<int64_t> ApplyRow(uint32_t slot, uint32_t row);

  // Returns the stored row that is valid at `time`, or kNoRow.
  uint32_t FindRow(uint32_t slot, int64_t time) const {
    const std::span<const Version> versions = keys_[slot].GetVersions();
    const auto next = std::ranges::upper_bound(versions, time, {}, &Version::time);
    return next == versions.begin() ? kNoRow : std::prev(next)->row;
  }

  // Removes the versions before the one that is valid at `watermark`.
  void RemoveExpiredVersions(uint32_t slot, int64_t watermark) {
    KeyVersions& key = keys_[slot];
    for (; key.expired_count + 1 < key.versions.size() && key.versions[key.expired_count + 1].time <= watermark;
         ++key.expired_count)
      --version_count_;
  }

  // A new instance that imports the export has the same state, without obsolete rows.
  Listing ExportVersions() const;
  void ImportVersions(std::span<const uint32_t> slots, std::span<const ColumnPtr> columns);

  size_t version_count() const { return version_count_; }

  size_t GetByteSize() const {
    return store_.GetByteSize() + keys_.capacity() * sizeof(KeyVersions) + store_.size() * sizeof(Version);
  }

 private:
  struct Version {
    int64_t time = 0;
    uint32_t row = kNoRow;  // kNoRow for a deletion.
  };

  struct KeyVersions {
    absl::InlinedVector<Version, 1> versions;  // By time, after the expired ones.
    uint32_t expired_count = 0;
    uint32_t previous_row = kNoRow;  // VersionRule::kNormalized only.

    std::span<const Version> GetVersions() const { return std::span(versions).subspan(expired_count); }
  };

  int64_t GetTime(uint32_t row) const { return rows().columns[time_column_]->data<Timestamp>()[row].millis; }

  int time_column_;
  int tombstone_column_;
  VersionRule rule_;
  RowStore store_;
  std::vector<KeyVersions> keys_;
  size_t version_count_ = 0;
};

}  // namespace lockstep
