#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <utility>

namespace lockstep {

// A position in a job's SQL text. Both numbers start at 1; 0 means unknown.
struct SqlLocation {
  int line = 0;
  int column = 0;
};

// The job is refused before any input is read. Exit status 2.
class PlanError : public std::runtime_error {
 public:
  template <typename... Args>
  explicit PlanError(fmt::format_string<Args...> format, Args&&... args)
      : PlanError(SqlLocation{}, format, std::forward<Args>(args)...) {}

  template <typename... Args>
  PlanError(SqlLocation location, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), location_(location) {}

  SqlLocation location() const { return location_; }

 private:
  SqlLocation location_;
};

// The job cannot continue until its input or environment is corrected. Exit status 3.
class JobError : public std::runtime_error {
 public:
  template <typename... Args>
  explicit JobError(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// An outside system did not complete an operation, which may or may not have taken effect. The caller may retry.
class TransientError : public std::runtime_error {
 public:
  template <typename... Args>
  explicit TransientError(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// An invariant of Lockstep itself is violated.
class InternalError : public std::logic_error {
 public:
  template <typename... Args>
  explicit InternalError(fmt::format_string<Args...> format, Args&&... args)
      : std::logic_error("internal error: " + fmt::format(format, std::forward<Args>(args)...)) {}
};

}  // namespace lockstep

// Throws InternalError unless `condition` holds. Active in every build. The other arguments are a format and its
// values.
#define LOCKSTEP_CHECK(condition, ...)                                                                                 \
  do {                                                                                                                 \
    if (!(condition)) [[unlikely]] {                                                                                   \
      throw ::lockstep::InternalError("{}:{}: {}: {}", __FILE_NAME__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                                                  \
  } while (false)
