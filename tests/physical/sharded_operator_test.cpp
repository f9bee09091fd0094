#include <gtest/gtest.h>

#include <algorithm>

#include "native/join/window_join_operator.h"
#include "native/ranking/keep_first_operator.h"
#include "native/ranking/rank_filter.h"
#include "native/ranking/window_rank_operator.h"
#include "native/reordering_operator.h"
#include "native/row_store.h"
#include "native/sort_key.h"
#include "native/windowed_input.h"
#include "physical/node_properties.h"
#include "physical/row_operator_adapter.h"
#include "physical/shard_group.h"
#include "reference/row_operator.h"

namespace lockstep {
namespace {

constexpr uint64_t kSeedCount = 250;

struct RunResult {
  std::vector<std::string> rows;
  size_t late_row_count = 0;
};

struct ShardedOperator {
  OperatorFactory create_operator;
  std::vector<std::vector<int>> key_columns;
  std::shared_ptr<const Transform> filter;
  bool reads_sort_keys = false;  // Its rows arrive shuffled, with sort keys.
};

LogicalNodePtr CreateNode(decltype(LogicalNode::operation) operation, size_t input_count, const Schema& extra_columns) {
  const LogicalNodePtr scan = CreateTestScan();
  LogicalNode node{std::move(operation), std::vector(input_count, scan), scan->schema};
  node.schema.insert(node.schema.end(), extra_columns.begin(), extra_columns.end());
  return std::make_shared<LogicalNode>(std::move(node));
}

RunResult RunRowOperator(const LogicalNodePtr& node, const std::vector<TestRow>& rows) {
  struct Collector final : RowCollector {
    void Emit(Row row, const Firing* /*firing*/) override { result.rows.push_back(FormatRow(row)); }
    void ReportLateRow(Lateness /*lateness*/) override { ++result.late_row_count; }
    RunResult result;
  } collector;
  const std::unique_ptr<RowOperator> row_operator = CreateRowOperator(node);
  int64_t watermark = kMinWatermark;
  for (const TestRow& row : rows) {
    if (row.watermark > watermark) row_operator->ProcessWatermark(watermark = row.watermark, collector);
    row_operator->ProcessRow(static_cast<int>(row.input_index), row.values, collector);
  }
  row_operator->ProcessWatermark(kMaxWatermark, collector);
  return collector.result;
}

Batch CreateInput(std::span<const TestRow> rows, size_t input_index, bool has_sort_keys, RandomSource& random) {
  std::vector<Row> values;
  std::vector<int64_t> watermarks, fire_times, ids;
  for (const TestRow& row : rows) {
    if (row.input_index != input_index) continue;
    values.push_back(row.values);
    watermarks.push_back(row.watermark);
    fire_times.push_back(row.watermark + 1);
    ids.push_back(row.values[kId].Get<int64_t>());
  }
  Batch batch = MakeBatch(GetColumnTypes(CreateTestScan()->schema), values);
  batch.order.watermarks = MakeBigIntColumn(watermarks);
  if (!has_sort_keys) return batch;
  batch.order.sort_keys = EncodeSortKeys({fire_times, ids, ids});
  std::vector<uint32_t> order = MakeRowRange(0, batch.row_count);
  for (int64_t index = 1; index < std::ssize(order); ++index) std::swap(order[index], order[random.DrawInteger(index)]);
  return TakeRows(batch, order);
}

// Returns the rows in the order of their sort keys.
RunResult RunShards(const ShardedOperator& sharded, std::span<const TestRow> rows, RandomSource& random,
                    int64_t max_epoch_size) {
  ShardGroup shards(sharded.create_operator, sharded.key_columns, random);
  do {
    const auto epoch = rows.first(std::min<size_t>(rows.size(), 1 + random.DrawInteger(max_epoch_size)));
    rows = rows.subspan(epoch.size());
    std::vector<Batch> inputs;
    for (size_t index = 0; index < sharded.key_columns.size(); ++index) {
      const Batch input = CreateInput(epoch, index, sharded.reads_sort_keys, random);
      inputs.push_back(sharded.filter ? sharded.filter->Apply(input) : input);
    }
    shards.RunEpoch(inputs, rows.empty() ? kMaxWatermark : rows.front().watermark);
  } while (!rows.empty());

  const Batch output = ConcatenateBatches(shards.output_batches());
  std::vector<uint32_t> order = MakeRowRange(0, output.row_count);
  std::ranges::sort(order, {}, [&](uint32_t row) { return output.order.sort_keys->data<StringRef>()[row].view(); });
  RunResult result{.late_row_count = shards.late_row_count()};
  for (const uint32_t row : order) result.rows.push_back(FormatRow(output.GetRow(row)));
  return result;
}

ShardedOperator CreateShardedOperator(const LogicalNodePtr& node, bool is_native, RandomSource& random) {
  ShardedOperator sharded{.reads_sort_keys = random.DrawBoolean(3)};
  for (size_t index = 0; index < node->inputs.size(); ++index) {
    const std::vector<int> keys = GetKeyColumns(*node, index);
    const AttachedWindow* window = is_native ? FindAttachedWindow(*node, index) : nullptr;
    sharded.key_columns.push_back(window != nullptr ? GetDistributionKey(keys, *window) : keys);
  }
  if (!is_native) {
    sharded.create_operator = [node] { return CreateReferenceOperator(node, true); };
  } else if (HasOperation<WindowJoinNode>(*node)) {
    sharded.create_operator = [program = std::make_shared<WindowJoinProgram>(*node, true),
                               pages = DrawPageAllocator(random)] { return CreateWindowJoinOperator(program, pages); };
  } else if (HasOperation<DeduplicateNode>(*node)) {
    sharded.create_operator = [node, pages = DrawPageAllocator(random)] {
      return CreateKeepFirstOperator(*node, true, pages);
    };
  } else {
    const Ranking ranking = CreateRanking(*node, sharded.reads_sort_keys);
    sharded.create_operator = CompileWindowRankOperator(ranking, true);
    if (random.DrawBoolean()) sharded.filter = CreateRankFilter(ranking);
    return sharded;
  }
  if (sharded.reads_sort_keys) {
    sharded.create_operator = [create_inner = sharded.create_operator, key_columns = sharded.key_columns] {
      return CreateReorderingOperator(create_inner(), key_columns);
    };
  }
  return sharded;
}

// Every fourth seed runs the reference operator through its adapter instead of the native one.
void ExpectReferenceResults(const std::function<LogicalNodePtr(RandomSource&)>& draw_node) {
  size_t row_count = 0;
  size_t late_row_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomSource random(seed);
    const LogicalNodePtr node = draw_node(random);
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const std::vector<TestRow> rows = GenerateRows(node->inputs.size(), random);
    const RunResult expected = RunRowOperator(node, rows);
    const auto max_epoch_size = random.DrawElement<int64_t>({5, 40, 300});
    const RunResult actual =
        RunShards(CreateShardedOperator(node, seed % 4 != 0, random), rows, random, max_epoch_size);
    ASSERT_EQ(actual.rows, expected.rows);
    ASSERT_EQ(actual.late_row_count, expected.late_row_count);
    row_count += expected.rows.size();
    late_row_count += expected.late_row_count;
  }
  EXPECT_GT(row_count, 10 * kSeedCount);
  EXPECT_GT(late_row_count, kSeedCount);
}

TEST(ShardedOperatorTest, WindowTopNEqualsReference) {
  ExpectReferenceResults([](RandomSource& random) {
    WindowTopNNode top_n{CreateTestWindow(), DrawKeyColumns(random)};
    do {
      top_n.sort_columns.push_back(
          {static_cast<int>(random.DrawInteger(kColumnCount)), random.DrawBoolean(), random.DrawBoolean()});
    } while (random.DrawBoolean());
    top_n.first_rank = random.DrawElement<int64_t>({1, 1, 2});
    top_n.last_rank = random.DrawElement<int64_t>({0, 1, 2, 3, 10, std::numeric_limits<int64_t>::max()});
    return CreateNode(top_n, 1, {{"rank", {TypeKind::kBigInt}}});
  });
}

TEST(ShardedOperatorTest, WindowDeduplicationEqualsReference) {
  ExpectReferenceResults([](RandomSource& random) {
    return CreateNode(WindowDeduplicateNode{CreateTestWindow(), DrawKeyColumns(random), kTime, random.DrawBoolean()}, 1,
                      {});
  });
}

TEST(ShardedOperatorTest, KeepFirstDeduplicationEqualsReference) {
  ExpectReferenceResults(
      [](RandomSource& random) { return CreateNode(DeduplicateNode{DrawKeyColumns(random), kTime}, 1, {}); });
}

TEST(ShardedOperatorTest, WindowJoinEqualsReference) {
  ExpectReferenceResults([](RandomSource& random) {
    const JoinCondition condition = DrawJoinCondition(
        {JoinType::kInner, JoinType::kLeft, JoinType::kRight, JoinType::kFull, JoinType::kSemi, JoinType::kAnti},
        random);
    const bool is_filter = condition.type == JoinType::kSemi || condition.type == JoinType::kAnti;
    return CreateNode(WindowJoinNode{condition, CreateTestWindow(), CreateTestWindow()}, 2,
                      is_filter ? Schema{} : CreateTestScan()->schema);
  });
}

// Several blocks on each side, in pages. A third of the rows have one key, and nearly all of those are on the left.
TEST(ShardedOperatorTest, LargeWindowJoinEqualsReference) {
  for (const JoinType type : {JoinType::kInner, JoinType::kRight, JoinType::kFull, JoinType::kAnti}) {
    RandomSource random(static_cast<uint64_t>(type));
    std::vector<TestRow> rows(14000, DrawRow(random));
    for (int64_t id = 0; id < std::ssize(rows); ++id) {
      const bool is_hot = random.DrawBoolean(3);
      rows[id].input_index = random.DrawBoolean(is_hot ? 2000 : 2);
      rows[id].values[kInteger] = {is_hot ? 0 : random.DrawInteger(20000)};
      rows[id].values[kId] = {id};
      rows[id].watermark = kMinWatermark;
    }
    const LogicalNodePtr node =
        CreateNode(WindowJoinNode{{type, {{kInteger, kInteger}}}, CreateTestWindow(), CreateTestWindow()}, 2,
                   type == JoinType::kAnti ? Schema{} : CreateTestScan()->schema);
    const auto program = std::make_shared<WindowJoinProgram>(*node, true);
    const auto pages = CreatePageAllocator(100'000);
    const ShardedOperator sharded{[&] { return CreateWindowJoinOperator(program, pages); }, {{kInteger}, {kInteger}}};
    EXPECT_EQ(RunShards(sharded, rows, random, 3000).rows, RunRowOperator(node, rows).rows);
    EXPECT_GT(pages->written_bytes(), 1'000'000);
  }
}

// Version 0.1.0 stored a position in the nested loops over one key's rows. Each position is tried.
TEST(ShardedOperatorTest, WindowJoinContinuesAPartlyEmittedKeyOfVersion1) {
  RandomSource random(1);
  std::vector<TestRow> rows(6, DrawRow(random));
  for (int64_t id = 0; id < std::ssize(rows); ++id) {
    rows[id].input_index = id / 3;
    rows[id].values[kId] = {id};
    rows[id].watermark = kMinWatermark;
  }
  for (const JoinType type : {JoinType::kInner, JoinType::kRight, JoinType::kFull}) {
    // The full join's key is NULL, so it pads 3 left rows and then 3 right rows.
    const bool has_pairs = type != JoinType::kFull;
    for (TestRow& row : rows) row.values[kInteger] = has_pairs ? Value{int64_t{7}} : Value{};
    const LogicalNodePtr node =
        CreateNode(WindowJoinNode{{type, {{kInteger, kInteger}}}, CreateTestWindow(), CreateTestWindow()}, 2,
                   CreateTestScan()->schema);
    const auto program = std::make_shared<WindowJoinProgram>(*node, true);
    const std::vector<std::string> expected = RunRowOperator(node, rows).rows;
    for (uint32_t emitted_count = 0; emitted_count <= expected.size(); ++emitted_count) {
      const uint32_t driving_index = has_pairs ? emitted_count / 3 : std::min(emitted_count, 3U);
      const uint32_t probed_index = has_pairs ? emitted_count % 3 : emitted_count - driving_index;
      std::string progress;
      ByteWriter(progress).Write(std::array{driving_index, probed_index});
      ByteWriter(progress).Write<uint8_t>(has_pairs && probed_index != 0);
      ByteWriter(progress).Write<int64_t>(emitted_count);
      progress.append(has_pairs ? 0 : 3, '\0');
      std::string header;
      ByteWriter(header).Write(WindowBounds{rows[0].values[kWindowEnd].Get<Timestamp>().millis,
                                            rows[0].values[kWindowStart].Get<Timestamp>().millis});
      std::unique_ptr<Operator> restored = CreateWindowJoinOperator(program, GetProcessPageAllocator());
      const std::array types = {program->inputs[0].stored_types().front(), DataType{TypeKind::kBytes}};
      restored->Restore({header + '\2', MakeBatch(types, std::array{Row{rows[0].values[kInteger], Value{progress}}})});
      for (const size_t side : {kLeftSide, kRightSide}) {
        const Batch input = CreateInput(rows, side, false, random);
        restored->Restore({header + static_cast<char>(side), {3, program->inputs[side].GetStoredColumns(input)}});
      }
      const auto create_operator = [&] {
        return restored ? std::move(restored) : CreateWindowJoinOperator(program, GetProcessPageAllocator());
      };
      EXPECT_EQ(RunShards({create_operator, {{kInteger}, {kInteger}}}, {}, random, 1).rows,
                std::vector(expected.begin() + emitted_count, expected.end()));
    }
  }
}

// Enough keys for several state blocks and for compactions.
TEST(ShardedOperatorTest, LargeStateEqualsReference) {
  for (const auto& operation : std::vector<decltype(LogicalNode::operation)>{
           DeduplicateNode{{kInteger}, kTime}, WindowDeduplicateNode{CreateTestWindow(), {kInteger}, kTime, true}}) {
    RandomSource random(1);
    std::vector<TestRow> rows(40000, DrawRow(random));
    for (int64_t id = 0; id < std::ssize(rows); ++id) {
      rows[id].values[kInteger] = {random.DrawInteger(30000)};
      rows[id].values[kId] = {id};
      rows[id].values[kTime] = {Timestamp{id / 1000 + random.DrawInteger(3)}};
      rows[id].watermark = id / 1000;
    }
    const LogicalNodePtr node = CreateNode(operation, 1, {});
    const RunResult expected = RunRowOperator(node, rows);
    EXPECT_GT(expected.rows.size(), 20000);
    EXPECT_EQ(RunShards(CreateShardedOperator(node, true, random), rows, random, 5000).rows, expected.rows);
  }
}

TEST(RankFilterTest, KeepsOnlyTheBestRowsAndLateRows) {
  RandomSource random(1);
  std::vector<TestRow> rows(100, DrawRow(random));
  for (int64_t id = 0; id < std::ssize(rows); ++id) rows[id].values[kId] = {id};
  rows.back().watermark = kMaxWatermark - 1;
  const LogicalNodePtr node = CreateNode(WindowTopNNode{CreateTestWindow(), {kText}, {{kId, true}}, 1, 2}, 1, {});
  const Batch kept = CreateRankFilter(CreateRanking(*node, false))->Apply(CreateInput(rows, 0, false, random));
  const auto* ids = kept.columns[kId]->data<int64_t>();
  EXPECT_EQ(std::vector(ids, ids + kept.row_count), (std::vector<int64_t>{97, 98, 99}));
}

}  // namespace
}  // namespace lockstep
