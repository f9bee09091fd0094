#include "aggregate/random_workload.h"

#include <cmath>

#include "native/row_store.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

const std::vector<DataType>& GetStreamTypes() {
  const DataType timestamp{TypeKind::kTimestamp, 3};
  static const std::vector<DataType> types = {timestamp,
                                              timestamp,
                                              timestamp,
                                              {TypeKind::kBoolean},
                                              {TypeKind::kBoolean},
                                              {TypeKind::kBigInt},
                                              {TypeKind::kString},
                                              {TypeKind::kInt},
                                              {TypeKind::kDouble},
                                              {TypeKind::kFloat},
                                              {TypeKind::kDecimal, 12, 2},
                                              {TypeKind::kDecimal, 19, 0},
                                              {TypeKind::kDecimal, 38, 7},
                                              {TypeKind::kString},
                                              timestamp};
  return types;
}

template <typename T>
T Choose(std::initializer_list<T> choices, std::mt19937_64& random) {
  return choices.begin()[random() % choices.size()];
}

int64_t DrawBelow(int64_t limit, std::mt19937_64& random) { return static_cast<int64_t>(random() % limit); }

double DrawDouble(std::mt19937_64& random) {
  if (random() % 4 == 0) return random() % 40 == 0 ? NAN : Choose({0.0, -0.0, -0.0}, random);
  return std::ldexp(static_cast<double>(DrawBelow(2001, random) - 1000) / 7, static_cast<int>(random() % 40));
}

std::string MakeText(int64_t number) {
  return number == 0 ? "" : std::string(number % 3 * 9, 'k') + std::to_string(number);
}

Row DrawRow(const WorkloadShape& shape, int64_t time, std::mt19937_64& random) {
  const int64_t window_start = FloorDivide(shape.time_zone.ToLocalTime(time), shape.time_unit) * shape.time_unit;
  const int64_t key = DrawBelow(shape.key_count, random);
  Row row = {{Timestamp{time}},
             {Timestamp{window_start}},
             {Timestamp{window_start + shape.time_unit * (1 + DrawBelow(2, random))}},
             {random() % 2 == 0},
             {random() % 10 == 0},
             {key == 1   ? INT64_MAX
              : key == 2 ? INT64_MIN
                         : key},
             {MakeText(DrawBelow(shape.key_count, random))},
             {Choose<int64_t>({0, 1, -7, INT32_MAX, INT32_MIN}, random)},
             {DrawDouble(random)},
             {double{static_cast<float>(DrawDouble(random))}},
             {Int128{DrawBelow(2000, random) - 1000}},
             {(GetPowerOfTen(19) - 1) * (DrawBelow(3, random) - 1)},
             {GetPowerOfTen(37) * (DrawBelow(12, random) - 5) + 1},
             {MakeText(DrawBelow(30, random))},
             {Timestamp{DrawBelow(5, random), DrawBelow(2, random)}}};
  for (int column = kFirstFlagColumn; column < kStreamColumnCount; ++column) {
    if (random() % 12 == 0) row[column] = {};
  }
  return row;
}

WindowSpec DrawWindow(const WorkloadShape& shape, std::mt19937_64& random) {
  WindowSpec window{.kind = static_cast<WindowKind>(random() % 4), .time_zone = shape.time_zone};
  window.size = window.step = shape.time_unit * Choose({1, 1, 2, 3, 4, 8, 16}, random);
  if (window.kind == WindowKind::kSession) return window;
  if (window.kind != WindowKind::kTumble) window.size *= Choose({1, 2, 3, 9, 20}, random);
  window.is_legacy = window.kind == WindowKind::kHop && random() % 3 == 0;
  if (window.is_legacy) window.size = shape.time_unit * (1 + DrawBelow(30, random));
  if (!window.is_legacy && random() % 4 == 0) window.offset = DrawBelow(2 * window.step - 1, random) - window.step + 1;
  return window;
}

AggregateCall DrawCall(bool can_select_by_order, bool may_be_sensitive, std::mt19937_64& random) {
  using enum AggregateFunction;
  while (true) {
    const auto function =
        Choose({kCount, kCount, kSum, kSumZero, kAvg, kMin, kMax, kFirstValue, kLastValue, kListAgg}, random);
    const int column = kFirstFlagColumn + static_cast<int>(random() % (kStreamColumnCount - kFirstFlagColumn));
    const DataType& type = GetStreamTypes()[column];
    const bool is_sum = function == kSum || function == kSumZero || function == kAvg;
    const bool selects_by_order = function == kFirstValue || function == kLastValue;
    const bool is_sensitive = function != kCount && (selects_by_order || function == kListAgg ||
                                                     type.IsFloatingPoint() || column == kWideDecimalColumn);
    if ((is_sum && !type.IsNumeric()) || (function == kListAgg && type.kind != TypeKind::kString) ||
        (selects_by_order && !can_select_by_order) || (is_sensitive && !may_be_sensitive)) {
      continue;
    }
    AggregateCall call = MakeAggregateCall(function, function == kCount && random() % 3 == 0 ? -1 : column);
    call.is_distinct = call.argument_column >= 0 && random() % (function == kCount ? 2 : 8) == 0;
    call.filter_column = Choose<int>({-1, -1, kFirstFlagColumn, kSecondFlagColumn}, random);
    return call;
  }
}

}  // namespace

