#pragma once

#include "formats/csv/csv_format.h"

namespace lockstep {

// The encoder writes Flink's text byte for byte, with Jackson's generous quoting.
std::unique_ptr<Encoder> CreateCsvEncoder(const Schema& schema, const CsvOptions& options);

}  // namespace lockstep
