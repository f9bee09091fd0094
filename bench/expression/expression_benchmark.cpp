// Prints the CPU time per row of the column and the row evaluator for common expressions, on random data in the cache.
#include <fmt/format.h>

#include <ctime>
#include <random>

#include "expression/row_evaluator.h"
#include "native/expression/column_evaluator.h"

namespace lockstep {
namespace {

using enum TypeKind;

constexpr size_t kRowCount = 4096;
constexpr size_t kBatchCount = 8;  // More rows than the branch predictor can learn.
const std::vector<DataType> kTypes = {{kBigInt}, {kDouble}, {kDecimal, 12, 2}, {kTimestamp, 3},
                                      {kString}, {kString}, {kString},         {kInt}};

std::vector<Row> GenerateRows(std::mt19937_64& random) {
  const std::vector<std::string> countries = {"US", "DE", "JP", "BR"};
  std::vector<Row> rows(kRowCount);
  for (Row& row : rows) {
    const auto number = static_cast<int64_t>(random() % 1000);
    row = {{number},
           {static_cast<double>(random() % 1000) / 1000},
           {Int128{random() % 100'000}},
           {Timestamp{1'700'000'000'000 + number}},
           {countries[random() % countries.size()]},
           {fmt::format("https://Example.com/item/{}?ref=mail", random() % 100'000)},
           {fmt::format(R"({{"id":{},"user":{{"plan":"pro","age":31}}}})", number)},
           random() % 10 == 0 ? Value{} : Value{number}};
  }
  return rows;
}

std::vector<ExpressionPtr> CreateExpressions() {
  const auto column = [](int index) { return MakeColumnReference(index, kTypes[index]); };
  const auto integer = [](int64_t value) { return MakeLiteral({value}, {kInt}); };
  const auto text = [](const char* value) { return MakeLiteral({std::string(value)}, {kString}); };
  const ExpressionPtr half = MakeLiteral({Int128{5}}, {kDecimal, 2, 1});
  const ExpressionPtr is_large = MakeCall(">", {column(0), integer(500)});
  const ExpressionPtr is_domestic = MakeCall("=", {column(4), text("US")});
  return {is_large,
          is_domestic,
          MakeCall(">", {column(1), half}),
          MakeCall(">", {column(2), half}),
          MakeCall("AND", {is_large, is_domestic}),
          MakeCall("IN", {column(4), text("US"), text("DE"), text("FR")}),
          MakeCall("CASE", {is_large, column(0), integer(0)}),
          MakeCall("COALESCE", {column(7), integer(0)}),
          MakeCall("+", {column(7), integer(1)}),
          MakeCall("%", {column(0), integer(7)}),
          MakeCall("*", {column(2), half}),
          MakeCall("*", {column(2), column(0)}),
          MakeCall("/", {column(2), integer(3)}),
          MakeCast(column(2), {kDouble}),
          MakeCall("-", {column(3), MakeLiteral({int64_t{5000}}, {kIntervalMillis})}),
          MakeCall("TO_TIMESTAMP_LTZ", {column(0), integer(3)}),
          MakeCall("DATE_FORMAT", {column(3), text("yyyy-MM-dd")}),
          MakeCall("LIKE", {column(5), text("%/item/1%")}),
          MakeCall("SUBSTRING", {column(5), integer(9), integer(11)}),
          MakeCall("SPLIT_INDEX", {column(5), text("/"), integer(2)}),
          MakeCall("LOWER", {column(5)}),
          MakeCall("CONCAT", {column(4), text("-"), column(5)}),
          MakeCall("REGEXP_EXTRACT", {column(5), text("item/([0-9]+)"), integer(1)}),
          MakeCall("JSON_VALUE", {column(6), text("$.user.plan")})};
}

template <typename EvaluateBatch>
double MeasureNanosPerRow(EvaluateBatch evaluate_batch) {
  const std::clock_t start = std::clock();
  size_t row_count = 0;
  for (; std::clock() - start < CLOCKS_PER_SEC / 10; row_count += kBatchCount * kRowCount) {
    for (size_t batch = 0; batch < kBatchCount; ++batch) evaluate_batch(batch);
  }
  return static_cast<double>(std::clock() - start) * 1e9 / CLOCKS_PER_SEC / static_cast<double>(row_count);
}

void RunBenchmark() {
  std::mt19937_64 random(1);
  std::vector<std::vector<Row>> rows;
  std::vector<Batch> batches;
  while (batches.size() < kBatchCount) batches.push_back(MakeBatch(kTypes, rows.emplace_back(GenerateRows(random))));
  fmt::print("{:>8} {:>8}  ns per row\n", "column", "row");
  for (const ExpressionPtr& expression : CreateExpressions()) {
    const ColumnEvaluator evaluate_columns = CompileColumnEvaluator(expression);
    const RowEvaluator evaluate_row = CompileRowEvaluator(expression);
    const double column_nanos = MeasureNanosPerRow([&](size_t batch) { evaluate_columns(batches[batch]); });
    const double row_nanos = MeasureNanosPerRow([&](size_t batch) {
      for (const Row& row : rows[batch]) evaluate_row(row);
    });
    fmt::print("{:8.2f} {:8.1f}  {}\n", column_nanos, row_nanos, ToString(*expression));
  }
}

}  // namespace
}  // namespace lockstep

int main() { lockstep::RunBenchmark(); }
