#include "checkpoint/query_change.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "checkpoint/plan_identity.h"
#include "checkpoint/repeated_field.h"
#include "physical/query_nodes.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

constexpr int kNewQuery = -1;

using Identity = proto::PlanIdentity;

// Returns the index of the saved query whose state each current query keeps, or kNewQuery. Equal queries match first.
std::vector<int> MatchQueries(const Identity& saved, const Identity& current) {
  std::vector<int> saved_indexes(current.queries_size(), kNewQuery);
  for (const bool must_be_equal : {true, false}) {
    for (int saved_index = 0; saved_index < saved.queries_size(); ++saved_index) {
      if (std::ranges::count(saved_indexes, saved_index) != 0) continue;
      const Identity::Query& saved_query = saved.queries(saved_index);
      for (int index = 0; index < current.queries_size(); ++index) {
        const Identity::Query& query = current.queries(index);
        if (saved_indexes[index] == kNewQuery && query.state_fingerprint() == saved_query.state_fingerprint() &&
            (query.sink_name() == saved_query.sink_name() || query.sink_index() == saved_query.sink_index()) &&
            (!must_be_equal ||
             (query.fingerprint() == saved_query.fingerprint() && query.sink_name() == saved_query.sink_name()))) {
          saved_indexes[index] = saved_index;
          break;
        }
      }
    }
  }
  return saved_indexes;
}

template <typename T>
void RemapByQuery(const std::vector<int>& saved_indexes, T new_value, google::protobuf::RepeatedField<T>& values) {
  google::protobuf::RepeatedField<T> remapped;
  for (const int index : saved_indexes)
    remapped.Add(index != kNewQuery && index < values.size() ? values[index] : new_value);
  values.Swap(&remapped);
}

bool ReadsWithAndWithoutOrder(const PhysicalPlan& plan, int query_index) {
  std::set<bool> kinds;
  for (const PhysicalNode* node : FindQueryNodes(plan, query_index)) {
    if (const auto* source = std::get_if<SourceStep>(&node->step))
      kinds.insert(plan.pipelines[source->pipeline_index].is_ordered);
  }
  return kinds.size() > 1;
}

std::string FormatTime(int64_t millis) {
  std::string text;
  AppendTimestamp({millis}, ' ', 0, text);
  return text;
}

class QueryChanges {
 public:
  QueryChanges(const PhysicalPlan& plan, proto::JobSpec& spec, proto::Manifest& manifest)
      : plan_(plan),
        spec_(spec),
        manifest_(manifest),
        saved_(manifest.identity()),
        current_(ComputePlanIdentity(plan)),
        saved_indexes_(MatchQueries(saved_, current_)) {}

  ChangeReport Apply() {
    RecordEventTimeBounds();
    RemapByQuery<int64_t>(saved_indexes_, kMinWatermark, *spec_.mutable_min_window_starts());
    RemapByQuery<uint64_t>(saved_indexes_, 0, *spec_.mutable_start_checkpoint_ids());
    std::vector<const Identity::Query*> removed_queries;
    for (int saved_index = 0; saved_index < saved_.queries_size(); ++saved_index) {
      if (std::ranges::count(saved_indexes_, saved_index) != 0) continue;
      RecordRemovedQuery(saved_index);
      removed_queries.push_back(&saved_.queries(saved_index));
    }
    const auto is_of_new_sink = [&](const auto& entry) { return IsNewSink(entry.sink_index()); };
    EraseIf(*spec_.mutable_removed_queries(), is_of_new_sink);
    EraseIf(*spec_.mutable_output_gaps(), is_of_new_sink);

    ChangeReport report;
    for (int index = 0; index < current_.queries_size(); ++index) {
      report.push_back(saved_indexes_[index] == kNewQuery ? StartQuery(index, removed_queries) : KeepQuery(index));
    }
    for (const Identity::Query* query : removed_queries)
      report.push_back({query->sink_name(), "removed", DescribeRemoval(*query)});
    RecordStartCut();
    RemapByQuery<uint64_t>(saved_indexes_, 0, *manifest_.mutable_statistics()->mutable_output_row_counts());
    RemapByQuery<uint64_t>(saved_indexes_, 0, *manifest_.mutable_statistics()->mutable_late_row_counts());
    for (proto::PendingCheckpoint& pending : *manifest_.mutable_pending()) RemapWatermarks(pending);

    const PhysicalPlan plan = CreatePhysicalPlan(plan_.logical_plan, plan_.connectors, GetPlannerOptions(spec_));
    for (int index = 0; index < current_.queries_size(); ++index) {
      if (saved_indexes_[index] != kNewQuery) CheckStateIsSaved(plan, index, manifest_);
    }
    RecordStateNames(plan, spec_);
    return report;
  }

 private:
  bool IsNewSink(int table_index) const { return std::ranges::count(manifest_.new_sink_indexes(), table_index) != 0; }

  void MarkSinkChanged(int table_index) {
    if (std::ranges::count(spec_.changed_sink_indexes(), table_index) == 0) spec_.add_changed_sink_indexes(table_index);
  }

