#include <cmath>
#include <limits>

#include "native/aggregate/accumulator.h"
#include "state/value_set.h"

namespace lockstep {
namespace {

size_t GetHeapByteSize(const std::string& text) { return sizeof(std::string) + text.capacity(); }
size_t GetHeapByteSize(const ValueSet& values) { return values.GetByteSize(); }
std::string_view GetPartial(const std::string& text) { return text; }
std::string_view GetPartial(const ValueSet& values) { return values.bytes(); }

void ExportPartial(const std::string& text, Column& partials, size_t row) { partials.SetString(row, text); }

void ExportPartial(const ValueSet& values, Column& partials, size_t row) {
  std::shared_ptr<const void> owner = values.ShareBytes(Column::kPadding);
  if (!owner) return partials.SetString(row, values.bytes());
  partials.RetainBuffer(std::move(owner));
  partials.mutable_data<StringRef>()[row] = StringRef(values.bytes());
}

// An accumulator whose state is a pointer to an `Object`, or nullptr before the first value, and whose partial is a
// byte string.
template <typename Object>
class HeapAccumulator : public ColumnAccumulator {
 public:
  std::string GetInitialState() const final { return std::string(sizeof(void*), '\0'); }

  void Merge(const AccumulatorInput& partials, uint64_t& heap_bytes) const final {
    const auto* elements = partials.column->data<StringRef>();
    partials.ForEachRow([=](const char* state, size_t row) {
      __builtin_prefetch(GetObject(state));
      elements[row].Prefetch();
    });
    partials.ForEachRow([&](char* state, size_t row) { MergePartial(elements[row].view(), state, heap_bytes); });
  }

  void MergeState(const char* source, char* target, uint64_t& heap_bytes) const final {
    if (const Object* object = GetObject(source)) MergePartial(GetPartial(*object), target, heap_bytes);
  }

  void Export(std::span<char* const> records, size_t offset, Column& partials, size_t first_row) const final {
    for (const char* record : records) __builtin_prefetch(GetObject(record + offset));
    for (size_t index = 0; index < records.size(); ++index) {
      if (const Object* object = GetObject(records[index] + offset)) {
        ExportPartial(*object, partials, first_row + index);
      } else {
        partials.SetNull(first_row + index);
      }
    }
  }

  bool OwnsHeapMemory() const final { return true; }

  void Destroy(char* state, uint64_t& heap_bytes) const final {
    const std::unique_ptr<Object> object(GetObject(state));
    if (object) heap_bytes -= GetHeapByteSize(*object);
  }

 protected:
  virtual void MergePartial(std::string_view partial, char* state, uint64_t& heap_bytes) const = 0;

  static Object* GetObject(const char* state) { return static_cast<Object*>(LoadUnaligned<void*>(state)); }

  // Calls `modify(object, is_new)` with the object of `state`, which it creates if necessary.
  template <typename Modify>
  static void ModifyObject(char* state, uint64_t& heap_bytes, Modify modify) {
    Object* object = GetObject(state);
    const bool is_new = object == nullptr;
    if (is_new) {
      object = new Object;
      std::memcpy(state, static_cast<const void*>(&object), sizeof(void*));
    } else {
      heap_bytes -= GetHeapByteSize(*object);
    }
    modify(*object, is_new);
    heap_bytes += GetHeapByteSize(*object);
  }
};

// MIN, MAX, FIRST_VALUE, LAST_VALUE and LISTAGG.
class StringAccumulator final : public HeapAccumulator<std::string> {
 public:
  explicit StringAccumulator(AccumulatorSpec spec) : spec_(std::move(spec)) {}

  DataType GetPartialType() const override { return spec_.argument_type; }

  void Update(const AccumulatorInput& arguments, uint64_t& heap_bytes) const override { Merge(arguments, heap_bytes); }

 private:
  void MergePartial(std::string_view value, char* state, uint64_t& heap_bytes) const override {
    ModifyObject(state, heap_bytes, [&](std::string& text, bool is_new) {
      if (is_new || spec_.kind == AccumulatorKind::kLastValue ||
          (spec_.kind == AccumulatorKind::kMin && value < text) ||
          (spec_.kind == AccumulatorKind::kMax && value > text)) {
        text = value;
      } else if (spec_.kind == AccumulatorKind::kListAgg) {
        text.append(spec_.delimiter).append(value);
        if (text.size() > std::numeric_limits<int32_t>::max()) {
          throw JobError("a LISTAGG result of {} bytes exceeds the maximum length of a STRING", text.size());
        }
      }
    });
  }

  AccumulatorSpec spec_;
};

class DistinctAccumulator final : public HeapAccumulator<ValueSet> {
 public:
  DataType GetPartialType() const override { return GetValueSetType(); }

  void Update(const AccumulatorInput& arguments, uint64_t& heap_bytes) const override {
    VisitStorage(arguments.column->storage(), [&]<typename T>() {
      const T* elements = arguments.column->data<T>();
      arguments.ForEachRow([=](const char* state, size_t row) {
        __builtin_prefetch(GetObject(state));
        if constexpr (std::is_same_v<T, StringRef>) elements[row].Prefetch();
      });
      std::array<uint32_t, kChunkRowCount> hashes;
      arguments.ForEachRow([&](const char* state, size_t row) {
        const uint32_t hash = ValueSet::HashValue(GetElementBytes(elements[row]));
        hashes[row - arguments.first_row] = hash;
        if (const ValueSet* values = GetObject(state)) values->Prefetch(hash);
      });
      arguments.ForEachRow([&](char* state, size_t row) {
        ModifyObject(state, heap_bytes, [&](ValueSet& values, bool) {
          values.Insert(GetElementBytes(elements[row]), hashes[row - arguments.first_row]);
        });
      });
    });
  }

 private:
  template <typename T>
  static std::string_view GetElementBytes(const T& element) {
    if constexpr (std::is_same_v<T, StringRef>) {
      return element.view();
    } else if constexpr (std::is_same_v<T, double>) {
      static constexpr double kCanonicalNan = std::numeric_limits<double>::quiet_NaN();
      return {reinterpret_cast<const char*>(std::isnan(element) ? &kCanonicalNan : &element), sizeof(T)};
    } else {
      return {reinterpret_cast<const char*>(&element), sizeof(T)};
    }
  }

  void MergePartial(std::string_view partial, char* state, uint64_t& heap_bytes) const override {
    ModifyObject(state, heap_bytes, [&](ValueSet& values, bool) { values.InsertAll(partial); });
  }
};

}  // namespace

std::unique_ptr<ColumnAccumulator> CreateHeapAccumulator(const AccumulatorSpec& spec) {
  if (spec.kind == AccumulatorKind::kDistinctValues) return std::make_unique<DistinctAccumulator>();
  return std::make_unique<StringAccumulator>(spec);
}

ColumnPtr DecodeDistinctValues(std::string_view partial, const DataType& type) {
  auto values = std::make_shared<Column>(type);
  VisitStorage(values->storage(), [&]<typename T>() {
    ForEachValue(partial, [&](std::string_view bytes) {
      const size_t row = values->size();
      values->Resize(row + 1);
      if constexpr (std::is_same_v<T, StringRef>) {
        values->SetString(row, bytes);
      } else {
        values->mutable_data<T>()[row] = ByteReader(bytes).Read<T>();
      }
    });
  });
  return values;
}

}  // namespace lockstep
