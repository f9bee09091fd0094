#include "physical/random_rows.h"

#include <cmath>
#include <limits>

#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr int64_t kWindowSize = 40;
constexpr int64_t kWindowStep = 20;

Row DrawValues(int64_t id, int64_t time, int64_t key_count, RandomSource& random) {
  const std::vector<std::string> texts = {
      "", "a", std::string("a\0", 2), "\xc3\xa9", "a text that is not inline", "a text that is not inline either"};
  const std::vector<double> numbers = {0.0, -0.0, 1.5, -2.5, std::nan(""), std::numeric_limits<double>::infinity()};
  const int64_t window_end = (time / kWindowStep + 1 + random.DrawInteger(2)) * kWindowStep;
  Row values = {{random.DrawInteger(key_count) - 1},
                {random.DrawElement(texts)},
                {random.DrawElement(numbers)},
                {Int128{random.DrawInteger(5) - 2} * (Int128{1} << 63)},
                {Row(random.DrawInteger(3), random.DrawBoolean(4) ? Value{} : Value{random.DrawInteger(3) - 1})},
                {random.DrawBoolean()},
                {id},
                {Timestamp{time}},
                {Timestamp{window_end - kWindowSize}},
                {Timestamp{window_end}}};
  for (int column = 0; column < kId; ++column) {
    if (random.DrawBoolean(12)) values[column] = {};
  }
  return values;
}

std::string FormatValue(const Value& value) {
  return std::visit(
      []<typename T>(const T& content) -> std::string {
        if constexpr (std::is_same_v<T, std::monostate>) {
          return "NULL";
        } else if constexpr (std::is_same_v<T, Row>) {
          return FormatRow(content);
        } else if constexpr (std::is_same_v<T, Timestamp>) {
          return fmt::format("{}ms{}", content.millis, content.nanos);
        } else {
          return fmt::format("{}", content);
        }
      },
      value.data);
}

}  // namespace

LogicalNodePtr CreateTestScan() {
  const DataType bigint{TypeKind::kBigInt};
  const DataType timestamp{TypeKind::kTimestamp, 3};
  const Schema schema = {{"integer", bigint},
                         {"text", {TypeKind::kString}},
                         {"number", {TypeKind::kDouble}},
                         {"decimal", {TypeKind::kDecimal, 30, 2}},
                         {"array", {.kind = TypeKind::kArray, .fields = {{"", bigint}}}},
                         {"flag", {TypeKind::kBoolean}},
                         {"id", bigint},
                         {"time", timestamp},
                         {"window_start", timestamp},
                         {"window_end", timestamp}};
  return std::make_shared<LogicalNode>(LogicalNode{ScanNode{std::make_shared<TableDefinition>()}, {}, schema});
}

AttachedWindow CreateTestWindow() { return {{WindowKind::kHop, kWindowSize, kWindowStep}, kWindowStart, kWindowEnd}; }

std::vector<int> DrawKeyColumns(RandomSource& random) {
  std::vector<int> columns;
  if (!random.DrawBoolean(3)) columns.push_back(kInteger);
  if (random.DrawBoolean()) columns.push_back(static_cast<int>(kText + random.DrawInteger(kId - kText)));
  return columns;
}

JoinCondition DrawJoinCondition(const std::vector<JoinType>& types, RandomSource& random) {
  JoinCondition condition{random.DrawElement(types)};
  for (const int column : DrawKeyColumns(random)) condition.keys.push_back({column, column, random.DrawBoolean()});
  if (random.DrawBoolean()) {
    const DataType bigint{TypeKind::kBigInt};
    const int column = random.DrawBoolean() ? kId : kInteger;
    condition.residual = MakeCall(random.DrawBoolean() ? "<" : "=", {MakeColumnReference(column, bigint),
                                                                     MakeColumnReference(kColumnCount + kId, bigint)});
  }
  return condition;
}

std::vector<TestRow> GenerateRows(size_t input_count, RandomSource& random) {
  const auto key_count = random.DrawElement<int64_t>({1, 4, 50});
  const auto rows_per_millisecond = random.DrawElement<int64_t>({1, 4});
  const int64_t delay = random.DrawInteger(30);
  std::vector<TestRow> rows(random.DrawInteger(500));
  int64_t watermark = kMinWatermark;
  for (int64_t id = 0; id < std::ssize(rows); ++id) {
    const int64_t time = 60 + id / rows_per_millisecond - random.DrawInteger(random.DrawBoolean(8) ? 60 : 10);
    rows[id] = {static_cast<size_t>(random.DrawInteger(static_cast<int64_t>(input_count))),
                DrawValues(id, time, key_count, random), watermark};
    watermark = std::max(watermark, time - delay);
  }
  return rows;
}

TestRow DrawRow(RandomSource& random) {
  std::vector<TestRow> rows;
  while (rows.empty()) rows = GenerateRows(1, random);
  return rows.front();
}

std::shared_ptr<PageAllocator> DrawPageAllocator(RandomSource& random) {
  return CreatePageAllocator(random.DrawElement<size_t>({0, 100'000, size_t{1} << 40}));
}

std::shared_ptr<PageAllocator> CreatePageAllocator(size_t capacity) {
  return std::make_shared<PageAllocator>(std::make_shared<BufferManager>(capacity, CreateFileSpillDevice({})));
}

std::string FormatRow(const Row& row) {
  std::string text = "(";
  for (const Value& value : row) text += FormatValue(value) + ",";
  return text + ")";
}

}  // namespace lockstep
