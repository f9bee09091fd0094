#include "checkpoint/job_change.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "checkpoint/plan_identity.h"
#include "checkpoint/stored_message.h"
#include "physical/query_nodes.h"
#include "plan/result_bounds.h"

namespace lockstep {
namespace {

constexpr int kNewQuery = -1;

using SavedTable = proto::PlanIdentity::Table;

// Returns the saved index of each current query, or kNewQuery.
std::vector<int> MatchQueries(const proto::PlanIdentity& saved, const proto::PlanIdentity& current) {
  std::vector<int> saved_indexes(current.queries_size(), kNewQuery);
  for (int saved_index = 0; saved_index < saved.queries_size(); ++saved_index) {
    for (int index = 0; index < current.queries_size(); ++index) {
      if (saved_indexes[index] != kNewQuery ||
          current.queries(index).sink_name() != saved.queries(saved_index).sink_name() ||
          current.queries(index).signature_hash() != saved.queries(saved_index).signature_hash()) {
        continue;
      }
      saved_indexes[index] = saved_index;
      break;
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

template <typename Message, typename Predicate>
void EraseIf(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

// Returns `spec` with what earlier changes have recorded in `saved_spec`.
proto::JobSpec KeepChangeHistory(proto::JobSpec spec, const proto::JobSpec& saved_spec) {
  *spec.mutable_min_window_starts() = saved_spec.min_window_starts();
  *spec.mutable_removed_source_indexes() = saved_spec.removed_source_indexes();
  *spec.mutable_changed_sink_indexes() = saved_spec.changed_sink_indexes();
  return spec;
}

class JobChange {
 public:
  JobChange(const PhysicalPlan& plan, proto::Manifest& manifest)
      : plan_(plan),
        manifest_(manifest),
        saved_(manifest.identity()),
        current_(ComputePlanIdentity(plan)),
        saved_indexes_(MatchQueries(saved_, current_)) {}

  void Apply(proto::JobSpec spec, bool has_published_all) {
    CheckWindowEndBounds();
    ChangeTables(has_published_all, spec);
    RecordChangedSinks(spec);
    RemapByQuery<int64_t>(saved_indexes_, kMinWatermark, *spec.mutable_min_window_starts());
    StartNewQueries(spec);
    const PhysicalPlan plan = CreatePhysicalPlan(plan_.logical_plan, plan_.connectors, GetPlannerOptions(spec));
    CheckKeptState(plan);

    RemapByQuery<uint64_t>(saved_indexes_, 0, *manifest_.mutable_statistics()->mutable_output_row_counts());
    RemapByQuery<uint64_t>(saved_indexes_, 0, *manifest_.mutable_statistics()->mutable_late_row_counts());
    for (proto::PendingCheckpoint& pending : *manifest_.mutable_pending()) {
      RemapByQuery<int64_t>(saved_indexes_, kMinWatermark, *pending.mutable_query_watermarks());
      if (has_published_all) pending.clear_parts();
    }
    *manifest_.mutable_spec() = std::move(spec);
    *manifest_.mutable_identity() = ComputePlanIdentity(plan);
  }

 private:
  const SavedTable* FindKeptTable(const proto::PlanIdentity& identity, const SavedTable& table) const {
    const auto found = std::ranges::find(identity.tables(), table.name(), &SavedTable::name);
    return found != identity.tables().end() && found->location_hash() == table.location_hash() ? &*found : nullptr;
  }

  // Partition ids and staged output refer to a table by its index.
  void ChangeTables(bool has_published_all, proto::JobSpec& spec) {
    for (const SavedTable& table : current_.tables()) {
      const int index = table.table_index();
      const SqlLocation location = plan_.logical_plan.tables[index]->location;
      const SavedTable* kept = FindKeptTable(saved_, table);
      const bool was_read = std::ranges::count(manifest_.tables(), index, &proto::TablePartitions::table_index) != 0 ||
                            std::ranges::count(spec.removed_source_indexes(), index) != 0;
      if (kept != nullptr ? kept->table_index() != index : was_read) {
        throw PlanError(location,
                        "table '{}' has moved among the CREATE TABLE statements, or takes the place of a source that "
                        "the job has read; keep the existing statements, and add new ones after them",
                        table.name());
      }
      if (kept != nullptr && was_read) CheckKeptSource(*kept, table, location);
      if (kept == nullptr && plan_.connectors.sinks.contains(index)) manifest_.add_new_sink_indexes(index);
    }
    for (const SavedTable& table : saved_.tables()) {
      if (FindKeptTable(current_, table) == nullptr && !has_published_all) {
        throw PlanError("table '{}' may have unpublished output; resume the job unchanged and stop it first",
                        table.name());
      }
    }
    const auto is_removed = [&](const auto& entry) { return !plan_.connectors.sources.contains(entry.table_index()); };
    for (const proto::TablePartitions& table : manifest_.tables()) {
      if (is_removed(table)) spec.add_removed_source_indexes(table.table_index());
    }
    EraseIf(*manifest_.mutable_tables(), is_removed);
    EraseIf(*manifest_.mutable_progress(), is_removed);
  }

  static void CheckKeptSource(const SavedTable& saved, const SavedTable& table, SqlLocation location) {
    if (saved.watermark_hash() != table.watermark_hash()) {
      throw PlanError(location,
                      "the WATERMARK of table '{}' cannot change once the job has read it; declare a new table",
                      table.name());
    }
    if ((table.is_read_in_order() && !saved.is_read_in_order()) ||
        (table.is_read_without_order() && !saved.is_read_without_order())) {
      throw PlanError(location,
                      "table '{}' has no saved position for {} queries, so a new one would read its old records again; "
                      "declare a new table with the startup mode that the query needs",
                      table.name(), saved.is_read_in_order() ? "stateless" : "stateful");
    }
  }

  // A sink stays verifiable if it keeps all its queries, and those that it gains have a window.
  void RecordChangedSinks(proto::JobSpec& spec) const {
    for (int index = 0; index < std::ssize(saved_indexes_); ++index) {
      const Query& query = plan_.logical_plan.queries[index];
      const int table_index = query.sink->table_index;
      bool is_changed = saved_indexes_[index] == kNewQuery
                            ? EmitsRowsAtOnce(*query.root)
                            : FindKeptTable(saved_, *std::ranges::find(current_.tables(), table_index,
                                                                       &SavedTable::table_index)) == nullptr;
      for (int saved_index = 0; saved_index < saved_.queries_size(); ++saved_index) {
        is_changed |= saved_.queries(saved_index).sink_name() == query.sink->name &&
                      std::ranges::count(saved_indexes_, saved_index) == 0;
      }
      if (is_changed && std::ranges::count(spec.changed_sink_indexes(), table_index) == 0)
        spec.add_changed_sink_indexes(table_index);
    }
  }

  // A bound may move only between windows that no query can have emitted or dropped yet.
  void CheckWindowEndBounds() const {
    int64_t max_watermark = kMinWatermark;
    for (const proto::PartitionProgress& progress : manifest_.progress()) {
      max_watermark = std::max(max_watermark, progress.watermark());
    }
    const TimeZone& time_zone = plan_.logical_plan.tables.front()->time_zone;
    const auto check_bound = [&](std::string_view name, int64_t saved_bound, int64_t bound) {
      const int64_t earlier_bound = std::min(saved_bound, bound);
      if (saved_bound == bound || max_watermark == kMinWatermark ||
          earlier_bound > std::max(max_watermark, time_zone.ToLocalTime(max_watermark))) {
        return;
      }
      throw PlanError("the setting 'lockstep.window-end.{}' cannot change, because the job's watermark has passed it",
                      name);
    };
    const WindowEndBounds saved_bounds = GetWindowEndBounds(saved_);
    for (const Query& query : plan_.logical_plan.queries) {
      if (saved_bounds == plan_.logical_plan.window_end_bounds || !EmitsRowsAtOnce(*query.root)) continue;
      throw PlanError(
          query.location,
          "'lockstep.window-end.*' cannot change, because this query emits rows before their window closes");
    }
    check_bound("after", saved_bounds.after, plan_.logical_plan.window_end_bounds.after);
    check_bound("until", saved_bounds.until, plan_.logical_plan.window_end_bounds.until);
  }

  void StartNewQueries(proto::JobSpec& spec) const {
    std::map<int, int64_t> max_watermarks;
    for (const proto::PartitionProgress& progress : manifest_.progress()) {
      if (!progress.is_ordered() || progress.row_count() == 0) continue;
      // Without a watermark, as for a table that only stateless queries read, the rows so far may have any time.
      const int64_t watermark = progress.watermark() == kMinWatermark ? kMaxWatermark : progress.watermark();
      int64_t& max_watermark = max_watermarks.try_emplace(progress.table_index(), watermark).first->second;
      max_watermark = std::max(max_watermark, watermark);
    }
    for (int index = 0; index < std::ssize(saved_indexes_); ++index) {
      if (saved_indexes_[index] != kNewQuery) continue;
      const Query& query = plan_.logical_plan.queries[index];
      spec.set_min_window_starts(index, FindFirstCompleteWindowStart(*query.root, max_watermarks));
      spdlog::warn("the query that writes '{}' is new or changed, and emits only windows that it sees in full",
                   query.sink->name);
    }
  }

  void CheckKeptState(const PhysicalPlan& plan) const {
    const std::set<uint64_t> saved_hashes(saved_.state_id_hashes().begin(), saved_.state_id_hashes().end());
    for (int index = 0; index < std::ssize(saved_indexes_); ++index) {
      if (saved_indexes_[index] == kNewQuery) continue;
      for (const PhysicalNode* node : FindQueryNodes(plan, index)) {
        const auto* step = std::get_if<OperatorStep>(&node->step);
        if (step == nullptr || step->state_id.empty() || saved_hashes.contains(ComputeChecksum(step->state_id)))
          continue;
        throw PlanError(
            "checkpoint {} has no state for '{}', which an unchanged query needs. Resume with the --operators value "
            "and the release that the job was started with",
            manifest_.checkpoint_id(), node->description);
      }
    }
  }

  const PhysicalPlan& plan_;
  proto::Manifest& manifest_;
  const proto::PlanIdentity saved_;
  const proto::PlanIdentity current_;
  const std::vector<int> saved_indexes_;
};

}  // namespace

void ApplyJobToManifest(const proto::JobSpec& spec, const PhysicalPlan& plan, bool has_published_all,
                        proto::Manifest& manifest) {
  if (manifest.checkpoint_id() == 0) {
    // Without a checkpoint, the manifest only fixes where the same job starts to read.
    const proto::PlanIdentity identity = ComputePlanIdentity(plan);
    if (identity.SerializeAsString() != manifest.identity().SerializeAsString()) manifest.Clear();
    *manifest.mutable_identity() = identity;
    *manifest.mutable_spec() = spec;
    return;
  }
  if (!spec.allows_changes() || manifest.is_final()) CheckJobMatchesManifest(plan, manifest);
  proto::JobSpec new_spec = KeepChangeHistory(spec, manifest.spec());
  if (!manifest.is_final()) return JobChange(plan, manifest).Apply(std::move(new_spec), has_published_all);
  *manifest.mutable_spec() = std::move(new_spec);
}

uint64_t GetClaimedCheckpointId(const proto::Manifest& manifest, int table_index) {
  return std::ranges::count(manifest.new_sink_indexes(), table_index) != 0 ? 0 : manifest.checkpoint_id();
}

}  // namespace lockstep