  // Returns an upper bound of the event times that stateful queries have read, or std::nullopt if they have read none.
  std::optional<int64_t> FindMaxEventTime(int table_index) const {
    const auto table = std::ranges::find(saved_.tables(), table_index, &Identity::Table::table_index);
    if (table == saved_.tables().end()) return std::nullopt;
    std::optional<int64_t> max_time;
    for (const proto::PartitionProgress& progress : manifest_.progress()) {
      if (progress.table_index() != table_index || !progress.is_ordered() || progress.row_count() == 0) continue;
      // Without a watermark, as for a table that only stateless queries read, the rows so far may have any time.
      const int64_t watermark = progress.watermark();
      if (watermark == kMinWatermark || watermark == kMaxWatermark || !table->has_max_watermark_delay_ms())
        return kMaxWatermark;
      max_time = std::max(max_time.value_or(kMinWatermark), watermark + table->max_watermark_delay_ms());
    }
    for (const proto::EventTimeBound& bound : spec_.event_time_bounds()) {
      if (bound.table_index() == table_index && max_time) max_time = std::max(*max_time, bound.max_event_time());
    }
    return max_time;
  }

  // A shorter delay says nothing about the rows that were read with the longer one.
  void RecordEventTimeBounds() {
    for (const Identity::Table& table : current_.tables()) {
      const Identity::Table* saved = FindSameTable(saved_, table);
      if (saved == nullptr || saved->watermark_fingerprint() == table.watermark_fingerprint()) continue;
      const std::optional<int64_t> max_time = FindMaxEventTime(table.table_index());
      if (!max_time) continue;
      proto::EventTimeBound& bound = *spec_.add_event_time_bounds();
      bound.set_table_index(table.table_index());
      bound.set_max_event_time(*max_time);
    }
  }

  void RecordRemovedQuery(int saved_index) {
    const Identity::Query& query = saved_.queries(saved_index);
    MarkSinkChanged(query.sink_index());
    proto::RemovedQuery& removed = *spec_.add_removed_queries();
    removed.set_sink_index(query.sink_index());
    LOCKSTEP_CHECK(!manifest_.pending().empty(), "checkpoint {} has no query watermarks", manifest_.checkpoint_id());
    removed.set_complete_watermark(manifest_.pending().rbegin()->query_watermarks().at(saved_index));
    removed.set_max_watermark(removed.complete_watermark());
    for (const proto::PartitionProgress& progress : manifest_.progress()) {
      if (std::ranges::count(query.source_indexes(), progress.table_index()) == 0) continue;
      removed.set_max_watermark(std::max(removed.max_watermark(), progress.watermark()));
    }
  }

  static std::string DescribeRemoval(const Identity::Query& query) {
    return query.is_stateful() ? "its state is discarded, with its open windows" : "it has no state to discard";
  }

  QueryChange KeepQuery(int index) {
    const Identity::Query& query = current_.queries(index);
    std::vector<std::string> changes = ListSettingChanges(saved_, current_);
    if (query.fingerprint() != saved_.queries(saved_indexes_[index]).fingerprint())
      changes.emplace_back("its output expressions");
    for (const Identity::Table& table : current_.tables()) {
      if (table.table_index() != query.sink_index() &&
          std::ranges::count(query.source_indexes(), table.table_index()) == 0)
        continue;
      if (const Identity::Table* saved = FindSameTable(saved_, table)) {
        std::ranges::move(ListTableChanges(*saved, table), std::back_inserter(changes));
      } else {
        changes.push_back(fmt::format("the connector, path or topic of table '{}'", table.name()));
      }
    }
    if (changes.empty()) return {query.sink_name(), "unchanged", "its state is kept"};
    MarkSinkChanged(query.sink_index());
    return {query.sink_name(), "edited",
            fmt::format("its state is kept, and later rows{} reflect the change of {}",
                        query.is_stateful() ? ", also of windows that are open," : "", fmt::join(changes, " and "))};
  }

  // Returns the names of the tables for which the query has no saved position.
  std::set<std::string> FindTablesReadFromStart(int index) const {
    std::set<std::string> names;
    for (const PhysicalNode* node : FindQueryNodes(plan_, index)) {
      const auto* source = std::get_if<SourceStep>(&node->step);
      if (source == nullptr) continue;
      const auto is_of_source = [&](const proto::PartitionProgress& progress) {
        return progress.table_index() == source->table->table_index &&
               progress.is_ordered() == plan_.pipelines[source->pipeline_index].is_ordered;
      };
      if (std::ranges::none_of(manifest_.progress(), is_of_source)) names.insert(source->table->name);
    }
    return names;
  }

  // The query's windows must be whole, and later than any that a removed query may have written to its sink.
  int64_t FindMinWindowStart(int index) const {
    const Identity::Query& query = current_.queries(index);
    std::map<int, int64_t> max_event_times;
    for (const int table_index : query.source_indexes()) {
      std::optional<int64_t> max_time = FindMaxEventTime(table_index);
      if (!max_time) continue;
      for (const proto::RemovedQuery& removed : spec_.removed_queries()) {
        if (removed.sink_index() == query.sink_index()) max_time = std::max(*max_time, removed.max_watermark());
      }
      max_event_times[table_index] = *max_time;
    }
    return FindFirstCompleteWindowStart(*plan_.logical_plan.queries[index].root, max_event_times);
  }

