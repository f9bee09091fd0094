#pragma once

#include <string>

#include "connectors/filesystem/file_reader.h"

// An edit can change which blank lines of a CSV file have offsets, so an entry of 'scan.skip.records' names its
// numbering: "a.csv:7" counts records as the format alone does, and "a.csv/blank-lines-from-5:7" also counts the blank
// lines from offset 5 on. No other file of the table has the latter name, as "a.csv" is no directory.
namespace lockstep {

// Returns the partition name of the entries that have `numbering`.
std::string FormatSkipName(const std::string& file_name, const RecordNumbering& numbering);

// Returns the names under which `skips` lists the file, each with the first offset that a blank line can have.
std::map<std::string, std::optional<int64_t>> ListNumberings(const RecordSkips& skips, const std::string& file_name);

// Opens a reader that returns the rest of a truncated file as a record. The job's own reader reports the truncation.
std::unique_ptr<PartitionReader> OpenFileScan(const std::string& table_name, int partition_index, InputFile file,
                                              const Format& format, const RecordNumbering& numbering,
                                              const ReadPosition& position = {});

// Returns the entries for the file, in all numberings.
RecordSkips SelectFileSkips(const RecordSkips& skips, const std::string& file_name);

// Whether `skips` has entries for the file in another numbering.
bool NeedsSkipConversion(const RecordSkips& skips, const std::string& file_name, const RecordNumbering& numbering);

// Replaces those entries by ones that list the same records in `numbering`. Blocks: it may read the file up to the last
// of them, and throws as the file's reader does. With `is_for_reader`, the result may have ranges under
// FormatNonblankSkipName, and takes no memory for each blank line.
void ConvertSkips(const std::string& table_name, int partition_index, const std::string& file_name,
                  const InputFile& file, const Format& format, const RecordNumbering& numbering, RecordSkips& skips,
                  bool is_for_reader);

}  // namespace lockstep
