#include "checkpoint/job_change.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <thread>

#include "checkpoint/manifest.h"
#include "checkpoint/plan_identity.h"
#include "checkpoint/stored_message.h"
#include "physical/query_nodes.h"
#include "plan/result_bounds.h"

namespace lockstep {
namespace {

constexpr int kNewQuery = -1;
constexpr std::chrono::seconds kFirstReadTimeout{20};
constexpr size_t kFirstReadBufferSize = 16 << 20;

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

// Blocks, and throws what reading the start of each partition throws.
void ReadFirstRecords(const Source& source, const std::vector<PartitionInfo>& partitions) {
  const auto deadline = std::chrono::steady_clock::now() + kFirstReadTimeout;
  const std::unique_ptr<SourceSession> session = source.OpenSession(kFirstReadBufferSize);
  std::vector<std::unique_ptr<PartitionReader>> readers;
  readers.reserve(partitions.size());
  for (const PartitionInfo& partition : partitions) {
    readers.push_back(session->OpenPartition(static_cast<int>(readers.size()), partition, {}, [] {}));
  }
  while (true) {
    std::erase_if(readers, [](const auto& reader) { return reader->Read(1).status != ReadStatus::kPending; });
    if (readers.empty()) return;
    if (std::chrono::steady_clock::now() > deadline) {
      throw TransientError("{} partitions could not be read within {} s", readers.size(), kFirstReadTimeout.count());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

bool ReadsWithAndWithoutOrder(const PhysicalPlan& plan, int query_index) {
  std::set<bool> kinds;
  for (const PhysicalNode* node : FindQueryNodes(plan, query_index)) {
    if (const auto* source = std::get_if<SourceStep>(&node->step))
      kinds.insert(plan.pipelines[source->pipeline_index].is_ordered);
  }
  return kinds.size() > 1;
}

// Returns `spec` with what earlier changes have recorded in `saved_spec`.
proto::JobSpec KeepChangeHistory(proto::JobSpec spec, const proto::JobSpec& saved_spec) {
  *spec.mutable_min_window_starts() = saved_spec.min_window_starts();
  *spec.mutable_start_checkpoint_ids() = saved_spec.start_checkpoint_ids();
  *spec.mutable_start_cuts() = saved_spec.start_cuts();
  *spec.mutable_unordered_source_indexes() = saved_spec.unordered_source_indexes();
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
    RemapByQuery<uint64_t>(saved_indexes_, 0, *spec.mutable_start_checkpoint_ids());
    StartNewQueries(spec);
    RecordStartCut(spec);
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
      if (kept != nullptr && was_read) ChangeKeptSource(*kept, table, location, spec);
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

  void ChangeKeptSource(const SavedTable& saved, const SavedTable& table, SqlLocation location, proto::JobSpec& spec) {
    if (saved.watermark_hash() != table.watermark_hash()) {
      throw PlanError(location,
                      "the WATERMARK of table '{}' cannot change once the job has read it; declare a new table",
                      table.name());
    }
    const int index = table.table_index();
    if (table.is_read_in_order() && std::ranges::count(spec.unordered_source_indexes(), index) != 0) {
      throw PlanError(location,
                      "table '{}' has lost its watermarks with its last stateful query; declare a new table for the "
                      "new one",
                      table.name());
    }
    if (table.is_read_in_order() && !saved.is_read_in_order()) CheckStartIsRetained(table, location);
    if (saved.is_read_in_order() && !table.is_read_in_order()) spec.add_unordered_source_indexes(index);
    if (table.is_read_without_order() && !saved.is_read_without_order()) StartUnorderedReading(index);
    EraseIf(*manifest_.mutable_progress(), [&](const proto::PartitionProgress& progress) {
      return progress.table_index() == index &&
             !(progress.is_ordered() ? table.is_read_in_order() : table.is_read_without_order());
    });
  }

  // The first stateful query of an unbounded table reads it from the start, and must not fail the other queries.
  void CheckStartIsRetained(const SavedTable& table, SqlLocation location) const {
    try {
      ReadFirstRecords(*plan_.connectors.sources.at(table.table_index()),
                       GetPartitions(manifest_, table.table_index()));
    } catch (const JobError& error) {
      throw PlanError(location,
                      "the first stateful query of table '{}' must read it from the job's startup position: {}. "
                      "Declare a new table for the query",
                      table.name(), error.what());
    }
  }

  // The first stateless query of an unbounded table starts where the stateful ones stand.
  void StartUnorderedReading(int table_index) {
    for (int index = 0, count = manifest_.progress_size(); index < count; ++index) {
      proto::PartitionProgress progress = manifest_.progress(index);
      if (progress.table_index() != table_index) continue;
      progress.set_is_ordered(false);
      progress.set_watermark(kMinWatermark);
      progress.clear_is_watermark_provisional();
      *manifest_.add_progress() = std::move(progress);
    }
  }

  // A sink stays verifiable if it keeps all its queries, and those that it gains have one start cut.
  void RecordChangedSinks(proto::JobSpec& spec) const {
    for (int index = 0; index < std::ssize(saved_indexes_); ++index) {
      const Query& query = plan_.logical_plan.queries[index];
      const int table_index = query.sink->table_index;
      bool is_changed = saved_indexes_[index] == kNewQuery
                            ? ReadsWithAndWithoutOrder(plan_, index)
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
      spec.set_start_checkpoint_ids(index, manifest_.checkpoint_id());
      spdlog::warn("the query that writes '{}' is new or changed, and emits only windows that it sees in full",
                   query.sink->name);
    }
  }

  // Keeps one cut for each checkpoint at which a current query started.
  void RecordStartCut(proto::JobSpec& spec) const {
    const auto is_used = [&](uint64_t id) { return std::ranges::count(spec.start_checkpoint_ids(), id) != 0; };
    EraseIf(*spec.mutable_start_cuts(), [&](const proto::StartCut& cut) {
      return cut.checkpoint_id() == manifest_.checkpoint_id() || !is_used(cut.checkpoint_id());
    });
    if (!is_used(manifest_.checkpoint_id())) return;
    proto::StartCut& cut = *spec.add_start_cuts();
    cut.set_checkpoint_id(manifest_.checkpoint_id());
    for (const proto::PartitionProgress& progress : manifest_.progress()) {
      proto::PartitionProgress& position = *cut.add_positions();
      position.set_table_index(progress.table_index());
      position.set_partition_index(progress.partition_index());
      position.set_is_ordered(progress.is_ordered());
      position.set_position(progress.position());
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
  if (spec.replayed_overrides_hash() != manifest.spec().replayed_overrides_hash()) {
    throw PlanError("checkpoint {} was taken with {} --overrides; resume the job as it was started, or use a new store",
                    manifest.checkpoint_id(), manifest.spec().replayed_overrides_hash() == 0 ? "no" : "other");
  }
  if (!spec.allows_changes() || manifest.is_final()) CheckJobMatchesManifest(plan, manifest);
  proto::JobSpec new_spec = KeepChangeHistory(spec, manifest.spec());
  if (!manifest.is_final()) return JobChange(plan, manifest).Apply(std::move(new_spec), has_published_all);
  *manifest.mutable_spec() = std::move(new_spec);
}

}  // namespace lockstep
