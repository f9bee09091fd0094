// One partition has a record every GAP_SECONDS and holds the cut in between. Compares waiting for it, and then reading
// the backlog, with decoding at once and running every operator that accepts rows in any order.

#include <fmt/format.h>
#include <re2/re2.h>

#include <fstream>
#include <sstream>

#include "plan_runner.h"

namespace lockstep {
namespace {

constexpr int kGapCount = 3;

std::string ReadJob(const std::string& path, const std::string& scale, int gap_seconds) {
  std::stringstream text;
  text << std::ifstream(path).rdbuf();
  std::string sql = text.str();
  RE2::Replace(&sql, "'connector' = 'filesystem', 'path' = 'input/[^)]*",
               fmt::format("'connector' = 'vireo-generator', 'scale' = '{}', 'partitions' = '1', 'duration' = '{} s', "
                           "'start-time' = '2027-01-06 10:00:00'",
                           scale, kGapCount * gap_seconds + 5));
  return sql;
}

// The catch-up is the CPU time from the sparse partition's record until the last result that it makes due.
RowDigest RunDesign(const std::string& sql, int gap_seconds, bool works_ahead) {
  PlanRunner runner(sql, size_t{64} << 30);
  const auto get_seconds = [&] { return GetProcessCpuSeconds() - runner.harness_seconds(); };
  const double start_seconds = get_seconds();
  double gap_start_seconds = start_seconds;
  std::optional<int64_t> gap_end;
  fmt::print("{:10}: catch-up CPU-s", works_ahead ? "work ahead" : "wait");
  while (const std::optional<Batch> rows = runner.ReadRows()) {
    if (!gap_end) gap_end = runner.source_watermark() + gap_seconds * int64_t{1000};
    runner.ProcessRows(*rows, works_ahead);
    const bool has_gap_ended = runner.source_watermark() >= *gap_end;
    if (works_ahead && !has_gap_ended) continue;
    if (works_ahead) gap_start_seconds = get_seconds();
    runner.AdvanceTo(runner.source_watermark());
    if (!has_gap_ended) continue;
    fmt::print(" {:.2f}", get_seconds() - gap_start_seconds);
    gap_start_seconds = get_seconds();
    *gap_end += gap_seconds * int64_t{1000};
  }
  runner.AdvanceTo(kMaxWatermark);
  fmt::print("; total {:.2f} CPU-s; state and waiting rows {} MiB; {} rows\n", get_seconds() - start_seconds,
             runner.peak_bytes() >> 20, runner.digest().row_count);
  return runner.digest();
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) throw std::invalid_argument("usage: work_ahead JOB.sql SCALE GAP_SECONDS");
  const int gap_seconds = std::stoi(arguments[3]);
  const std::string sql = lockstep::ReadJob(arguments[1], arguments[2], gap_seconds);
  const lockstep::RowDigest expected = lockstep::RunDesign(sql, gap_seconds, false);
  if (lockstep::RunDesign(sql, gap_seconds, true) != expected) throw std::runtime_error("the designs' rows differ");
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
