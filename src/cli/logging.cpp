#include "cli/logging.h"

#include <absl/time/time.h>
#include <nlohmann/json.hpp>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/text_table.h"

namespace lockstep {
namespace {

constexpr const char* kJsonLoggerName = "lockstep-json";

class JsonFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& destination) override {
    const nlohmann::ordered_json object = {
        {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(record.time), absl::UTCTimeZone())},
        {"level", fmt::to_string(spdlog::level::to_string_view(record.level))},
        {"process_id", getpid()},
        {"message", fmt::to_string(record.payload)}};
    // Messages can quote input that is not UTF-8.
    const std::string line = object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
    destination.append(line.data(), line.data() + line.size());
  }

  std::unique_ptr<spdlog::formatter> clone() const override { return std::make_unique<JsonFormatter>(); }
};

class PrintableMessageFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& destination) override {
    const std::string message = MakePrintable(fmt::to_string(record.payload));
    spdlog::details::log_msg printable_record = record;
    printable_record.payload = message;
    default_formatter_.format(printable_record, destination);
    record.color_range_start = printable_record.color_range_start;
    record.color_range_end = printable_record.color_range_end;
  }

  std::unique_ptr<spdlog::formatter> clone() const override { return std::make_unique<PrintableMessageFormatter>(); }

 private:
  spdlog::pattern_formatter default_formatter_;
};

}  // namespace

void EnableTextLogs() {
  spdlog::set_default_logger(spdlog::stderr_color_mt("lockstep"));
  spdlog::set_formatter(std::make_unique<PrintableMessageFormatter>());
}

void EnableJsonLogs() {
  if (HasJsonLogs()) return;
  spdlog::set_default_logger(spdlog::stderr_logger_mt(kJsonLoggerName));
  spdlog::set_formatter(std::make_unique<JsonFormatter>());
}

bool HasJsonLogs() { return spdlog::default_logger_raw()->name() == kJsonLoggerName; }

void PrintOutcome(spdlog::level::level_enum level, const std::string& message) {
  if (HasJsonLogs()) return spdlog::default_logger_raw()->sinks().front()->log({kJsonLoggerName, level, message});
  const std::string_view label = level == spdlog::level::err    ? "error: "
                                 : level == spdlog::level::warn ? "warning: "
                                                                : "";
  // Only errors and warnings quote records.
  fmt::print(stderr, "{}{}\n", label, label.empty() ? message : MakePrintable(message));
}

}  // namespace lockstep
