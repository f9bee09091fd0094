#include "native/serial_operator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "native/join/interval_join.h"
#include "native/join/sharded_interval_join.h"
#include "physical/serial_stage.h"
#include "physical/serial_subtree.h"
#include "physical/shard_group.h"
#include "reference/operator_tree.h"

namespace lockstep {
namespace {

constexpr int kPartitionCount = 3;
constexpr size_t kWatermarkInput = 2;

// A row of one side, or a change (partition id, watermark) for kWatermarkInput.
struct SourceEvent {
  OrderKey order_key;
  size_t input_index = 0;
  Row values;
};

// Divides the rows among partitions, and returns them with the changes of watermarks in canonical order. The watermarks
// follow the event times, or with `uses_row_watermarks` TestRow::watermark.
std::vector<SourceEvent> CreateEvents(const std::vector<TestRow>& rows, RandomSource& random,
                                      bool uses_row_watermarks = false) {
  const int64_t delay = random.DrawInteger(20);
  std::vector<SourceEvent> events;
  std::array<OrderKey, kPartitionCount> last_keys;
  std::array<int64_t, kPartitionCount> watermarks = {kMinWatermark, kMinWatermark, kMinWatermark};
  for (int64_t position = 0; position < std::ssize(rows); ++position) {
    const int64_t partition = random.DrawInteger(kPartitionCount);
    const OrderKey key = last_keys[partition] = {watermarks[partition], partition, position};
    events.push_back({key, rows[position].input_index, rows[position].values});
    const int64_t watermark =
        uses_row_watermarks ? rows[position].watermark : rows[position].values[kTime].Get<Timestamp>().millis - delay;
    if (watermark <= watermarks[partition]) continue;
    watermarks[partition] = watermark;
    events.push_back({key, kWatermarkInput, {{partition}, {watermark}}});
  }
  for (int64_t partition = 0; partition < kPartitionCount; ++partition) {
    events.push_back({last_keys[partition], kWatermarkInput, {{partition}, {kMaxWatermark}}});
  }
  std::ranges::sort(events, {}, [](const SourceEvent& event) {
    const int64_t watermark = event.input_index == kWatermarkInput ? event.values[1].Get<int64_t>() : kMinWatermark;
    return std::pair(event.order_key, watermark);
  });
  return events;
}

std::string FormatStampedRow(const Row& row, int64_t watermark) {
  return fmt::format("{}@{}", FormatRow(row), watermark);
}

std::vector<std::string> RunOperatorTree(const LogicalNodePtr& node, const std::vector<SourceEvent>& events) {
  struct Collector final : RowCollector {
    explicit Collector(const LogicalNodePtr& root) : tree(root) {}
    void Emit(Row row, const Firing* /*firing*/) override {
      rows.push_back(FormatStampedRow(row, tree.GetOutputWatermark()));
    }
    void ReportLateRow(Lateness /*lateness*/) override {}
    OperatorTree tree;
    std::vector<std::string> rows;
  } collector(node);
  std::array<int64_t, kPartitionCount> watermarks = {kMinWatermark, kMinWatermark, kMinWatermark};
  for (const SourceEvent& event : events) {
    if (event.input_index != kWatermarkInput) {
      collector.tree.ProcessRow(static_cast<int>(event.input_index), event.values, collector);
      continue;
    }
    watermarks[event.values[0].Get<int64_t>()] = event.values[1].Get<int64_t>();
    for (const int leaf_index : {0, 1})
      collector.tree.ProcessWatermark(leaf_index, std::ranges::min(watermarks), collector);
  }
  return collector.rows;
}

Batch CreateInput(std::span<const SourceEvent> events, size_t input_index) {
  std::vector<Row> values;
  std::vector<int64_t> watermarks, partition_ids, positions;
  for (const SourceEvent& event : events) {
    if (event.input_index != input_index) continue;
    values.push_back(event.values);
    watermarks.push_back(event.order_key.rank);
    partition_ids.push_back(event.order_key.partition_id);
    positions.push_back(event.order_key.position);
  }
  const std::vector<DataType> watermark_types(2, {TypeKind::kBigInt});
  Batch batch =
      MakeBatch(input_index == kWatermarkInput ? watermark_types : GetColumnTypes(CreateTestScan()->schema), values);
  batch.order = {MakeBigIntColumn(watermarks), MakeBigIntColumn(partition_ids), MakeBigIntColumn(positions)};
  return batch;
}

// Calls `run_epoch(inputs, watermark)` for epochs of random sizes.
template <typename RunEpoch>
void ForEachEpoch(std::span<const SourceEvent> events, int64_t max_epoch_size, RandomSource& random,
                  RunEpoch run_epoch) {
  while (!events.empty()) {
    size_t size = std::min<size_t>(events.size(), 1 + random.DrawInteger(max_epoch_size));
    while (size < events.size() && events[size].order_key == events[size - 1].order_key) ++size;
    const auto epoch = events.first(size);
    events = events.subspan(size);
    const std::array inputs = {CreateInput(epoch, 0), CreateInput(epoch, 1), CreateInput(epoch, kWatermarkInput)};
    run_epoch(std::span<const Batch>(inputs), events.empty() ? kMaxWatermark : events.front().order_key.rank);
  }
}

std::vector<std::string> FormatStampedRows(const Batch& output) {
  std::vector<std::string> rows(output.row_count);
  for (size_t row = 0; row < rows.size(); ++row)
    rows[row] = FormatStampedRow(output.GetRow(row), output.order.watermarks->data<int64_t>()[row]);
  return rows;
}

std::vector<std::string> RunSerialOperator(const LogicalNodePtr& node, bool is_native,
                                           std::span<const SourceEvent> events, int64_t max_epoch_size,
                                           RandomSource& random) {
  const auto create_operator = [&, pages = DrawPageAllocator(random)] {
    return CreateSerialOperator(is_native ? CreateSerialJoin(*node, true, pages) : CreateSerialSubtree(node, false), 2,
                                {{0, kPartitionCount}});
  };
  ShardGroup shards(create_operator, {{}, {}, {}}, random);
  ForEachEpoch(events, max_epoch_size, random, std::bind_front(&ShardGroup::RunEpoch, &shards));
  const Batch output = ConcatenateBatches(shards.output_batches());
  for (size_t row = 0; row < output.row_count; ++row) EXPECT_EQ(output.order.positions->data<int64_t>()[row], row);
  return FormatStampedRows(output);
}

// Returns the number of rows that the resolver has emitted.
size_t ExpectShardedJoinEqualsReference(const LogicalNodePtr& node, const std::vector<SourceEvent>& events,
                                        int64_t max_epoch_size, RandomSource& random) {
  const auto program = std::make_shared<const IntervalJoinProgram>(*node);
  const JoinCondition& condition = std::get<IntervalJoinNode>(node->operation).condition;
  ShardGroup shards([&, pages = DrawPageAllocator(random)] { return CreateIntervalJoinShard(program, {}, pages); },
                    {GetJoinKeyColumns(condition, kLeftSide), GetJoinKeyColumns(condition, kRightSide)}, random);
  ShardGroup resolver([&] { return CreateExpirationResolver(program, {{0, kPartitionCount}}); }, {{}, {}}, random);
  ForEachEpoch(events, max_epoch_size, random, [&](std::span<const Batch> inputs, int64_t watermark) {
    shards.RunEpoch(inputs.first(2), watermark);
    resolver.RunEpoch(std::array{ConcatenateBatches(shards.TakeSecondOutput()), inputs.back()},
                      shards.GetOutputWatermark());
  });
  std::vector<std::string> rows = FormatStampedRows(ConcatenateBatches(resolver.output_batches()));
  const size_t resolved_row_count = rows.size();
  for (const Batch& batch : resolver.output_batches())
    EXPECT_TRUE(std::ranges::is_sorted(std::span(batch.order.watermarks->data<int64_t>(), batch.row_count)));
  std::ranges::move(FormatStampedRows(ConcatenateBatches(shards.output_batches())), std::back_inserter(rows));
  std::vector<std::string> expected = RunOperatorTree(node, events);
  std::ranges::sort(rows);
  std::ranges::sort(expected);
  EXPECT_EQ(rows, expected);
  return resolved_row_count;
}

// Early rows delay their keys' timers, so that expired rows stay cached. For long periods, all rows of one side
// are too late to evict unless `expiration` is stale. Some seeds start before 1970.
std::vector<TestRow> GenerateLateRows(RandomSource& random) {
  std::vector<TestRow> rows(400, DrawRow(random));
  const auto key_count = random.DrawElement<int64_t>({2, 3, 8});
  const auto disorder = random.DrawElement<int64_t>({5, 20, 60});
  auto time = random.DrawElement<int64_t>({-20, 20, 100000});
  size_t late_side = random.DrawInteger(2);
  for (int64_t id = 0; id < std::ssize(rows); ++id) {
    time += random.DrawInteger(3);
    late_side ^= random.DrawBoolean(100);
    rows[id].input_index = random.DrawInteger(2);
    const bool is_late = rows[id].input_index == late_side && !random.DrawBoolean(20);
    const int64_t offset = is_late ? -25 : random.DrawBoolean(2) ? 100 : 0;
    rows[id].values[kInteger] = {random.DrawInteger(key_count)};
    rows[id].values[kId] = {id};
    rows[id].values[kTime] = {Timestamp{time + offset - random.DrawInteger(disorder)}};
    rows[id].watermark = time;
  }
  return rows;
}

LogicalNodePtr CreateJoinNode(const JoinCondition& condition, int64_t lower_bound, int64_t upper_bound) {
  const LogicalNodePtr scan = CreateTestScan();
  LogicalNode node{IntervalJoinNode{condition, kTime, kTime, lower_bound, upper_bound}, {scan, scan}, scan->schema};
  node.schema.insert(node.schema.end(), scan->schema.begin(), scan->schema.end());
  return std::make_shared<LogicalNode>(std::move(node));
}

TEST(ShardedIntervalJoinTest, EqualsReferenceInRowsAndWatermarks) {
  size_t resolved_pair_count = 0;
  for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSource random(seed);
    JoinCondition condition =
        DrawJoinCondition({JoinType::kInner, JoinType::kLeft, JoinType::kRight, JoinType::kFull}, random);
    const bool has_late_rows = seed % 4 != 0;
    if (has_late_rows || condition.keys.empty()) condition.keys = {{kInteger, kInteger}};
    const int64_t lower_bound = random.DrawInteger(30) - 20;
    const LogicalNodePtr node = CreateJoinNode(condition, lower_bound, lower_bound + random.DrawInteger(20));
    const auto events =
        CreateEvents(has_late_rows ? GenerateLateRows(random) : GenerateRows(2, random), random, has_late_rows);
    if (seed % 8 == 1) EXPECT_EQ(RunSerialOperator(node, true, events, 20, random), RunOperatorTree(node, events));
    const size_t resolved_row_count = ExpectShardedJoinEqualsReference(node, events, 20, random);
    if (condition.type == JoinType::kInner) resolved_pair_count += resolved_row_count;
  }
  EXPECT_GT(resolved_pair_count, 50);
}

// Every fourth seed runs the reference subtree instead of the native join.
TEST(SerialOperatorTest, IntervalJoinEqualsReferenceInOrderAndWatermarks) {
  size_t row_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSource random(seed);
    const JoinCondition condition =
        DrawJoinCondition({JoinType::kInner, JoinType::kLeft, JoinType::kRight, JoinType::kFull}, random);
    const int64_t lower_bound = random.DrawInteger(30) - 20;
    const LogicalNodePtr node = CreateJoinNode(condition, lower_bound, lower_bound + random.DrawInteger(20));
    const std::vector<SourceEvent> events = CreateEvents(GenerateRows(2, random), random);
    const std::vector<std::string> expected = RunOperatorTree(node, events);
    ASSERT_EQ(RunSerialOperator(node, seed % 4 != 0, events, 60, random), expected);
    row_count += expected.size();
  }
  EXPECT_GT(row_count, 20000);
}

