#include "runtime/input/lookahead.h"

namespace lockstep {
namespace {

constexpr size_t kReadSize = 128 << 10;

}  // namespace

Lookahead::Lookahead(const TableReading& table, const PartitionBuffer& buffer, ReaderOpener open_reader,
                     TaskScheduler& scheduler, Task on_change)
    : table_(table),
      start_(buffer.GetLookaheadPosition()),
      first_position_(buffer.suspect()->position + 1),
      open_reader_(std::move(open_reader)),
      scheduler_(scheduler),
      on_change_(std::move(on_change)),
      evidence_(*buffer.suspect(), table.buffer_options.outlier_threshold_ms),
      last_row_time_(scheduler.GetTime()) {}

bool Lookahead::WasCaughtUpAt(Duration time) const {
  return empty_scan_time_ && *empty_scan_time_ - time >= kMaxCaughtUpAge;
}

Verdict Lookahead::Judge(const Suspect& suspect) {
  const Verdict verdict = evidence_.Judge(suspect);
  if (verdict != Verdict::kAccepted && verdict != Verdict::kOutlier && is_readable_ && !is_running_) {
    StartScan(suspect.row_number + OutlierEvidence::kLookaheadRowCount - last_row_number());
  }
  return verdict;
}

void Lookahead::StartScan(int64_t row_count) {
  is_readable_ = false;
  is_running_ = true;
  scheduler_.Schedule(0, [this, row_count, start_time = scheduler_.GetTime()](int worker_index) -> Task {
    Scan scan{start_time};
    ReadRows(row_count, worker_index, scan);
    return [this, scan = std::move(scan)] { FinishScan(scan); };
  });
}

void Lookahead::ReadRows(int64_t row_count, int worker_index, Scan& scan) {
  if (!reader_) {
    reader_ = open_reader_(start_, [this] {
      is_readable_ = true;
      if (!is_closing_) on_change_();
    });
  }
  while (std::ssize(scan.proposals) < row_count) {
    const ReadResult result = reader_->Read(kReadSize);
    scan.status = result.status;
    if (result.status != ReadStatus::kData) return;
    const DecodedChunk chunk = table_.lookahead_decoder->Decode(*result.chunk, worker_index);
    if (chunk.error) {
      // The full decoder names the first malformed record, which the scan may have passed.
      const std::exception_ptr first_error = table_.row_decoder->Decode(*result.chunk, worker_index).error;
      std::rethrow_exception(first_error ? first_error : chunk.error);
    }
    for (size_t row = 0; row < chunk.rows.row_count; ++row) {
      if (chunk.rows.order.positions->data<int64_t>()[row] >= first_position_) {
        scan.proposals.push_back(chunk.watermarks->data<int64_t>()[row]);
      }
    }
  }
}

void Lookahead::FinishScan(const Scan& scan) {
  is_running_ = false;
  if (is_closing_) return Close();
  is_readable_ |= scan.status == ReadStatus::kData;
  is_caught_up_ = scan.status == ReadStatus::kCaughtUp;
  empty_scan_time_ = is_caught_up_ && scan.proposals.empty() ? std::optional(scan.start_time) : std::nullopt;
  if (!scan.proposals.empty()) last_row_time_ = scheduler_.GetTime();
  evidence_.AddRows(scan.proposals);
  if (scan.status == ReadStatus::kFinished) evidence_.MarkFinished();
  on_change_();
}

// Destroying a reader can wait for its callback, which needs the mutex, so a task does it.
void Lookahead::Close() {
  is_closing_ = true;
  if (is_running_) return;
  scheduler_.Schedule(0, [this](int /*worker_index*/) -> Task {
    reader_.reset();
    return [this] { is_closed_ = true; };
  });
}

}  // namespace lockstep
