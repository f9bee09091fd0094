#include "state/runs/row_encoding.h"

#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "common/bytes.h"

namespace lockstep {
namespace {

constexpr size_t kMaxElementSize = 16;

template <typename T>
void EncodeElement(T element, char*& output) {
  if constexpr (std::is_same_v<T, StringRef>) {
    StoreVarint(element.size() + size_t{1}, output);
    output = std::copy_n(element.data(), element.size(), output);
  } else {
    if constexpr (std::is_same_v<T, double>) {
      if (std::isnan(element)) element = std::numeric_limits<double>::quiet_NaN();
    }
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), &element, sizeof(T));
    const size_t size = ((words[1] != 0 ? 64 + std::bit_width(words[1]) : std::bit_width(words[0])) + 7) / 8;
    *output++ = static_cast<char>(size + 1);
    std::memcpy(output, words.data(), sizeof(T));
    output += size;
  }
}

}  // namespace

size_t GetMaxEncodedSize(std::span<const ColumnPtr> columns, size_t row) {
  size_t size = columns.size() * (kMaxElementSize + 1);
  for (const ColumnPtr& column : columns) {
    if (column->storage() == Storage::kString) size += column->data<StringRef>()[row].size();
  }
  return size;
}

char* EncodeRow(std::span<const ColumnPtr> columns, size_t row, char* output) {
  for (const ColumnPtr& column : columns) {
    if (column->IsNull(row)) {
      *output++ = 0;
    } else {
      VisitStorage(column->storage(), [&]<typename T>() { EncodeElement(column->data<T>()[row], output); });
    }
  }
  return output;
}

std::vector<ColumnPtr> DecodeRows(std::span<const DataType> types, std::vector<std::string_view> rows) {
  std::vector<ColumnPtr> columns;
  for (const DataType& type : types) {
    auto column = std::make_shared<Column>(type, rows.size());
    VisitStorage(column->storage(), [&]<typename T>() {
      for (size_t row = 0; row < rows.size(); ++row) {
        ByteReader reader(rows[row]);
        if (const uint64_t tag = reader.ReadVarint(); tag == 0) {
          column->SetNull(row);
        } else if constexpr (std::is_same_v<T, StringRef>) {
          column->SetString(row, reader.ReadBytes(tag - 1));
        } else {
          LOCKSTEP_CHECK(tag - 1 <= sizeof(T), "a stored element has {} of at most {} bytes", tag - 1, sizeof(T));
          T& element = column->mutable_data<T>()[row] = T{};
          std::memcpy(static_cast<void*>(&element), reader.ReadBytes(tag - 1).data(), tag - 1);
        }
        rows[row] = reader.remaining();
      }
    });
    columns.push_back(std::move(column));
  }
  return columns;
}

}  // namespace lockstep