Batch Stream::MakeRowBatch(size_t begin, size_t end) const {
  Batch batch = MakeBatch(GetStreamTypes(), std::span(rows).subspan(begin, end - begin));
  const std::vector<uint32_t> positions = MakeRowRange(begin, end);
  batch.order = {.watermarks = MakeBigIntColumn(std::span(watermarks).subspan(begin, end - begin)),
                 .partition_ids = MakeBigIntColumn(std::vector<int64_t>(end - begin)),
                 .positions = MakeBigIntColumn(std::vector<int64_t>(positions.begin(), positions.end()))};
  return batch;
}

Stream DrawStream(const WorkloadShape& shape, std::mt19937_64& random) {
  const int64_t watermark_delay = shape.time_unit * Choose({0, 0, 1, 3, 30}, random);
  Stream stream{.watermarks = {kMinWatermark}};
  int64_t clock = shape.start_time;
  for (size_t index = 0; index < shape.row_count; ++index) {
    if (random() % shape.row_count == 0) clock += shape.time_unit * 100;
    const auto elapsed_time = static_cast<int64_t>(shape.time_unit * shape.unit_count * index / shape.row_count);
    const int64_t time = clock + elapsed_time - DrawBelow(shape.time_unit * Choose({1, 1, 1, 4, 40}, random), random);
    stream.rows.push_back(DrawRow(shape, time, random));
    stream.watermarks.push_back(std::max(stream.watermarks.back(), time - watermark_delay));
  }
  return stream;
}

AggregateCall MakeAggregateCall(AggregateFunction function, int argument_column) {
  using enum AggregateFunction;
  DataType type = function == kCount ? DataType{TypeKind::kBigInt} : GetStreamTypes()[argument_column];
  if (type.kind == TypeKind::kDecimal && (function == kSum || function == kSumZero || function == kAvg)) {
    type = {TypeKind::kDecimal, kMaxDecimalPrecision, std::max(type.scale, function == kAvg ? 6 : 0)};
  }
  return {.function = function, .argument_column = argument_column, .delimiter = "|", .result_type = type};
}

AggregateRequest MakeRequest(WindowAggregateNode aggregate, int filter_column, int query_index) {
  AggregateRequest request{.signature = fmt::format("query {}", query_index), .query_indexes = {query_index}};
  auto input = std::make_shared<LogicalNode>(LogicalNode{.operation = UnionNode{}});
  for (const DataType& type : GetStreamTypes()) {
    request.projections.push_back(MakeColumnReference(static_cast<int>(input->schema.size()), type));
    input->schema.push_back({"column", type});
  }
  Schema schema = SelectElements(input->schema, aggregate.key_columns);
  for (const AggregateCall& call : aggregate.aggregates) schema.push_back({"result", call.result_type});
  schema.resize(schema.size() + 3, input->schema[kTimeColumn]);
  request.node = std::make_shared<LogicalNode>(LogicalNode{std::move(aggregate), {input}, schema});
  if (filter_column >= 0) request.filter = request.projections[filter_column];
  return request;
}

AggregateRequest DrawRequest(const WorkloadShape& shape, int query_index, std::mt19937_64& random) {
  WindowAggregateNode aggregate{.window = {DrawWindow(shape, random), kWindowStartColumn, kWindowEndColumn},
                                .time_column = random() % 8 == 0 ? -1 : kTimeColumn};
  aggregate.key_columns = Choose<std::vector<int>>({{kBigIntColumn},
                                                    {kBigIntColumn},
                                                    {kBigIntColumn},
                                                    {kStringColumn},
                                                    {},
                                                    {kTimestampColumn, kFirstFlagColumn},
                                                    {kStringColumn, kBigIntColumn}},
                                                   random);
  const bool can_select_by_order = aggregate.time_column < 0 || aggregate.window.spec.kind == WindowKind::kTumble;
  const bool may_be_sensitive = random() % 3 == 0;
  for (size_t count = random() % 4; count > 0; --count) {
    aggregate.aggregates.push_back(DrawCall(can_select_by_order, may_be_sensitive, random));
  }
  const int filter_column = Choose<int>({-1, -1, kFirstFlagColumn, kSecondFlagColumn}, random);
  AggregateRequest request = MakeRequest(std::move(aggregate), filter_column, query_index);
  request.needs_sort_keys = random() % 2 == 0;
  return request;
}

}  // namespace lockstep