// No file can hold tombstones, so the fuzzers do not reach them.
TEST(SerialOperatorTest, TemporalJoinWithTombstonesEqualsReference) {
  size_t row_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSource random(seed);
    JoinCondition condition = DrawJoinCondition({JoinType::kInner, JoinType::kLeft}, random);
    for (JoinKey& key : condition.keys) key.matches_null = true;
    const auto node = std::make_shared<LogicalNode>(*CreateJoinNode(condition, 0, 0));
    const VersionRule rule = random.DrawBoolean() ? VersionRule::kNormalized : VersionRule::kEveryRow;
    node->operation = TemporalJoinNode{condition, kTime, kTime, rule, kFlag};
    std::vector<TestRow> rows = GenerateRows(2, random);
    for (size_t index = 0; index < rows.size(); ++index) {
      rows[index].values[kFlag] = {random.DrawBoolean(4)};
      if (index >= 5 && random.DrawBoolean(5)) rows[index] = rows[index - 5];
    }
    const std::vector<SourceEvent> events = CreateEvents(rows, random);
    const std::vector<std::string> expected = RunOperatorTree(node, events);
    ASSERT_EQ(RunSerialOperator(node, seed % 4 != 0, events, 60, random), expected);
    row_count += expected.size();
  }
  EXPECT_GT(row_count, 3000);
}

