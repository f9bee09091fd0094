#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/exchange/batch_codec.h"
#include "runtime/execution/dataflow_graph.h"

namespace lockstep {

// One or more rows for one input of one operator. Rows from another node stay in their compact encoded form until the
// task that consumes them, so that they are decoded into its cache.
class RoutedBatch {
 public:
  struct Header {
    DataflowGraph::Consumer consumer;
    uint64_t epoch_number = 0;
    uint64_t sequence_number = 0;  // Ascends within one producer's epoch, and so orders rows with equal order keys.
    KeyGroupRange key_groups;      // For a keyed input: no row lies outside.
  };

  RoutedBatch(Header header, Batch rows);

  // Appends the wire form of the ascending `rows` of `batch`, which are not empty, to `payload`.
  static void Encode(Header header, const Batch& batch, std::span<const uint32_t> rows, std::string& payload);

  // Reads what Encode wrote. `reader` must read from the bytes of `buffer`. Throws JobError for malformed bytes.
  static RoutedBatch Parse(const EncodedBuffer& buffer, ByteReader& reader);

  const Header& header() const { return header_; }
  const DataflowGraph::Consumer& consumer() const { return header_.consumer; }
  size_t row_count() const { return rows_.row_count; }
  const OrderKey& first_key() const { return first_key_; }  // The default key if the rows have no order keys.

  // Returns the rows, decoding them if necessary, and releases their memory here. Call it once.
  Batch ReleaseRows();

 private:
  RoutedBatch() = default;

  Header header_;
  OrderKey first_key_;
  Batch rows_;  // Has only its row count while `buffer_` is set.
  std::optional<EncodedBuffer> buffer_;
  std::string_view encoded_rows_;
};

}  // namespace lockstep
