#include "runtime/execution/output_collector.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "plan/updating_results.h"

namespace lockstep {
namespace {

// Larger output goes to the host without a copy, ahead of the buffered output, unless the query needs its order.
constexpr size_t kMinSegmentSize = 128 << 10;
constexpr size_t kMinTakenLateRecordCount = 8192;
constexpr size_t kMaxPendingLateRecordCount = 8 * kMinTakenLateRecordCount;
constexpr size_t kMaxAuditPayloadSize = 4096;

std::string QuoteJson(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

OutputCollector::OutputCollector(const PhysicalPlan& plan, uint64_t checkpoint_id, size_t max_buffered_bytes,
                                 EngineHost& host)
    : plan_(plan),
      checkpoint_id_(checkpoint_id),
      max_buffered_bytes_(max_buffered_bytes),
      host_(host),
      output_row_counts_(plan.logical_plan.queries.size()),
      late_row_counts_(plan.logical_plan.queries.size()) {
  for (const Query& query : plan.logical_plan.queries) quoted_sink_names_.push_back(QuoteJson(query.sink->name));
  for (const TablePtr& table : plan.logical_plan.tables) quoted_table_names_.push_back(QuoteJson(table->name));
}

void OutputCollector::AddRows(EncodedRows rows) {
  output_row_counts_[rows.query_index] += rows.row_count;
  Append(rows.query_index, std::move(rows.staged_bytes), std::move(rows.keys));
}

void OutputCollector::Append(int query_index, std::string bytes, std::vector<RepeatedOutputKey> keys) {
  if (bytes.empty()) return;
  const bool needs_order = !keys.empty() || (query_index != OutputSegment::kAuditIndex &&
                                             HasUpdatingResult(*plan_.logical_plan.queries[query_index].root));
  if (!needs_order && bytes.size() >= kMinSegmentSize)
    return host_.StageOutput({checkpoint_id_, query_index, std::move(bytes)});
  OutputSegment& buffer = buffers_.try_emplace(query_index, OutputSegment{checkpoint_id_, query_index}).first->second;
  buffered_bytes_ -= buffer.GetByteSize();
  if (buffer.staged_bytes.empty()) {
    buffer.staged_bytes = std::move(bytes);
  } else {
    buffer.staged_bytes += bytes;
  }
  buffer.keys.insert(buffer.keys.end(), keys.begin(), keys.end());
  if (buffer.staged_bytes.size() >= kMinSegmentSize)
    return host_.StageOutput(std::move(buffers_.extract(query_index).mapped()));
  buffered_bytes_ += buffer.GetByteSize();
  if (buffered_bytes_ > max_buffered_bytes_) FlushBuffers();
}

void OutputCollector::FlushBuffers() {
  for (auto& [query_index, segment] : std::exchange(buffers_, {})) host_.StageOutput(std::move(segment));
  buffered_bytes_ = 0;
}

void OutputCollector::AddLateRows(const LateRows& rows) {
  if (rows.query_indexes->empty()) return;
  for (const int query_index : *rows.query_indexes) {
    (rows.lateness == Lateness::kDropped ? late_row_counts_[query_index] : partly_late_row_count_) += rows.row_count();
  }
  for (const std::string& values : rows.results) {
    Append(OutputSegment::kAuditIndex,
           fmt::format(R"({{"kind":"late_result","values":{},{}}})"
                       "\n",
                       values, FormatDrops(std::array{LateReport{{}, rows.query_indexes, rows.lateness}})));
  }
  for (const auto& record : rows.records) late_records_.push_back({record, rows.query_indexes, rows.lateness});
  if (late_records_.size() >= kMaxPendingLateRecordCount) FlushLateRecords();
}

void OutputCollector::AddSkippedResult(const SkippedResult& result, const std::vector<int>& query_indexes) {
  ++skipped_result_count_;
  AddAuditLines(fmt::format(R"({{"kind":"skipped_result","checkpoint_id":{},"sinks":{},"reason":{},"values":{}}})"
                            "\n",
                            checkpoint_id_, FormatSinkNames(query_indexes), QuoteJson(result.reason),
                            FormatResultValues(result.values, result.schema)));
}

OutputCollector::LateRecords OutputCollector::TakeLateRecords() {
  return late_records_.size() < kMinTakenLateRecordCount ? LateRecords() : std::exchange(late_records_, {});
}

// A row that several operators drop gets one line if they report it at about the same time, on one node.
std::string OutputCollector::FormatLateRecords(LateRecords records) const {
  std::string lines;
  // Most rows are late for one of a few combinations of operators.
  using Reporters = std::vector<std::pair<const std::vector<int>*, Lateness>>;
  std::map<Reporters, std::string> drop_texts;
  Reporters reporters;
  std::ranges::stable_sort(records, {}, &LateReport::record);
  for (auto begin = records.begin(), end = begin; begin != records.end(); begin = end) {
    for (reporters.clear(); end != records.end() && end->record == begin->record; ++end) {
      reporters.emplace_back(end->query_indexes, end->lateness);
    }
    std::string& drop_text = drop_texts[reporters];
    if (drop_text.empty()) drop_text = FormatDrops({begin, end});
    lines += FormatAuditLine("late", begin->record.first, begin->record.second, drop_text);
  }
  return lines;
}

// `reports` are those of one row.
std::string OutputCollector::FormatDrops(std::span<const LateReport> reports) const {
  std::vector<int> query_indexes;
  std::vector<int> partial_indexes;
  for (const LateReport& report : reports) {
    std::ranges::copy(*report.query_indexes, std::back_inserter(query_indexes));
    if (report.lateness == Lateness::kPartial)
      std::ranges::copy(*report.query_indexes, std::back_inserter(partial_indexes));
  }
  std::string text = fmt::format(R"("drops":{},"sinks":)", query_indexes.size() - partial_indexes.size());
  text += FormatSinkNames(std::move(query_indexes));
  if (partial_indexes.empty()) return text;
  return text + fmt::format(R"(,"partial_sinks":{},"partial_count":{})", FormatSinkNames(partial_indexes),
                            partial_indexes.size());
}

// `query_indexes` is not empty.
std::string OutputCollector::FormatSinkNames(std::vector<int> query_indexes) const {
  std::string text = "[";
  std::ranges::sort(query_indexes);
  query_indexes.erase(std::ranges::unique(query_indexes).begin(), query_indexes.end());
  for (const int query_index : query_indexes) (text += quoted_sink_names_[query_index]) += ',';
  text.back() = ']';
  return text;
}

void OutputCollector::AddInputEvents(const TableEpoch& table, bool keeps_every_override) {
  for (const auto& [partition_id, record] : table.malformed_records) {
    static constexpr std::string_view kKindNames[] = {"malformed", "skipped", "partial", "nulled"};
    std::string count = record.record_count == 1 ? "" : fmt::format(R"("count":{},)", record.record_count);
    if (record.nulled_value_count != 0) count += fmt::format(R"("nulled_values":{},)", record.nulled_value_count);
    AddAuditLines(
        FormatAuditLine(kKindNames[static_cast<int>(record.kind)], partition_id, MakePosition(record.offset),
                        fmt::format(R"({}"reason":{},"payload":{})", count, QuoteJson(record.reason),
                                    QuoteJson(std::string_view(record.payload).substr(0, kMaxAuditPayloadSize)))));
  }
  for (const WatermarkOverride& added : table.overrides) {
    if (added.IsReportedOutlier()) {
      AddAuditLines(FormatAuditLine("outlier", added.partition_id, added.position,
                                    fmt::format(R"("watermark":{})", added.watermark)));
      if (table.is_append_order ||
          plan_.connectors.sources.at(GetTableIndex(added.partition_id))->HasDeterministicOutliers())
        continue;
    }
    const auto [last, is_first] =
        last_override_indexes_.try_emplace({added.partition_id, added.scope}, overrides_.size());
    WatermarkOverride* previous =
        !is_first && overrides_[last->second].kind == added.kind ? &overrides_[last->second] : nullptr;
    if (previous != nullptr && added.kind == WatermarkOverride::Kind::kAdvance && !keeps_every_override &&
        previous->position == added.position) {
      *previous = added;
    } else if (previous != nullptr && added.kind == WatermarkOverride::Kind::kIgnoreTimestamps &&
               GetOffset(previous->position) + previous->offset_count == GetOffset(added.position)) {
      previous->offset_count += added.offset_count;
    } else {
      last->second = overrides_.size();
      overrides_.push_back(added);
    }
  }
}

std::string OutputCollector::FormatAuditLine(std::string_view kind, int64_t partition_id, int64_t position,
                                             std::string_view details) const {
  const int64_t offset = GetOffset(position);
  return fmt::format(R"({{"kind":"{}","table":{},"partition":{},"offset":{},"row":{},{}}})"
                     "\n",
                     kind, quoted_table_names_.at(GetTableIndex(partition_id)), GetPartitionIndex(partition_id), offset,
                     position - MakePosition(offset), details);
}

void OutputCollector::Finish(NodeSnapshot& snapshot) {
  FlushLateRecords();
  FlushBuffers();
  snapshot.checkpoint_id = checkpoint_id_;
  snapshot.overrides = std::move(overrides_);
  snapshot.output_row_counts = std::move(output_row_counts_);
  snapshot.late_row_counts = std::move(late_row_counts_);
  snapshot.skipped_result_count = skipped_result_count_;
  snapshot.partly_late_row_count = partly_late_row_count_;
}

}  // namespace lockstep