TEST(SerialOperatorTest, IntervalJoinEqualsReferenceAcrossCompactions) {
  RandomSource random(1);
  std::vector<TestRow> rows(60000, DrawRow(random));
  for (int64_t id = 0; id < std::ssize(rows); ++id) {
    rows[id].input_index = random.DrawInteger(2);
    rows[id].values[kInteger] = {random.DrawInteger(100)};
    rows[id].values[kId] = {id};
    rows[id].values[kTime] = {Timestamp{id / 10 + random.DrawInteger(30)}};
  }
  const LogicalNodePtr node = CreateJoinNode({JoinType::kFull, {{kInteger, kInteger}}}, -5, 5);
  const std::vector<SourceEvent> events = CreateEvents(rows, random);
  EXPECT_EQ(RunSerialOperator(node, true, events, 20000, random), RunOperatorTree(node, events));
  ExpectShardedJoinEqualsReference(node, events, 20000, random);
}

// Key 0 is hot and disordered, so its rows move to a B-tree. The other rows are too late to be cached, which leaves the
// blocks mostly empty.
TEST(SerialOperatorTest, IntervalJoinEqualsReferenceWithHotKeyAndSparseBlocks) {
  RandomSource random(2);
  std::vector<TestRow> rows(60000, DrawRow(random));
  for (int64_t id = 0; id < std::ssize(rows); ++id) {
    const bool is_hot = random.DrawInteger(12) == 0;
    rows[id].input_index = random.DrawInteger(50) == 0;
    rows[id].values[kInteger] = {is_hot ? 0 : id};
    rows[id].values[kId] = {id};
    rows[id].values[kTime] = {Timestamp{is_hot ? 10000 + id / 10 - random.DrawInteger(2500) : 0}};
  }
  const LogicalNodePtr node = CreateJoinNode({JoinType::kLeft, {{kInteger, kInteger}}}, -3000, -2990);
  const std::vector<SourceEvent> events = CreateEvents(rows, random);
  EXPECT_EQ(RunSerialOperator(node, true, events, 40000, random), RunOperatorTree(node, events));
  ExpectShardedJoinEqualsReference(node, events, 40000, random);
}

