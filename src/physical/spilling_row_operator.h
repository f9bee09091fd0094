#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <vector>

#include "common/buffer_manager.h"
#include "native/operator.h"
#include "reference/row_operator.h"

namespace lockstep {

// The reference operator of a stateful node other than a serial join, with the state of cold keys in spilled pages. A
// key is read back when it gets a row or its timer is due, so the operator still emits each row at its exact step. A
// spilled key keeps about 40 bytes in memory. Not thread-safe.
class SpillingRowOperator final : public RowOperator {
 public:
  using StateConsumer = std::function<void(const Row& key, const Value& value)>;

  SpillingRowOperator(LogicalNodePtr node, std::shared_ptr<PageAllocator> allocator);

  void ProcessRow(int input_index, const Row& row, RowCollector& collector) override;
  void ProcessWatermark(int64_t watermark, RowCollector& collector) override;
  int64_t GetNextFireTime() const override;
  int64_t GetOutputWatermark(int64_t watermark) const override { return resident_->GetOutputWatermark(watermark); }
  void ExportState(const StateConsumer& consume) const override;
  void ImportState(const Row& key, const Value& value) override;

  // Keeps the keys with more state than a page has, which each row would read back whole.
  void SpillResidentKeys();
  void ExportResidentState(const StateConsumer& consume) const { resident_->ExportState(consume); }
  OperatorMetrics GetSpilledMetrics() const;

 private:
  // A record is a key's hash, and a string with the key and its values.
  struct RecordPage {
    PagePtr page;
    size_t record_count = 0;
    size_t live_count = 0;
  };
  using RecordPages = std::multimap<int64_t, RecordPage>;  // By the least fire time of their keys.

  struct RecordLocation {
    RecordPages::iterator page;
    uint32_t position = 0;
    uint32_t size = 0;
  };

  std::unique_ptr<RowOperator> CreateEmptyOperator() const;
  uint64_t HashKey(const Row& key) const;
  void ImportRecord(std::string_view record);
  void LoadKey(const Row& key);
  void LoadPage(RecordPages::iterator page);
  void ScanLiveRecords(const RecordPage& page, const std::function<void(uint64_t, std::string_view)>& consume) const;

  const LogicalNodePtr node_;
  const std::shared_ptr<PageAllocator> allocator_;
  const std::vector<DataType> key_types_;
  int64_t watermark_ = kMinWatermark;
  std::unique_ptr<RowOperator> resident_;
  RecordPages pages_;
  size_t page_bytes_ = 0;
  absl::flat_hash_map<uint64_t, RecordLocation> locations_;  // By key hash. Of two keys with one hash, one is resident.
};

}  // namespace lockstep
