#include "reference/driver/query_group.h"

#include <deque>
#include <utility>

#include "reference/operator_tree.h"
#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

constexpr size_t kOutputBatchRowCount = 1024;

// One query's operators and the encoding of its output.
class QueryRunner final : public RowCollector {
 public:
  QueryRunner(const ReferenceJob& job, int query_index)
      : query_index_(query_index),
        options_(job.options),
        consume_(job.consume),
        tree_(job.plan.queries[query_index].root),
        encoder_(job.connectors.sinks.at(job.plan.queries[query_index].sink->table_index)->CreateEncoder()) {
    for (const Field& field : job.plan.queries[query_index].root->schema) output_types_.push_back(field.type);
    const auto watermark = job.options.complete_watermarks.find(query_index);
    if (watermark != job.options.complete_watermarks.end()) complete_watermark_ = watermark->second;
    if (options_.start_positions.contains(query_index)) start_positions_ = options_.start_positions.at(query_index);
  }

  void Emit(Row row, const Firing* /*firing*/) override {
    ++result_.output_row_count;
    output_rows_.push_back(std::move(row));
    if (output_rows_.size() == kOutputBatchRowCount) FlushOutput();
  }

  void ReportLateRow() override {
    ++result_.late_row_count;
    result_.late_record_count += std::exchange(last_late_record_, current_record_) != current_record_ ? 1 : 0;
  }

  void ReportLateResult(const Row& /*row*/, const Schema& /*schema*/) override {
    ++result_.late_row_count;
    ++result_.late_result_count;
  }

  void ProcessRow(int leaf_index, Row row, const OrderKey& order_key) {
    const auto start = start_positions_.find(order_key.partition_id);
    if (start != start_positions_.end() && order_key.position < start->second) return;
    if (options_.intercept_row) return options_.intercept_row(query_index_, leaf_index, row, order_key);
    current_record_ = order_key;
    tree_.ProcessRow(leaf_index, std::move(row), *this);
  }

  void ProcessWatermark(int leaf_index, int64_t watermark) {
    const bool is_below = tree_.GetOutputWatermark() < complete_watermark_;
    if (is_below) result_.complete_row_count = result_.output_row_count;
    tree_.ProcessWatermark(leaf_index, watermark, *this);
    if (is_below && tree_.GetOutputWatermark() <= complete_watermark_) {
      result_.complete_row_count = result_.output_row_count;
    }
  }

  ReferenceQueryResult Finish() {
    FlushOutput();
    result_.watermark = tree_.GetOutputWatermark();
    if (complete_watermark_ == kMaxWatermark) result_.complete_row_count = result_.output_row_count;
    return result_;
  }

  OperatorTree& tree() { return tree_; }
  int query_index() const { return query_index_; }

 private:
  void FlushOutput() {
    if (output_rows_.empty()) return;
    std::string staged_bytes;
    encoder_->Encode(MakeBatch(output_types_, output_rows_), staged_bytes);
    output_rows_.clear();
    consume_(query_index_, std::move(staged_bytes));
  }

  int query_index_;
  const ReferenceOptions& options_;
  const StagedOutputConsumer& consume_;
  OperatorTree tree_;
  std::unique_ptr<SinkEncoder> encoder_;
  std::vector<DataType> output_types_;
  std::vector<Row> output_rows_;
  std::map<int64_t, int64_t> start_positions_;  // By partition id.
  int64_t complete_watermark_ = kMinWatermark;
  ReferenceQueryResult result_;
  OrderKey current_record_;
  std::optional<OrderKey> last_late_record_;
};

// Passes the rows and watermarks of one table to all its scans, in the order in which they were added.
class TableFeed final : public TableMerger::Consumer {
 public:
  void AddScan(QueryRunner& query, int leaf_index, const ScanNode& scan) {
    Scan& added = scans_.emplace_back(Scan{.query = &query, .leaf_index = leaf_index});
    for (const FieldPath& field : scan.fields) added.columns.push_back(FindOrAppendField(fields_, field));
  }

  void Start(const ReferenceJob& job, int table_index) {
    merger_.emplace(*job.plan.tables[table_index], *job.connectors.sources.at(table_index),
                    job.options.inputs.at(table_index), fields_, job.overrides, job.options.ends_at_stop);
    merger_->Start(*this);
  }

  void ConsumeRow(const Row& row, const OrderKey& order_key) override {
    for (const Scan& scan : scans_) {
      scan.query->ProcessRow(scan.leaf_index, SelectColumns(row, scan.columns), order_key);
    }
  }

  void ConsumeWatermark(int64_t watermark) override {
    for (const Scan& scan : scans_) scan.query->ProcessWatermark(scan.leaf_index, watermark);
  }

  TableMerger& merger() { return *merger_; }

 private:
  struct Scan {
    QueryRunner* query = nullptr;
    int leaf_index = 0;
    std::vector<int> columns;  // Indexes into `fields_`.
  };

  std::vector<Scan> scans_;
  std::vector<FieldPath> fields_;
  std::optional<TableMerger> merger_;
};

// Returns the feed with the least order key, or nullptr if no step is left.
TableFeed* FindNextFeed(std::map<int, TableFeed>& feeds) {
  TableFeed* next = nullptr;
  for (auto& [table_index, feed] : feeds) {
    const std::optional<TableMerger::StepKey> step = feed.merger().PeekStep();
    if (step && (next == nullptr || *step < *next->merger().PeekStep())) next = &feed;
  }
  return next;
}

}  // namespace

QueryGroupResult RunQueryGroup(const ReferenceJob& job, const std::vector<int>& query_indexes,
                               const std::stop_token& stop_token) {
  std::deque<QueryRunner> queries;
  std::map<int, TableFeed> feeds;
  for (const int query_index : query_indexes) {
    QueryRunner& query = queries.emplace_back(job, query_index);
    for (int leaf_index = 0; leaf_index < std::ssize(query.tree().leaves()); ++leaf_index) {
      const auto& scan = std::get<ScanNode>(query.tree().leaves()[leaf_index]->operation);
      feeds[scan.table->table_index].AddScan(query, leaf_index, scan);
    }
  }

  for (auto& [table_index, feed] : feeds) feed.Start(job, table_index);
  while (TableFeed* feed = FindNextFeed(feeds)) {
    if (stop_token.stop_requested()) return {};
    feed->merger().TakeStep(*feed);
  }

  QueryGroupResult result;
  for (QueryRunner& query : queries) result.queries[query.query_index()] = query.Finish();
  for (auto& [table_index, feed] : feeds) {
    result.tables[table_index] = {feed.merger().row_count(), feed.merger().CountMalformedRecords()};
  }
  return result;
}

}  // namespace lockstep
