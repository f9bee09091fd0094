#include "types/column.h"

#include <algorithm>
#include <optional>

#include "common/mutex.h"
#include "types/allocation_limit.h"
#include "types/nested_column.h"

namespace lockstep {
namespace {

constexpr int kMaxInt64Precision = 18;
constexpr size_t kMinArenaBlockSize = 256;
constexpr size_t kMaxArenaBlockSize = 256 << 10;

size_t GetElementSize(Storage storage) {
  return VisitStorage(storage, []<typename T>() { return sizeof(T); });
}

}  // namespace

Storage GetStorage(const DataType& type) {
  if (type.kind == TypeKind::kNull || type.kind == TypeKind::kBoolean) return Storage::kBool;
  if (type.kind == TypeKind::kString || type.kind == TypeKind::kBytes || type.IsNested()) return Storage::kString;
  if (type.kind == TypeKind::kDecimal && type.precision > kMaxInt64Precision) return Storage::kInt128;
  if (type.IsFloatingPoint()) return Storage::kDouble;
  return type.IsTimestamp() ? Storage::kTimestamp : Storage::kInt64;
}

struct Column::ChildCache {
  Mutex mutex;
  std::optional<ChildColumns> children ABSL_GUARDED_BY(mutex);  // Immutable once it is set.
};

Column::Column(DataType type, size_t size) : type_(std::move(type)), storage_(GetStorage(type_)) {
  Resize(size);
  if (type_.IsNested()) child_cache_ = std::make_shared<ChildCache>();
}

const ChildColumns& Column::GetChildren() const {
  LOCKSTEP_CHECK(child_cache_, "a column of {} has no children", type_.ToString());
  const MutexLock lock(child_cache_->mutex);
  if (!child_cache_->children) child_cache_->children = UnpackColumn(*this);
  return *child_cache_->children;
}

void Column::SetChildren(ChildColumns children) {
  LOCKSTEP_CHECK(child_cache_ && children.columns.size() == type_.fields.size(),
                 "a column of {} cannot have {} children", type_.ToString(), children.columns.size());
  const MutexLock lock(child_cache_->mutex);
  child_cache_->children = std::move(children);
}

uint8_t* Column::GetMutableNulls() {
  nulls_.resize(size_);
  return nulls_.data();
}

void Column::SetNull(size_t row) {
  GetMutableNulls()[row] = 1;
  VisitStorage(storage_, [&]<typename T>() { mutable_data<T>()[row] = T{}; });
}

void Column::Resize(size_t size) {
  if (size > capacity_ || !elements_) {
    const size_t element_size = GetElementSize(storage_);
    const size_t capacity = std::max(size, capacity_ * 2);
    const size_t byte_size = capacity * element_size + kPadding;
    AllocationLimit::ChargeElements(size, byte_size);
    capacity_ = capacity;
    decltype(elements_) elements(std::allocator<std::byte>().allocate(byte_size), {byte_size});
    std::copy_n(elements_.get(), size_ * element_size, elements.get());
    elements_ = std::move(elements);
  }
  size_ = size;
  if (!nulls_.empty()) nulls_.resize(size);
}

void Column::GrowArena(size_t size) {
  arena_block_size_ = std::clamp(std::max(arena_block_size_ * 2, size_ * 16), kMinArenaBlockSize, kMaxArenaBlockSize);
  AllocationLimit::ChargeBytes(std::max(size, arena_block_size_));
  arena_free_size_ = std::max(size, arena_block_size_);
  const size_t byte_size = arena_free_size_ + kPadding;
  std::shared_ptr<std::byte> block(std::allocator<std::byte>().allocate(byte_size), SizedDeleter{byte_size});
  arena_cursor_ = reinterpret_cast<char*>(block.get());
  AllocationLimit::RecordStringBlock(block, arena_free_size_);
  RetainBuffer(std::move(block));
}

void Column::ShareStrings(const Column& source) {
  if (source.string_buffers_) RetainBuffer(source.string_buffers_);
}

void Column::RetainBuffer(std::shared_ptr<const void> buffer) {
  if (!string_buffers_) string_buffers_ = std::make_shared<BufferList>();
  if (string_buffers_->empty() || string_buffers_->back() != buffer) string_buffers_->push_back(std::move(buffer));
}

Value Column::GetValue(size_t row) const {
  if (IsNull(row)) return {};
  return VisitStorage(storage_, [&]<typename T>() -> Value {
    const T& element = data<T>()[row];
    if constexpr (std::is_same_v<T, uint8_t>) {
      return {element != 0};
    } else if constexpr (std::is_same_v<T, StringRef>) {
      if (!type_.IsNested()) return {std::string(element.view())};
      ByteReader reader(element.view());
      return ReadValue(reader);
    } else if constexpr (std::is_same_v<T, int64_t>) {
      return type_.kind == TypeKind::kDecimal ? Value{Int128{element}} : Value{element};
    } else {
      return {element};
    }
  });
}

void Column::SetValue(size_t row, const Value& value) {
  if (value.IsNull()) {
    SetNull(row);
    return;
  }
  if (!nulls_.empty()) nulls_[row] = 0;
  VisitStorage(storage_, [&]<typename T>() {
    T& element = mutable_data<T>()[row];
    if constexpr (std::is_same_v<T, uint8_t>) {
      element = value.Get<bool>();
    } else if constexpr (std::is_same_v<T, StringRef>) {
      std::string nested_bytes;
      ByteWriter writer(nested_bytes);
      if (type_.IsNested()) WriteValue(value, writer);
      SetString(row, type_.IsNested() ? nested_bytes : value.Get<std::string>());
    } else if constexpr (std::is_same_v<T, int64_t>) {
      element = type_.kind == TypeKind::kDecimal ? static_cast<int64_t>(value.Get<Int128>()) : value.Get<int64_t>();
    } else {
      element = value.Get<T>();
    }
  });
}

void Column::AppendValue(const Value& value) {
  Resize(size_ + 1);
  SetValue(size_ - 1, value);
}

size_t Column::ComputeByteSize() const {
  size_t byte_size = size_ * GetElementSize(storage_) + nulls_.size();
  if (storage_ == Storage::kString && string_buffers_) {
    for (const StringRef& text : std::span(data<StringRef>(), size_)) byte_size += text.IsInline() ? 0 : text.size();
  }
  return byte_size;
}

ColumnPtr TakeRows(const Column& source, std::span<const uint32_t> rows) {
  auto target = std::make_shared<Column>(source.type(), rows.size());
  VisitStorage(source.storage(),
               [&]<typename T>() { GatherElements(source.data<T>(), rows, target->mutable_data<T>()); });
  if (source.nulls() != nullptr) GatherElements(source.nulls(), rows, target->GetMutableNulls());
  target->ShareStrings(source);
  return target;
}

}  // namespace lockstep
