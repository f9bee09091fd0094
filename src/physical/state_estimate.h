#pragma once

#include <cstddef>

#include "native/operator.h"
#include "types/value.h"

namespace lockstep {

// The approximate size of a reference operator's state, which does not measure itself.
class StateEstimate {
 public:
  const OperatorMetrics& metrics() const { return metrics_; }

  void AddEntry(const Value& entry) {
    ++metrics_.open_group_count;
    metrics_.state_bytes += kEntryOverheadBytes + EstimateByteSize(entry);
  }

  // Records that `row_count` rows have entered or left. Once they are enough to pay for a pass over the state, it calls
  // `export_state` with a function that takes each entry.
  template <typename ExportState>
  void RecordRows(size_t row_count, ExportState export_state) {
    unmeasured_row_count_ += row_count;
    if (unmeasured_row_count_ * kBytesPerRow <= metrics_.state_bytes) return;
    *this = {};
    export_state([this](const Value& entry) { AddEntry(entry); });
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
  size_t unmeasured_row_count_ = 0;
};

}  // namespace lockstep
