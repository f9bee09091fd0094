#include "native/watermark_tree.h"

#include <xxhash.h>

#include <algorithm>

#include "types/order_key.h"

namespace lockstep {

WatermarkTree::WatermarkTree(std::vector<WatermarkNode> nodes)
    : nodes_(std::move(nodes)), floors_(nodes_.size(), kMinWatermark) {}

bool WatermarkTree::RaiseFloor(size_t node_index, int64_t watermark) {
  if (watermark <= floors_.at(node_index)) return false;
  floors_[node_index] = watermark;
  return true;
}

void WatermarkTree::ApplyChange(const Batch& changes, size_t row) {
  constexpr int kNodeIndexColumn = 2;
  constexpr int kFloorColumn = 3;
  RaiseFloor(changes.columns[kNodeIndexColumn]->data<int64_t>()[row],
             changes.columns[kFloorColumn]->data<int64_t>()[row]);
}

int64_t WatermarkTree::GetWatermark(size_t node_index) const {
  const std::vector<size_t>& input_indexes = nodes_[node_index].input_indexes;
  int64_t watermark = input_indexes.empty() ? kMinWatermark : kMaxWatermark;
  for (const size_t index : input_indexes) watermark = std::min(watermark, GetOutputWatermark(index));
  return std::max(watermark, floors_[node_index]);
}

int64_t WatermarkTree::GetOutputWatermark(size_t node_index) const {
  const int64_t watermark = GetWatermark(node_index);
  return watermark == kMinWatermark || watermark == kMaxWatermark ? watermark : watermark - nodes_[node_index].delay_ms;
}

uint64_t WatermarkTree::ComputeHash(size_t node_index) const {
  const WatermarkNode& node = nodes_[node_index];
  std::vector<int64_t> fields = {node.table_indexes.front(), node.delay_ms, node.skips_idle_inputs ? 1 : 0};
  for (const size_t index : node.input_indexes) fields.push_back(static_cast<int64_t>(ComputeHash(index)));
  return XXH3_64bits(fields.data(), fields.size() * sizeof(int64_t));
}

void WatermarkTree::WriteFloors(ByteWriter writer) const {
  for (const int64_t floor : floors_) writer.Write(floor);
}

void WatermarkTree::ReadFloors(ByteReader reader) {
  for (size_t index = 0; !reader.remaining().empty(); ++index) floors_.at(index) = reader.Read<int64_t>();
}

}  // namespace lockstep
