#pragma once

#include <functional>

#include "formats/csv/csv_format.h"
#include "formats/record_decoder.h"

namespace lockstep {

// Whether a blank line yields a row. Without a function, it is parsed like any other.
using BlankLineFilter = std::function<bool(std::string_view line)>;

// The definition of CSV decoding. As in Flink, a message yields its first record only.
// A record may lack its last fields, which are then NULL, if it has `min_field_count`.
std::unique_ptr<RecordParser> CreateCsvParser(const Schema& schema, const CsvOptions& options, size_t min_field_count,
                                              BlankLineFilter is_blank_line_row);

// Converts the content of one field. An invalid value throws MalformedError or, if parse errors are ignored, becomes
// NULL. It is then added to `nulled`, unless its text is empty. So is a DECIMAL that overflows, which is always NULL.
Value ConvertCsvField(std::string_view text, const DataType& type, const CsvOptions& options, NulledValues& nulled);

}  // namespace lockstep
