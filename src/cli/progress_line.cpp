#include "cli/progress_line.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <mutex>
#include <thread>

#include "cli/logging.h"
#include "plan/connector_traits.h"
#include "server/monitoring/event_time.h"
#include "server/monitoring/node_status.h"

namespace lockstep {
namespace {

constexpr std::chrono::milliseconds kRedrawInterval{500};
constexpr size_t kEstimateSampleCount = 30;
constexpr size_t kDefaultColumnCount = 80;
constexpr const char* kEraseLine = "\r\033[K";

std::mutex terminal_mutex;
bool is_line_cleared = false;

std::string FormatCount(double count) {
  constexpr std::array kSuffixes = {"", "k", "M", "G", "T"};
  size_t index = 0;
  for (; count >= 999.5 && index + 1 < kSuffixes.size(); ++index) count /= 1000;
  return fmt::format("{:.{}f}{}", count, index > 0 && count < 99.95 ? 1 : 0, kSuffixes[index]);
}

std::string FormatWatermarkText(const proto::AttemptMetrics& metrics) {
  int64_t watermark = kMaxWatermark;
  for (const auto& partition : metrics.slowest_partitions()) watermark = std::min(watermark, partition.watermark());
  if (!IsCalendarWatermark(watermark)) return "";
  return absl::FormatTime(" | watermark %Y-%m-%d %H:%M:%S UTC", absl::FromUnixMillis(watermark), absl::UTCTimeZone());
}

// A line that wraps could not be erased. Whole fields are dropped from its end.
std::string FitToTerminal(std::string text) {
  winsize size{};
  const size_t column_count =
      ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : kDefaultColumnCount;
  while (text.size() >= column_count) text.resize(std::min(text.rfind(" | "), column_count - 1));
  return text;
}

bool WritesToTerminal(const Query& query) {
  return GetConnectorTraits(*query.sink).prints_rows &&
         (isatty(STDOUT_FILENO) == 1 || query.sink->options.contains("standard-error"));
}

}  // namespace

std::string ProgressFormatter::FormatEstimate(BacklogSample sample) {
  // The backlog first grows, because a partition reports its own only once it has been read.
  if (sample.backlog >= peak_backlog_) samples_.clear();
  peak_backlog_ = std::max(peak_backlog_, sample.backlog);
  if (samples_.size() == kEstimateSampleCount) samples_.pop_front();
  samples_.push_back(sample);
  if (sample.backlog == 0 || samples_.front().backlog <= sample.backlog) return "";
  // The backlog's own slope accounts for input that is still arriving.
  const BacklogSample& first = samples_.front();
  const double drain_rate = (first.backlog - sample.backlog) / (sample.elapsed_seconds - first.elapsed_seconds);
  return fmt::format(" | {:.0f}%, {} left", std::floor(100 * (1 - sample.backlog / peak_backlog_)),
                     absl::FormatDuration(absl::Seconds(std::ceil(sample.backlog / drain_rate))));
}

std::string ProgressFormatter::FormatProgress(const JobStatus& job, std::chrono::duration<double> elapsed_time) {
  if (job.record.state() == proto::JobRecord::STOPPING) return "Finishing the last checkpoint";
  if (!job.has_attempt) return job.last_failure.empty() ? "Starting" : "Recovering";
  if (std::exchange(attempt_id_, job.record.attempt_id()) != job.record.attempt_id()) samples_.clear();
  const proto::AttemptMetrics& metrics = job.metrics;
  const uint64_t backlog =
      metrics.unread_byte_count() > 0 ? metrics.unread_byte_count() : metrics.unread_record_count();
  return fmt::format(
      "{} events | {}/s{} | checkpoint {}{}", FormatCount(static_cast<double>(metrics.input_row_count())),
      FormatCount(job.input_rows_per_second), FormatEstimate({elapsed_time.count(), static_cast<double>(backlog)}),
      job.manifest->checkpoint_id(), FormatWatermarkText(metrics));
}

bool CanShowProgress(const PhysicalPlan& plan) {
  const char* terminal_type = std::getenv("TERM");
  return isatty(STDERR_FILENO) == 1 && terminal_type != nullptr && std::string_view(terminal_type) != "dumb" &&
         !HasJsonLogs() && std::ranges::none_of(plan.logical_plan.queries, WritesToTerminal);
}

void StartProgressLine(Node& node) {
  spdlog::set_pattern(fmt::format("{}%+", kEraseLine));
  std::thread([&node] {
    const auto start_time = std::chrono::steady_clock::now();
    ProgressFormatter formatter;
    while (true) {
      std::this_thread::sleep_for(kRedrawInterval);
      const std::optional<NodeStatus> status = QueryNodeStatus(node);
      if (!status || !status->cluster || status->cluster->jobs.empty()) continue;
      const std::string text =
          formatter.FormatProgress(status->cluster->jobs.front(), std::chrono::steady_clock::now() - start_time);
      const std::scoped_lock lock(terminal_mutex);
      if (is_line_cleared) return;
      // A background job must not overwrite the shell's prompt.
      const pid_t foreground_group = tcgetpgrp(STDERR_FILENO);
      if (foreground_group > 0 && foreground_group != getpgrp()) continue;
      std::fputs(fmt::format("{}{}", kEraseLine, FitToTerminal(text)).c_str(), stderr);
    }
  }).detach();
}

void ClearProgressLine() {
  const std::scoped_lock lock(terminal_mutex);
  is_line_cleared = true;
  std::fputs(kEraseLine, stderr);
}

}  // namespace lockstep