// Few rows match many of a hot key, which fills most of each spilled block.
TEST(ShardedIntervalJoinTest, EqualsReferenceWithASpilledHotKey) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    RandomSource random(seed);
    std::vector<TestRow> rows(6000, DrawRow(random));
    for (int64_t id = 0; id < std::ssize(rows); ++id) {
      rows[id].input_index = random.DrawBoolean(300);
      rows[id].values[kInteger] = {random.DrawBoolean(5) ? random.DrawInteger(4) : 0};
      rows[id].values[kId] = {id};
      rows[id].values[kTime] = {Timestamp{id / 10 - random.DrawInteger(rows[id].input_index == 0 ? 60 : 200)}};
    }
    const LogicalNodePtr node = CreateJoinNode({JoinType::kFull, {{kInteger, kInteger}}}, -120, -20);
    ExpectShardedJoinEqualsReference(node, CreateEvents(rows, random), 1000, random);
  }
}

// Rows live for many epochs, so most are flushed before they match. Their disorder gives many a later timer than their
// own, and late rows observe it.
TEST(ShardedIntervalJoinTest, EqualsReferenceWithFlushedTimersAndTies) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSource random(seed);
    const auto key_count = random.DrawElement<int64_t>({20, 150});
    std::vector<TestRow> rows(1500, DrawRow(random));
    for (int64_t id = 0; id < std::ssize(rows); ++id) {
      rows[id].input_index = random.DrawInteger(2);
      rows[id].values[kInteger] = {random.DrawInteger(key_count)};
      rows[id].values[kId] = {id};
      rows[id].values[kTime] = {Timestamp{(id / 3 - random.DrawInteger(random.DrawBoolean(4) ? 200 : 50)) / 4 * 4}};
    }
    const auto type = random.DrawElement<JoinType>({JoinType::kInner, JoinType::kLeft, JoinType::kFull});
    const int64_t lower_bound = -random.DrawInteger(120);
    const LogicalNodePtr node =
        CreateJoinNode({type, {{kInteger, kInteger}}}, lower_bound, lower_bound + random.DrawInteger(160));
    const std::vector<SourceEvent> events = CreateEvents(rows, random);
    EXPECT_EQ(RunSerialOperator(node, true, events, 30, random), RunOperatorTree(node, events));
    ExpectShardedJoinEqualsReference(node, events, 30, random);
  }
}

