// Results cannot show whether a decoder has left out the parts of nested values that no query observes.
#include "plan/subfields.h"

#include <gtest/gtest.h>

#include "formats/format_fixture.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

constexpr char kRecord[] = R"({"items":[{"name":"a","price":1},null],"labels":{"x":{"name":"b","price":2},"y":null}})";

// Returns, as JSON, what the fast path of each format makes of kRecord for a query with one BIGINT result.
std::string DecodeForQuery(const std::string& query) {
  const LogicalPlan plan = CompileJob(R"(
      CREATE TABLE orders (items ARRAY<ROW<name STRING, price INT>>, labels MAP<STRING, ROW<name STRING, price INT>>)
      WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json');
      CREATE TABLE results (result_value BIGINT) WITH ('connector' = 'blackhole');
      INSERT INTO results )" + query + ";");
  const Schema& schema = plan.tables[0]->physical_columns;
  const DecodeOptions options{DecodeMode::kFast, FindAccessedSubfields(plan, *plan.tables[0])};
  const auto json = MakeFormat("json", schema);
  const Batch rows =
      json->CreateDecoder(ListColumns(schema), {DecodeMode::kPlain})->Decode(PaddedRecords({kRecord}).get()).rows;
  std::vector<std::string> results;
  for (const auto& format : {json, MakeFormat("avro", schema)}) {
    const PaddedRecords records(EncodePayloads(*format->CreateEncoder(), rows));
    const Batch decoded = format->CreateDecoder(ListColumns(schema), options)->Decode(records.get()).rows;
    results.push_back(EncodePayloads(*json->CreateEncoder(), decoded).at(0));
  }
  EXPECT_EQ(results[0], results[1]);
  return results[0];
}

TEST(SubfieldsTest, UnnestKeepsOnlyTheSelectedFields) {
  EXPECT_EQ(DecodeForQuery("SELECT price FROM orders, UNNEST(items) AS item (name, price)"),
            R"({"items":[{"name":null,"price":1},null],"labels":{}})");
}

TEST(SubfieldsTest, LengthsAndConstantKeysKeepNothingElse) {
  EXPECT_EQ(DecodeForQuery("SELECT CARDINALITY(items) FROM orders WHERE labels['x'].name = 'b'"),
            R"({"items":[{"name":null,"price":null},null],"labels":{"x":{"name":"b","price":null}}})");
}

TEST(SubfieldsTest, OtherFunctionsKeepWholeValues) {
  EXPECT_EQ(DecodeForQuery("SELECT ARRAY_REVERSE(items)[2].price + CARDINALITY(labels) FROM orders").size(),
            std::strlen(kRecord));
}

}  // namespace
}  // namespace lockstep
