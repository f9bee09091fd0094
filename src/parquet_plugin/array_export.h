#pragma once

#include <arrow/type_fwd.h>

#include "formats/parquet/parquet_plugin.h"

namespace lockstep {

// The array's type depends only on that of `column` and on `options`.
std::shared_ptr<arrow::Array> ExportColumn(const Column& column, const ParquetWriterOptions& options);

}  // namespace lockstep
