#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "audit/replay_input.h"
#include "reference/stateful_operator.h"
#include "shadow/input_tracer.h"
#include "shadow/maximal_sessions.h"
#include "shadow/row_attribution.h"
#include "shadow/session_layout.h"

namespace lockstep {

// Returns the staged bytes of `rows`.
std::string EncodeRows(SinkEncoder& encoder, const Schema& schema, const std::vector<Row>& rows);

struct HandoverResult {
  int64_t spanning_session_count = 0;           // The maximal sessions that span a bound.
  int64_t pending_session_count = 0;            // Those of them that an engine has not completed.
  std::vector<Row> missing_rows;                // The results of the records that are in no row of either engine.
  std::vector<TimeRange> missing_sessions;      // Their exact bounds.
  std::vector<Row> repeated_rows;               // The job's results that share records with a row of the other engine.
  std::vector<std::string> committed_payloads;  // Of the rows within the spanning sessions.
  std::set<std::string> superseded_payloads;  // Of the other engine's rows with which the repeated ones share records.
  std::vector<std::string>
      repeated_published_payloads;  // Of earlier commands, with records that Flink has committed too.
  // The job's results that may or may not share records with a row of Flink, each with the payload of that row.
  std::vector<std::pair<Row, std::string>> undetermined_rows;
  std::string cutover_skip_reason;  // Why the earlier boundary was not checked, or empty.
  bool has_passed_cutover = false;  // Both engines have committed the windows that end by then.
};

// Compares the sessions of one sink around the job's WindowEndBounds with those that were committed. The engines can
// disagree on who emits a record only within a maximal session that spans a bound (journal/session-handover.md).
class SessionHandover {
 public:
  // `connectors` and `store` must outlive the object. `job` supplies the input and the overrides. Throws as
  // AddExactSessionColumns does.
  SessionHandover(const LogicalPlan& plan, const JobConnectors& connectors, const TablePtr& sink, ObjectStore& store,
                  StoredJob job, int thread_count);

  // Call it once. `scan_committed` gives the rows of both engines. The job has committed its windows that fire at or
  // before `job_watermark`, and Flink those that end at or before the local time `flink_end`. Blocks: it reads the
  // input several times. Throws JobError if the input may lack records of a session at a boundary, and
  // PlanError if the query is younger than a boundary or a row's key is ambiguous or unknown. Unless
  // `trusts_session_columns`, that includes the rows at a boundary that an edited query does not reproduce.
  HandoverResult Reconcile(const RowScanner& scan_committed, int64_t job_watermark, int64_t flink_end,
                           const proto::Reconciliation& log_entry, bool trusts_session_columns);

  // `scan_committed` calls it before the rows that only the log has, which do not show where Flink's output starts.
  void EndVisibleRows() { has_read_visible_rows_ = true; }

  // Whether a row of Flink that is no longer in its output could have records of `result.missing_rows`.
  bool CanFlinkHaveMissingRecords(const HandoverResult& result) const { return !FindMinFlinkEnds(result).empty(); }

  // Returns why Flink's output may have lost rows with the records of `result.missing_rows`, or an empty string.
  // `flink_sink` is nullptr for a directory. Call it after Reconcile. Blocks.
  std::string FindExpiryEvidence(const HandoverResult& result, const Sink* flink_sink);

  // Whether a committed row can affect the result once the cutover is reconciled. Call it after Reconcile.
  bool IsNeededAfterCutover(std::string_view payload);

  // Returns how many rows of `scan_committed` Reconcile has so far found within the spanning sessions.
  int64_t boundary_row_count() const { return boundary_row_count_; }

 private:
  struct CommittedRow {
    TimeRange written;
    std::string payload;
    bool has_matching_record = false;
  };

  enum class Writer { kJob, kFlink, kReconcile };

  // A committed row within a spanning session.
  struct BoundaryRow {
    Writer writer = Writer::kJob;
    TimeRange session;
    std::string payload;
    Row values;
    bool is_own_row = false;                      // Lockstep computes the same row.
    bool is_own_session = false;                  // It has the bounds and the records of an own session.
    bool is_superseded = false;                   // Consumers must discard it, so it does not count as committed.
    std::vector<TimeRange> independent_sessions;  // The own ones that it overlaps without a known common record.
    // For kReconcile, if its records are known: the indexes in KeyState::rows of Flink's rows that have some too.
    std::optional<std::vector<size_t>> flink_row_indexes;
  };

  struct KeyState {
    std::vector<TimeRange> spanning_sessions;
    std::vector<TimeRange> own_sessions;  // Lockstep's, within the spanning ones.
    std::vector<Row> unmatched_rows;      // Their rows as the sink's reader decodes them, until FindRowKey finds one.
    std::vector<BoundaryRow> rows;
    std::vector<TimeRange> partial_sessions;  // Own, uncommitted sessions of which some row has records.
    // An own session, and the payload of a row of Flink that may or may not have records of it.
    std::vector<std::pair<TimeRange, std::string>> undetermined_overlaps;
  };

