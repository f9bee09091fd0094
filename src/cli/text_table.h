#pragma once

#include <cstdint>
#include <string>
#include <vector>

// Text for a terminal.
namespace lockstep {

using TextRow = std::vector<std::string>;

// Aligns the columns. The first row is the heading.
std::string FormatTable(const std::vector<TextRow>& rows);

// Names and error messages come from users' SQL and data, and must not control the terminal. Each line after the
// first is indented, so that none passes for a record of the log.
std::string MakePrintable(std::string text);

// In UTC.
std::string FormatWatermark(int64_t watermark);

}  // namespace lockstep
