#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "audit/replay_input.h"
#include "reference/stateful_operator.h"
#include "shadow/input_tracer.h"
#include "shadow/maximal_sessions.h"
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
  // input up to five times. Throws JobError if the input may lack records of a session at a boundary, and
  // PlanError if the query is younger than a boundary or a row's key is ambiguous or unknown. Unless
  // `trusts_session_columns`, that includes the rows at a boundary that an edited query does not reproduce.
  HandoverResult Reconcile(const RowScanner& scan_committed, int64_t job_watermark, int64_t flink_end,
                           const proto::Reconciliation& log_entry, bool trusts_session_columns);

  // `scan_committed` calls it before the rows that only the log has, which do not show where Flink's output starts.
  void EndVisibleRows() { has_read_visible_rows_ = true; }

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

  struct PublishedSession {
    TimeRange session;
    std::string payload;
    bool is_whole = false;  // Otherwise it may lack the records of a row of Flink that it encloses.
  };

  struct FlinkRow {
    TimeRange session;
    std::string payload;
    Row values;
    bool is_own_row = false;  // Lockstep computes the same row.
  };

  struct SessionRecord {
    TracedRow record;
    std::optional<TimeRange> own_session;  // Nothing if the job drops the record as late.
  };

  enum class RowMatch { kNone, kBounds, kValues };  // In ascending order of strength.
  enum class Overlap { kShared, kIndependent, kUndetermined };

  struct KeyState {
    std::vector<TimeRange> spanning_sessions;
    std::vector<TimeRange> own_sessions;  // Lockstep's, within the spanning ones.
    std::vector<Row> unmatched_rows;      // Their rows as the sink's reader decodes them, until FindRowKey finds one.
    std::vector<TimeRange> committed_sessions;  // Those with the bounds of an own session.
    std::vector<TimeRange> foreign_sessions;    // The other committed ones.
    std::vector<std::string> foreign_payloads;  // One for each of those.
    std::vector<TimeRange> partial_sessions;    // Own, uncommitted sessions that share records with a foreign one.
    std::vector<PublishedSession> published_sessions;  // The committed rows that earlier commands have published.
    std::vector<FlinkRow> flink_rows;                  // The others that the job does not emit.
    // A session of Flink and an own one that overlap but are not known to share a record.
    std::vector<std::pair<TimeRange, TimeRange>> independent_sessions;
    // Those of them that may share one: the own session, and the payload of Flink's row.
    std::vector<std::pair<TimeRange, std::string>> undetermined_overlaps;
    std::set<std::string> superseded_payloads;  // This key's part of HandoverResult::superseded_payloads.
  };

  void ReadInput(const std::function<void(const TracedRow&)>& consume) const;
  std::vector<Row> ComputeRows(const std::function<bool(const KeyState&, const TracedRow&)>& includes_record) const;
  std::vector<Row> RunQuery(const std::function<bool(const TracedRow&)>& includes_record) const;
  std::vector<Row> ComputeRemainderRows() const;
  // Whether a committed row with other bounds than the session `own` has its record at `local_time`.
  bool IsRecordCommitted(const KeyState& key, int64_t local_time, const TimeRange& own) const;
  bool IsRemainderPublished(const KeyState& key, const TimeRange& remainder) const;
  std::optional<TimeRange> FindExpiredSession(int64_t bound, int64_t min_end) const;
  Row DecodeCommittedRow(std::string_view payload);
  Row WriteAndReadRow(SinkEncoder& encoder, Row row);
  void FindSpanningSessions(HandoverResult& result);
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
  void FindIndependentSessions();
  Overlap ClassifyOverlap(const FlinkRow& row, const TimeRange& own, const std::vector<SessionRecord>& records,
                          SinkEncoder& encoder);
  // `records` are in the order of their arrival. Only prefixes of at least `min_record_count` records can match.
  RowMatch MatchFlinkRow(const FlinkRow& row, const std::vector<const TracedRow*>& records, int64_t min_record_count,
                         SinkEncoder& encoder);
  // Returns whether it has added the own row `row` to `result.undetermined_rows`.
  bool ReportUndeterminedRow(const KeyState& key, const Row& row, HandoverResult& result) const;
  // Whether the committed row with the bounds `committed` has records of the session `own`.
  bool HasOwnRecords(const KeyState& key, const TimeRange& committed, const TimeRange& own) const;
  void ClassifyRow(Row row, HandoverResult& result);
  void FindRepeatedPublications(KeyState& key, HandoverResult& result) const;
  static void RemoveSupersededRows(KeyState& key);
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