  void ReadInput(const std::function<void(const TracedRow&)>& consume) const;
  std::vector<Row> ComputeRows(const std::function<bool(const KeyState&, const TracedRow&)>& includes_record) const;
  std::vector<Row> RunQuery(const std::function<bool(const TracedRow&)>& includes_record) const;
  std::vector<Row> ComputeRemainderRows() const;
  // Whether a committed row has the record at `local_time` of the session `own`.
  bool IsRecordCommitted(const KeyState& key, int64_t local_time, const TimeRange& own) const;
  // Returns by bound the least end of a row in which Flink could have committed a missing record.
  std::map<int64_t, int64_t> FindMinFlinkEnds(const HandoverResult& result) const;
  std::optional<TimeRange> FindExpiredSession(int64_t bound, int64_t min_end) const;
  Row DecodeCommittedRow(std::string_view payload);
  Row WriteAndReadRow(SinkEncoder& encoder, Row row);
  void FindSpanningSessions(HandoverResult& result);
  // Throws JobError if the job's own start omits records from `min_local_time` on.
  void CheckJobStart(const RecentInput& input, int64_t min_local_time) const;
  // Returns a local time.
  int64_t FindMaxOmittedTime(const RecentInput& input) const;
  // Returns false if the boundary must be checked.
  bool SkipCutover(int64_t bound, std::string reason, HandoverResult& result) const;
  bool HasQueryStartedAfter(int64_t bound) const;
  // Whether a change of the job keeps it from emitting a session within the bounds.
  bool IsOmitted(const TimeRange& session) const;
  void GroupKeysByWrittenKey(const std::vector<Row>& own_rows);
  // Returns the one of `keys` to which a committed row belongs, or nullptr if that has no spanning session.
  const Row* FindRowKey(const std::vector<const Row*>& keys, const Row& values, std::string_view payload);
  void ReadCommittedSessions(const RowScanner& scan_committed, HandoverResult& result);
  void CheckKeysAfterEdit(std::multimap<Row, CommittedRow, KeyLess> rows_by_written_key, HandoverResult& result);
  bool IsSinkChanged() const;
  bool IsEmittedByJob(const TimeRange& session) const { return IsWithinBounds(session) && !IsOmitted(session); }
  // `written` are the bounds in a row of the sink, which may be truncated.
  bool IsWrittenAs(const TimeRange& session, const TimeRange& written) const;
  TimeRange GetWidestSession(const TimeRange& written) const;
  // Returns the own session to which `record` belongs unless it is dropped as late.
  std::optional<TimeRange> FindOwnSession(const KeyState& key, const TracedRow& record) const;
  // Returns the own session of `record`, or nothing if it is late. `canonical_tree` has the key's earlier records.
  std::optional<TimeRange> ReplayRecord(OperatorTree& canonical_tree, const KeyState& key,
                                        const TracedRow& record) const;
  void AttributeRows();
  bool IsAmbiguous(const KeyState& key, const BoundaryRow& row) const;
  void AttributeFlinkRow(const std::vector<SessionRecord>& records, SinkEncoder& encoder, BoundaryRow& row,
                         KeyState& key);
  void AttributePublishedRows(const std::vector<SessionRecord>& records, SinkEncoder& encoder, KeyState& key);
  bool GivesRow(const std::vector<const TracedRow*>& records, const BoundaryRow& row, bool compares_values,
                SinkEncoder& encoder);
  // Returns whether it has added the own row `row` to `result.undetermined_rows`.
  bool ReportUndeterminedRow(const KeyState& key, const Row& row, HandoverResult& result) const;
  bool HasOwnRecords(const BoundaryRow& row, const TimeRange& own) const;
  void ClassifyRow(Row row, HandoverResult& result);
  void FindRepeatedPublications(KeyState& key, HandoverResult& result) const;
  bool IsComplete(const TimeRange& spanning_session, int64_t bound) const;
  bool IsWithinBounds(const TimeRange& session) const;
  bool SharesRecords(const std::vector<TimeRange>& sessions, const TimeRange& session) const;
  bool HasRecord(const std::vector<TimeRange>& sessions, int64_t local_time) const;
  const WindowSpec& GetWindowSpec() const { return layout_.lineage.window->spec; }

  LogicalPlan plan_;  // Its queries emit all windows.
  const JobConnectors& connectors_;
  SinkLayout sink_layout_;
  SinkLayout layout_;  // With the exact columns. Computed rows and keys have this one.
  ObjectStore& store_;
  StoredJob job_;
  ReferenceOptions options_;
  PayloadDecoder decoder_;
  int64_t job_watermark_ = kMinWatermark;
  int64_t flink_end_ = kMinWatermark;
  bool is_cutover_reconciled_ = false;
  bool trusts_session_columns_ = false;
  bool has_read_visible_rows_ = false;
  int64_t boundary_row_count_ = 0;
  std::map<int64_t, int64_t> min_flink_ends_;  // By bound: the least end of the committed rows on Flink's side of it.
  std::multiset<std::string, std::less<>> unmatched_published_payloads_;
  std::map<Row, MaximalSessions, KeyLess> sessions_by_key_;
  // The keys of `sessions_by_key_` near a boundary, by the values that the sink's key columns have when they are read.
  std::map<Row, std::vector<const Row*>, KeyLess> keys_by_written_key_;
  std::map<Row, KeyState, KeyLess> keys_;  // Those with a spanning session.
};

}  // namespace lockstep
