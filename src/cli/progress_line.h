#pragma once

#include <chrono>
#include <deque>
#include <string>

#include "cluster/cluster_status.h"

// The line that `lockstep run` keeps up to date on a terminal.
namespace lockstep {

class Node;

// Turns successive statuses of a job into text. Not thread-safe.
class ProgressFormatter {
 public:
  std::string FormatProgress(const JobStatus& job, std::chrono::duration<double> elapsed_time);

 private:
  struct BacklogSample {
    double elapsed_seconds = 0;
    double backlog = 0;
  };

  // The percentage and the remaining time, or an empty string unless the backlog is shrinking.
  std::string FormatEstimate(BacklogSample sample);

  uint64_t attempt_id_ = 0;
  double peak_backlog_ = 0;
  std::deque<BacklogSample> samples_;
};

// Whether the standard error is a terminal that neither JSON logs nor a print sink of `plan` write to.
bool CanShowProgress(const PhysicalPlan& plan);

// Redraws the line on a thread of its own while `node` leads, until ClearProgressLine. `node` must never be destroyed.
void StartProgressLine(Node& node);

// Erases the line, also one that a child process has drawn.
void ClearProgressLine();

}  // namespace lockstep