// The timer of key 2 raises `expiration` beyond a row of key 1 that is still cached, so the late row must not match it.
TEST(SerialOperatorTest, IntervalJoinRestoresExpiration) {
  RandomSource random(1);
  const auto make_event = [row = DrawRow(random).values](OrderKey order_key, size_t side, int64_t key, int64_t time) {
    SourceEvent event{order_key, side, row};
    event.values[kInteger] = {key};
    event.values[kTime] = {Timestamp{time}};
    return event;
  };
  std::vector<SourceEvent> events = {make_event({kMinWatermark, 0, 0}, 0, 1, 100),
                                     make_event({kMinWatermark, 0, 1}, 0, 1, 50),
                                     make_event({kMinWatermark, 0, 2}, 0, 2, 60)};
  const auto raise_watermarks = [&](int64_t watermark) {
    const OrderKey order_key = events.back().order_key;
    for (int64_t partition = 0; partition < kPartitionCount; ++partition) {
      events.push_back({order_key, kWatermarkInput, {{partition}, {watermark}}});
    }
  };
  raise_watermarks(70);
  events.push_back(make_event({70, 0, 3}, 1, 1, 50));
  raise_watermarks(kMaxWatermark);
  const LogicalNodePtr node = CreateJoinNode({JoinType::kInner, {{kInteger, kInteger}}}, 0, 0);
  for (int run = 0; run < 200; ++run) ASSERT_TRUE(RunSerialOperator(node, true, events, 1, random).empty());
}

TEST(SerialOperatorTest, TableWithoutPartitionsHasEnded) {
  RandomSource random(1);
  const LogicalNodePtr node = CreateJoinNode({}, 0, 0);
  const std::unique_ptr<Operator> instance = CreateSerialOperator(CreateIntervalJoin(*node, true), 2, {{0, 0}});
  EXPECT_TRUE(instance->HasDueWork(kMaxWatermark));
  ShardGroup shards([&] { return CreateSerialOperator(CreateIntervalJoin(*node, true), 2, {{0, 0}}); }, {{}, {}, {}},
                    random);
  shards.RunEpoch(std::array<Batch, 3>{}, kMaxWatermark);
}

}  // namespace
}  // namespace lockstep
