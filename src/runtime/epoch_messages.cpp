#include "runtime/epoch_messages.h"

#include <algorithm>
#include <array>

namespace lockstep {
namespace {

constexpr std::array kPlanFlags = {&EpochPlan::consumes_input, &EpochPlan::fires_windows, &EpochPlan::is_checkpoint,
                                   &EpochPlan::rewrites_all_blocks, &EpochPlan::is_final};

void WriteTableWatermarks(const TableWatermarks& watermarks, ByteWriter& writer) {
  for (const auto& [source_index, watermark] : watermarks) {
    writer.Write(source_index);
    writer.Write(watermark);
  }
}

// They fill the rest of the frame.
TableWatermarks ReadTableWatermarks(ByteReader& reader) {
  TableWatermarks watermarks;
  while (!reader.remaining().empty()) {
    const int source_index = reader.Read<int>();
    watermarks[source_index] = reader.Read<int64_t>();
  }
  return watermarks;
}

}  // namespace

void EpochReport::LowerTableWatermark(int source_index, int64_t watermark) {
  int64_t& minimum = table_watermarks.try_emplace(source_index, watermark).first->second;
  minimum = std::min(minimum, watermark);
}

void EpochReport::Merge(const EpochReport& other) {
  flags |= other.flags;
  for (const auto& [source_index, watermark] : other.table_watermarks) LowerTableWatermark(source_index, watermark);
  pipelines.resize(other.pipelines.size());
  for (size_t index = 0; index < pipelines.size(); ++index) {
    PipelineReport& own = pipelines[index];
    const PipelineReport& added = other.pipelines[index];
    own = {std::min(own.max_cut, added.max_cut), std::min(own.min_active_watermark, added.min_active_watermark),
           std::max(own.max_idle_watermark, added.max_idle_watermark),
           std::min(own.min_claimed_watermark, added.min_claimed_watermark)};
  }
}

std::string EpochReport::Serialize() const {
  std::string frame;
  ByteWriter writer(frame);
  writer.Write(FrameKind::kReport);
  writer.Write(flags);
  for (const PipelineReport& pipeline : pipelines) writer.Write(pipeline);
  WriteTableWatermarks(table_watermarks, writer);
  return frame;
}

EpochReport EpochReport::Parse(ByteReader& reader, size_t pipeline_count) {
  EpochReport report{.pipelines = std::vector<PipelineReport>(pipeline_count), .flags = reader.Read<uint8_t>()};
  for (PipelineReport& pipeline : report.pipelines) pipeline = reader.Read<PipelineReport>();
  report.table_watermarks = ReadTableWatermarks(reader);
  return report;
}

std::string EpochPlan::Serialize() const {
  std::string frame;
  ByteWriter writer(frame);
  writer.Write(FrameKind::kPlan);
  for (const auto flag : kPlanFlags) writer.Write<uint8_t>(this->*flag);
  for (const PipelinePlan& pipeline : pipelines) writer.Write(pipeline);
  WriteTableWatermarks(table_watermarks, writer);
  return frame;
}

EpochPlan EpochPlan::Parse(ByteReader& reader, size_t pipeline_count) {
  EpochPlan plan{.pipelines = std::vector<PipelinePlan>(pipeline_count)};
  for (const auto flag : kPlanFlags) plan.*flag = reader.Read<uint8_t>() != 0;
  for (PipelinePlan& pipeline : plan.pipelines) pipeline = reader.Read<PipelinePlan>();
  plan.table_watermarks = ReadTableWatermarks(reader);
  return plan;
}

}  // namespace lockstep
