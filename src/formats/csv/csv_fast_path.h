#pragma once

#include "formats/csv/csv_format.h"
#include "formats/record_decoder.h"

namespace lockstep {

// Returns nullptr if a special character of `options` can be part of a number or a timestamp.
std::unique_ptr<FastPath> CreateCsvFastPath(const Schema& schema, const std::vector<FieldPath>& fields,
                                            const CsvOptions& options);

}  // namespace lockstep
