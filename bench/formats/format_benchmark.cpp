// Times reading, decoding and encoding the first source table of a job on one thread, in CPU nanoseconds per record.
// Usage: format_benchmark JOB.sql [CHUNK_KIB] [MAX_RECORD_COUNT] [baseline|avx2|avx512]
#include <simdjson.h>

#include <ctime>
#include <fstream>
#include <sstream>

#include "common/simd.h"
#include "connectors/connector.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

using Consumer = std::function<void(const RecordChunk&)>;

struct Benchmark {
  std::shared_ptr<const Source> source;
  size_t chunk_size = 0;
  size_t max_record_count = 0;

  // Returns the least time of many short passes that read chunks and give each to `consume`.
  double Measure(const Consumer& consume) const {
    double least_time = MeasureOnce(consume);
    for (int pass = 1; pass < 15; ++pass) least_time = std::min(least_time, MeasureOnce(consume));
    return least_time;
  }

  double MeasureOnce(const Consumer& consume) const {
    const std::vector<PartitionInfo> partitions = source->ListPartitions({});
    const std::unique_ptr<SourceSession> session = source->OpenSession(0);
    const std::clock_t start = std::clock();
    size_t record_count = 0;
    for (size_t index = 0; index < partitions.size(); ++index) {
      const auto reader = session->OpenPartition(static_cast<int>(index), partitions[index], {}, [] {});
      while (record_count < max_record_count) {
        const ReadResult result = reader->Read(chunk_size);
        if (result.status != ReadStatus::kData) break;
        record_count += result.chunk->records.size();
        consume(*result.chunk);
      }
    }
    return static_cast<double>(std::clock() - start) * 1e9 / CLOCKS_PER_SEC / static_cast<double>(record_count);
  }
};

// Visits every value, but matches no name, parses no timestamp and stores nothing: a lower bound for using simdjson.
double VisitWithSimdjson(simdjson::ondemand::value value) {
  using simdjson::ondemand::json_type;
  double checksum = 0;
  const json_type type = value.type();
  if (type == json_type::object) {
    for (auto field : value.get_object()) checksum += VisitWithSimdjson(field.value());
  } else if (type == json_type::array) {
    for (auto element : value.get_array()) checksum += VisitWithSimdjson(element.value());
  } else if (type == json_type::string) {
    checksum = static_cast<double>(value.get_string().value().size());
  } else if (type == json_type::number) {
    checksum = value.get_double();
  }
  return checksum;
}

void RunBenchmark(const Benchmark& benchmark, const TableDefinition& table) {
  std::vector<FieldPath> all_fields;
  std::vector<FieldPath> time_fields;
  for (const Field& column : table.physical_columns) {
    all_fields.push_back({static_cast<int>(all_fields.size())});
    if (column.type.IsTimestamp()) time_fields = {all_fields.back()};
  }
  const double read_time = benchmark.Measure([](const RecordChunk&) {});
  fmt::print("{:<32}{:8.1f}\n", "read and split", read_time);
  const auto report = [&](std::string_view name, const Consumer& consume, double included_time) {
    const double time = benchmark.Measure(consume);
    fmt::print("{:<32}{:8.1f}\n", name, time - included_time);
    return time;
  };
  const auto report_decoder = [&](std::string_view name, const std::vector<FieldPath>& fields, DecodeMode mode) {
    const auto decoder = benchmark.source->CreateDecoder(fields, {mode});
    return report(name, [&](const RecordChunk& chunk) { decoder->Decode(chunk); }, read_time);
  };
  const double decode_time = report_decoder("decode all columns", all_fields, DecodeMode::kFast);
  report_decoder("decode the time, validate all", time_fields, DecodeMode::kFast);
  report_decoder("scan the time", time_fields, DecodeMode::kScan);

  OptionReader options(table);
  const std::string format_name = options.GetRequiredString("format");
  const auto encoder = CreateFormat(format_name, format_name + ".", table.physical_columns, options)->CreateEncoder();
  const auto decoder = benchmark.source->CreateDecoder(all_fields, {DecodeMode::kFast});
  std::string output;
  std::vector<size_t> row_ends;
  const auto encode = [&](const RecordChunk& chunk) {
    output.clear();
    row_ends.clear();
    encoder->Encode(decoder->Decode(chunk).rows, "\n", output, row_ends);
  };
  report("encode all columns", encode, decode_time);
  if (format_name == "json") {
    simdjson::ondemand::parser parser;
    const auto visit = [&](const RecordChunk& chunk) {
      for (const auto& [payload, offset] : chunk.records) {
        auto document = parser.iterate(payload.data(), payload.size(), payload.size() + Record::kPadding);
        [[maybe_unused]] const volatile double checksum = VisitWithSimdjson(document.get_value());
      }
    };
    report("simdjson On Demand, visit only", visit, read_time);
  }
  report_decoder("decode all columns, plain", all_fields, DecodeMode::kPlain);
}

}  // namespace
}  // namespace lockstep

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.empty()) {
    fmt::print(stderr, "usage: format_benchmark JOB.sql [CHUNK_KIB] [MAX_RECORD_COUNT] [baseline|avx2|avx512]\n");
    return 2;
  }
  if (arguments.size() > 3 && arguments[3] != "avx512") {
    using lockstep::InstructionSet;
    lockstep::LimitInstructionSet(arguments[3] == "avx2" ? InstructionSet::kAvx2 : InstructionSet::kBaseline);
  }
  std::ostringstream sql;
  sql << std::ifstream(arguments[0]).rdbuf();
  const lockstep::LogicalPlan plan = lockstep::CompileJob(sql.str());
  const auto connectors = lockstep::CreateConnectors(plan, std::filesystem::absolute(arguments[0]).parent_path());
  const auto& [table_index, source] = *connectors.sources.begin();
  lockstep::RunBenchmark({source, (arguments.size() > 1 ? std::stoul(arguments[1]) : 128) << 10,
                          arguments.size() > 2 ? std::stoul(arguments[2]) : 200'000},
                         *plan.tables[table_index]);
}
