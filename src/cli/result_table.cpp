#include "cli/result_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>

namespace lockstep {
namespace {

// Rows that arrive within this time or count decide the widths together.
constexpr std::chrono::milliseconds kPrintInterval(100);
constexpr size_t kMaxPendingRowCount = 1000;

// Returns the keys and values of `object` in alternation. A JSON library would change the digits of numbers. Escapes
// stay, so that no value controls the terminal.
TextRow SplitMembers(std::string_view object) {
  TextRow texts;
  int depth = 0;
  bool is_in_string = false;
  for (size_t start = 1, index = 1; index < object.size(); ++index) {
    const char character = object[index];
    if (character == '\\') ++index;
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if (depth == 0 && (character == ':' || character == ',' || character == '}')) {
      const size_t quote_size = object[start] == '"' ? 1 : 0;
      const std::string_view text = object.substr(start + quote_size, index - start - 2 * quote_size);
      texts.emplace_back(quote_size == 0 && text == "null" ? "<NULL>" : text);
      start = index + 1;
    }
    if (character == '{' || character == '[') ++depth;
    if (character == '}' || character == ']') --depth;
  }
  return texts;
}

// The library pads to the width on a terminal.
size_t MeasureWidth(const std::string& text) {
  return 2 * text.size() - fmt::formatted_size("{:{}}", text, text.size());
}

}  // namespace

ResultTable::ResultTable()
    : printer_([this](const std::stop_token& stop_token) {
        std::condition_variable_any stopped;
        std::unique_lock lock(mutex_);
        while (!stopped.wait_for(lock, stop_token, kPrintInterval, [&] { return stop_token.stop_requested(); }))
          PrintPendingRows();
      }) {}

ResultTable::~ResultTable() {
  const std::scoped_lock lock(mutex_);
  PrintPendingRows();
  if (row_count_ > 0) PrintBorder();
  std::cout << row_count_ << (row_count_ == 1 ? " row\n" : " rows\n");
}

void ResultTable::AddRow(std::string_view line) {
  TextRow texts = SplitMembers(line);
  const std::scoped_lock lock(mutex_);
  TextRow& row = pending_rows_.emplace_back();
  for (size_t index = 0; index + 1 < texts.size(); index += 2) {
    if (row_count_ == 0) heading_.push_back(std::move(texts[index]));
    row.push_back(std::move(texts[index + 1]));
  }
  ++row_count_;
  if (pending_rows_.size() == kMaxPendingRowCount) PrintPendingRows();
}

void ResultTable::PrintPendingRows() {
  const std::vector<size_t> earlier_widths = widths_;
  widths_.resize(heading_.size());
  for (size_t column = 0; column < widths_.size(); ++column) {
    widths_[column] = std::max(widths_[column], MeasureWidth(heading_[column]));
    for (const TextRow& row : pending_rows_) widths_[column] = std::max(widths_[column], MeasureWidth(row.at(column)));
  }
  if (widths_ != earlier_widths) {
    PrintBorder();
    PrintRow(heading_);
    PrintBorder();
  }
  for (const TextRow& row : pending_rows_) PrintRow(row);
  pending_rows_.clear();
}

void ResultTable::PrintRow(const TextRow& row) const {
  for (size_t column = 0; column < widths_.size(); ++column)
    std::cout << fmt::format("| {:>{}} ", row[column], widths_[column]);
  std::cout << "|\n";
}

void ResultTable::PrintBorder() const {
  for (const size_t width : widths_) std::cout << '+' << std::string(width + 2, '-');
  std::cout << "+\n";
}

}  // namespace lockstep
