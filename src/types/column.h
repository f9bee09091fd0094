#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "types/data_type.h"
#include "types/string_ref.h"
#include "types/value.h"

namespace lockstep {

// How a column stores a DataType.
enum class Storage : uint8_t {
  kBool,       // uint8_t, 0 or 1: BOOLEAN, NULL.
  kInt64,      // int64_t: integers, DATE, TIME, intervals, DECIMAL up to 18 digits.
  kDouble,     // double: DOUBLE, FLOAT.
  kInt128,     // Int128: DECIMAL above 18 digits.
  kTimestamp,  // Timestamp.
  kString,     // StringRef: STRING, BYTES, and nested values in the packed form (types/packed_value.h).
};

Storage GetStorage(const DataType& type);

// Calls `function.template operator()<T>()` with the element type of `storage`.
template <typename Function>
decltype(auto) VisitStorage(Storage storage, Function&& function) {
  switch (storage) {
    case Storage::kBool:
      return function.template operator()<uint8_t>();
    case Storage::kInt64:
      return function.template operator()<int64_t>();
    case Storage::kDouble:
      return function.template operator()<double>();
    case Storage::kInt128:
      return function.template operator()<Int128>();
    case Storage::kTimestamp:
      return function.template operator()<Timestamp>();
    case Storage::kString:
      break;
  }
  return function.template operator()<StringRef>();
}

class Column;
using ColumnPtr = std::shared_ptr<const Column>;

// The columnar form of a column of nested values.
struct ChildColumns {
  // For an ARRAY or a MAP: row i has the rows of `columns` from offsets[i] up to offsets[i + 1], and none if it is
  // NULL.
  std::vector<uint32_t> offsets;
  // One for each of the type's `fields`. The fields of a NULL ROW are NULL.
  std::vector<ColumnPtr> columns;
};

// An array of values of one type. One thread fills it; it is then shared as an immutable ColumnPtr.
// The element of a NULL row is all zero bytes. Elements and string bytes can be read kPadding bytes past their end.
class Column {
 public:
  static constexpr size_t kPadding = 64;

  // The `size` elements are uninitialized and not NULL.
  explicit Column(DataType type, size_t size = 0);

  const DataType& type() const { return type_; }
  Storage storage() const { return storage_; }
  size_t size() const { return size_; }

  template <typename T>
  const T* data() const {
    return reinterpret_cast<const T*>(elements_.get());
  }
  template <typename T>
  T* mutable_data() {
    return reinterpret_cast<T*>(elements_.get());
  }

  // One byte per row, 1 for NULL. It is nullptr only if no row is NULL.
  const uint8_t* nulls() const { return nulls_.empty() ? nullptr : nulls_.data(); }
  bool IsNull(size_t row) const { return !nulls_.empty() && nulls_[row] != 0; }

  // Creates the NULL flags if they are absent. The caller zeroes the element of each row that it flags.
  uint8_t* GetMutableNulls();
  void SetNull(size_t row);

  // Keeps the existing rows and may move them. New rows are uninitialized and not NULL.
  void Resize(size_t size);

  // Returns room for string bytes that stays valid as long as this column, or one that shares its strings.
  char* AllocateString(size_t size) {
    if (size > arena_free_size_) GrowArena(size);
    arena_free_size_ -= size;
    return std::exchange(arena_cursor_, arena_cursor_ + size);
  }

  // The same, but the room precedes the strings of earlier calls instead of overlapping their padding. So other threads
  // may read those strings meanwhile. From then on, no writer of this column may store past its room.
  char* PrependString(size_t size) {
    if (size > arena_free_size_) GrowArena(size);
    arena_free_size_ -= size;
    return arena_cursor_ + arena_free_size_;
  }

  // Copies `text`. Like a write through mutable_data, it leaves the NULL flag as it is.
  void SetString(size_t row, std::string_view text) {
    if (text.size() > StringRef::kInlineCapacity) {
      text = {static_cast<char*>(std::memcpy(AllocateString(text.size()), text.data(), text.size())), text.size()};
    }
    mutable_data<StringRef>()[row] = StringRef(text);
  }

  // Keeps the string bytes of `source`, or any `buffer`, alive so that this column's elements may point into them.
  void ShareStrings(const Column& source);
  void RetainBuffer(std::shared_ptr<const void> buffer);

  // For a filled column of a nested type. The first call unpacks the values, for all users of the column. Thread-safe.
  const ChildColumns& GetChildren() const;
  // Saves that work if the caller has the result.
  void SetChildren(ChildColumns children);

  Value GetValue(size_t row) const;
  void SetValue(size_t row, const Value& value);
  void AppendValue(const Value& value);

  // The size of the elements, the NULL flags and the string bytes that the elements point to.
  size_t ComputeByteSize() const;

 private:
  using BufferList = std::vector<std::shared_ptr<const void>>;

  struct ChildCache;

  // Without the size, the allocator would look it up.
  struct SizedDeleter {
    void operator()(std::byte* bytes) const { std::allocator<std::byte>().deallocate(bytes, size); }
    size_t size;
  };

  void GrowArena(size_t size);

  DataType type_;
  Storage storage_;
  size_t size_ = 0;
  size_t capacity_ = 0;
  std::unique_ptr<std::byte, SizedDeleter> elements_;
  std::vector<uint8_t> nulls_;
  std::shared_ptr<BufferList> string_buffers_;
  char* arena_cursor_ = nullptr;
  size_t arena_free_size_ = 0;
  size_t arena_block_size_ = 0;
  std::shared_ptr<ChildCache> child_cache_;  // Only for a nested type.
};

template <typename T>
void GatherElements(const T* __restrict source, std::span<const uint32_t> rows, T* __restrict target) {
  for (size_t index = 0; index < rows.size(); ++index) target[index] = source[rows[index]];
}

// Returns the given rows of `source`, sharing its string bytes.
ColumnPtr TakeRows(const Column& source, std::span<const uint32_t> rows);

}  // namespace lockstep
