#pragma once

#include <arrow/memory_pool.h>
#include <arrow/result.h>
#include <parquet/exception.h>

#include "formats/parquet/parquet_plugin.h"

namespace lockstep {

std::unique_ptr<BulkReader> OpenParquetReader(RandomAccessInput input, const Schema& columns,
                                              NestedNameMatch name_match);
std::unique_ptr<BulkWriter> CreateParquetWriter(const Schema& columns, const ParquetWriterOptions& options,
                                                ByteConsumer consume);

inline void CheckStatus(const arrow::Status& status) {
  if (!status.ok()) throw parquet::ParquetException(status.message());
}

template <typename T>
T GetResultValue(arrow::Result<T> result) {
  CheckStatus(result.status());
  return std::move(result).ValueUnsafe();
}

// Carries the exception of one of the program's callbacks through Arrow, which would keep only its text.
class ErrorTranslator {
 public:
  arrow::Status RunCallback(const auto& callback) try {
    callback();
    return arrow::Status::OK();
  } catch (const std::exception& error) {
    callback_error_ = std::current_exception();
    return arrow::Status::IOError(error.what());
  }

  // Returns `call()`. Throws that exception, or JobError for an error of Arrow's own.
  auto CallLibrary(const char* operation, const auto& call) const try {
    return call();
  } catch (const parquet::ParquetException& error) {
    if (callback_error_) std::rethrow_exception(callback_error_);
    throw JobError("cannot {} the Parquet file: {}", operation, error.what());
  }

 private:
  std::exception_ptr callback_error_;
};

}  // namespace lockstep
