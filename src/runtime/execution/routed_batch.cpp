#include "runtime/execution/routed_batch.h"

#include <cstring>
#include <utility>

#include "runtime/exchange/batch_order.h"

namespace lockstep {
namespace {

OrderKey GetOrderKeyOrDefault(const Batch& batch, size_t row) {
  const bool has_keys = batch.order.watermarks && batch.order.partition_ids && batch.order.positions;
  return has_keys ? GetOrderKey(batch, row) : OrderKey{};
}

auto TieFields(RoutedBatch::Header& header) {
  return std::tie(header.consumer.step_index, header.consumer.input_index, header.consumer.stream_rank,
                  header.epoch_number, header.sequence_number, header.key_groups.begin, header.key_groups.end);
}

}  // namespace

RoutedBatch::RoutedBatch(Header header, Batch rows) : header_(header), rows_(std::move(rows)) {
  LOCKSTEP_CHECK(rows_.row_count != 0, "an empty batch was routed to step {}", header.consumer.step_index);
  first_key_ = GetOrderKeyOrDefault(rows_, 0);
}

void RoutedBatch::Encode(Header header, const Batch& batch, std::span<const uint32_t> rows, std::string& payload) {
  ByteWriter writer(payload);
  std::apply([&](auto... field) { (writer.WriteVarint(field), ...); }, TieFields(header));
  writer.Write(GetOrderKeyOrDefault(batch, rows.front()));
  writer.Write(uint64_t{0});
  const size_t start = payload.size();
  WriteBatch(batch, rows, payload);
  const uint64_t byte_count = payload.size() - start;
  std::memcpy(&payload[start - sizeof(byte_count)], &byte_count, sizeof(byte_count));
}

RoutedBatch RoutedBatch::Parse(const EncodedBuffer& buffer, ByteReader& reader) {
  RoutedBatch batch;
  std::apply([&](auto&... field) { ((field = reader.ReadVarint()), ...); }, TieFields(batch.header_));
  batch.first_key_ = reader.Read<OrderKey>();
  batch.encoded_rows_ = reader.ReadBytes(reader.Read<uint64_t>());
  batch.rows_.row_count = EncodedBuffer::ReadRowCount(ByteReader(batch.encoded_rows_));
  if (batch.row_count() == 0) throw JobError("malformed data: a frame has a batch without rows");
  batch.buffer_ = buffer;
  return batch;
}

Batch RoutedBatch::ReleaseRows() {
  LOCKSTEP_CHECK(rows_.row_count != 0, "a batch for step {} was released twice", header_.consumer.step_index);
  if (buffer_) {
    ByteReader reader(encoded_rows_);
    rows_ = buffer_->ReadBatch(reader);
    buffer_.reset();
  }
  return std::exchange(rows_, {});
}

}  // namespace lockstep