  // Takes the query that it replaces, if any, out of `removed_queries`.
  QueryChange StartQuery(int index, std::vector<const Identity::Query*>& removed_queries) {
    const Query& query = plan_.logical_plan.queries[index];
    const int sink_index = query.sink->table_index;
    const int64_t min_window_start = FindMinWindowStart(index);
    const std::set<std::string> new_table_names = FindTablesReadFromStart(index);
    const auto& removed = spec_.removed_queries();
    const auto predecessor =
        std::ranges::find(removed.rbegin(), removed.rend(), sink_index, &proto::RemovedQuery::sink_index);
    const bool has_predecessor = predecessor != removed.rend();
    if (has_predecessor && !new_table_names.empty() &&
        (min_window_start == kMinWatermark || EmitsRowsAtOnce(*query.root))) {
      throw PlanError(query.location,
                      "this query would read table '{}' from its startup position, and repeat results that an earlier "
                      "query has written to '{}'. Give it a new sink, or change the options or the WATERMARK of the "
                      "earlier query's table in its CREATE TABLE statement",
                      *new_table_names.begin(), query.sink->name);
    }
    spec_.set_min_window_starts(index, min_window_start);
    spec_.set_start_checkpoint_ids(index, manifest_.checkpoint_id());
    // `verify` replays a query from one start cut.
    if (ReadsWithAndWithoutOrder(plan_, index)) MarkSinkChanged(sink_index);

    std::vector<std::string> effects;
    const auto replaced = std::ranges::find(removed_queries, sink_index, &Identity::Query::sink_index);
    const bool is_replacement = replaced != removed_queries.end();
    if (is_replacement) {
      effects.push_back(DescribeRemoval(**replaced));
      removed_queries.erase(replaced);
    }
    for (const std::string& name : new_table_names)
      effects.push_back(fmt::format("it reads the history of table '{}' from its startup position", name));
    if (min_window_start != kMinWatermark) {
      proto::OutputGap& gap = *spec_.add_output_gaps();
      gap.set_sink_index(sink_index);
      gap.set_after_watermark(has_predecessor ? predecessor->complete_watermark() : kMinWatermark);
      gap.set_until_window_start(min_window_start);
      effects.push_back("it emits no window that starts before " + FormatTime(min_window_start));
    } else if (new_table_names.empty()) {
      effects.emplace_back("it starts at the job's positions");
    }
    return {query.sink->name, is_replacement ? "replaced" : "added", fmt::format("{}", fmt::join(effects, "; "))};
  }

  // Keeps one cut for each checkpoint at which a current query started.
  void RecordStartCut() {
    const auto is_used = [&](uint64_t id) { return std::ranges::count(spec_.start_checkpoint_ids(), id) != 0; };
    EraseIf(*spec_.mutable_start_cuts(), [&](const proto::StartCut& cut) {
      return cut.checkpoint_id() == manifest_.checkpoint_id() || !is_used(cut.checkpoint_id());
    });
    if (!is_used(manifest_.checkpoint_id())) return;
    proto::StartCut& cut = *spec_.add_start_cuts();
    cut.set_checkpoint_id(manifest_.checkpoint_id());
    for (const proto::PartitionProgress& progress : manifest_.progress()) {
      proto::PartitionProgress& position = *cut.add_positions();
      position.set_table_index(progress.table_index());
      position.set_partition_index(progress.partition_index());
      position.set_is_ordered(progress.is_ordered());
      position.set_position(progress.position());
    }
  }

  // A sink's marker is the least watermark of its queries. It must not rise while the change can still be undone.
  void RemapWatermarks(proto::PendingCheckpoint& pending) const {
    auto& watermarks = *pending.mutable_query_watermarks();
    for (int removed_index = 0; removed_index < watermarks.size(); ++removed_index) {
      if (std::ranges::count(saved_indexes_, removed_index) != 0) continue;
      for (int index = 0; index < watermarks.size(); ++index) {
        if (saved_.queries(index).sink_index() != saved_.queries(removed_index).sink_index()) continue;
        watermarks[index] = std::min(watermarks[index], watermarks[removed_index]);
      }
    }
    RemapByQuery<int64_t>(saved_indexes_, kMinWatermark, watermarks);
  }

  const PhysicalPlan& plan_;
  proto::JobSpec& spec_;
  proto::Manifest& manifest_;
  const Identity& saved_;
  const Identity current_;
  const std::vector<int> saved_indexes_;
};

}  // namespace

ChangeReport ChangeQueries(const PhysicalPlan& plan, proto::JobSpec& spec, proto::Manifest& manifest) {
  return QueryChanges(plan, spec, manifest).Apply();
}

}  // namespace lockstep
