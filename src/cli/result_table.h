#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cli/text_table.h"

namespace lockstep {

// Prints rows to the standard output as they arrive, and repeats the heading if a column has to widen. The destructor
// prints the row count.
class ResultTable {
 public:
  ResultTable();
  ~ResultTable();

  // `line` is a JSON object from a print sink.
  void AddRow(std::string_view line);

 private:
  void PrintPendingRows();
  void PrintRow(const TextRow& row) const;
  void PrintBorder() const;

  std::mutex mutex_;  // Guards all members but `printer_`.
  TextRow heading_;
  std::vector<TextRow> pending_rows_;
  std::vector<size_t> widths_;
  int64_t row_count_ = 0;
  std::jthread printer_;
};

}  // namespace lockstep
