#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <span>

namespace lockstep {

// Whether `value` exceeds `base` by more than the non-negative `margin`, without overflow.
constexpr bool ExceedsBy(int64_t value, int64_t base, int64_t margin) {
  return value > base && static_cast<uint64_t>(value) - static_cast<uint64_t>(base) > static_cast<uint64_t>(margin);
}

// A row that would raise its partition's watermark by more than the outlier threshold.
struct Suspect {
  int64_t row_number = 0;  // Counts a partition's rows from any fixed origin.
  int64_t position = 0;
  int64_t watermark_before = 0;
  int64_t proposed_watermark = 0;
};

enum class Verdict {
  kAccepted,
  kOutlier,
  kUnopposed,  // More rows are needed, and the last one seen is not behind the suspect.
  kContested,  // More rows are needed, and the last one seen is behind the suspect.
};

// Applies the timestamp outlier rule (docs/equality.md) to the watermarks that the rows after a suspect propose.
// It keeps only runs of rows that lie behind an earlier row, so ordinary data takes no memory.
class OutlierEvidence {
 public:
  static constexpr int64_t kLookaheadRowCount = 16384;

  OutlierEvidence(const Suspect& first_suspect, int64_t threshold_ms);

  int64_t last_row_number() const { return last_row_number_; }

  // Adds the proposals of the following rows; kMinWatermark stands for NULL.
  void AddRows(std::span<const int64_t> proposals);
  void MarkFinished() { is_finished_ = true; }

  // Suspects must come in order, and at or before the last row added. One may be judged several times.
  Verdict Judge(const Suspect& suspect);

 private:
  static constexpr int64_t kRunLength = 8;

  struct Run {
    int64_t first_row_number;
    int64_t max_proposal;
  };

  // NULL counts as kMaxWatermark, since it is behind nothing.
  int64_t GetMaxOfLastRows(int64_t row_count) const;

  int64_t threshold_ms_;
  int64_t last_row_number_;
  int64_t max_proposal_;
  int64_t trailing_row_count_ = 0;  // Of the last rows, those in sequence that lie behind `max_proposal_`.
  std::array<int64_t, kRunLength> last_proposals_{};
  std::deque<Run> future_runs_;  // Not yet within a suspect's lookahead.
  std::deque<Run> lowest_runs_;  // Within it, by ascending row number and proposal.
  bool is_finished_ = false;
};

}  // namespace lockstep
