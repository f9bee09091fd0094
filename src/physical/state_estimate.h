#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "native/operator.h"
#include "types/value.h"

namespace lockstep {

// The approximate size of a reference operator's state, which does not measure itself.
class StateEstimate {
 public:
  const OperatorMetrics& metrics() const { return metrics_; }

  // `key` is counted twice, because a timer has a copy.
  void AddEntry(const Value& entry, const Row& key = {}) {
    ++metrics_.open_group_count;
    metrics_.state_bytes += kEntryOverheadBytes + EstimateByteSize(entry);
    for (const Value& field : key) metrics_.state_bytes += 2 * EstimateByteSize(field);
  }

  // Records rows that have entered and left. Once they are enough to pay for a pass over the state, it calls
  // `export_state` with a function that takes each entry. Between passes, the state grows at the last measured rate.
  template <typename ExportState>
  void RecordRows(size_t input_row_count, size_t output_row_count, ExportState export_state) {
    const size_t previous_bytes = measured_bytes_ != 0 ? measured_bytes_ : metrics_.state_bytes;
    unmeasured_row_count_ += input_row_count + output_row_count;
    metrics_.state_bytes += input_row_count * growth_bytes_per_row_;
    if (unmeasured_row_count_ * kBytesPerRow < measured_bytes_ && metrics_.state_bytes < 2 * measured_bytes_) return;
    metrics_ = {};
    export_state([this](const Value& entry, const Row& key = {}) { AddEntry(entry, key); });
    measured_bytes_ = metrics_.state_bytes;
    growth_bytes_per_row_ = (measured_bytes_ - std::min(measured_bytes_, previous_bytes)) /
                            std::max<size_t>(std::exchange(unmeasured_row_count_, 0), 1);
  }

 private:
  static constexpr size_t kEntryOverheadBytes = 192;  // A key and the nodes of ordered maps.
  static constexpr size_t kBytesPerRow = 512;

  static size_t EstimateByteSize(const Value& value) {
    size_t byte_size = sizeof(Value);
    if (const auto* text = std::get_if<std::string>(&value.data)) byte_size += text->size();
    if (const auto* elements = std::get_if<Row>(&value.data)) {
      for (const Value& element : *elements) byte_size += EstimateByteSize(element);
    }
    return byte_size;
  }

  OperatorMetrics metrics_;
  size_t measured_bytes_ = 0;
  size_t growth_bytes_per_row_ = 0;
  size_t unmeasured_row_count_ = 0;
};

}  // namespace lockstep
