#pragma once

#include <optional>
#include <string_view>
#include <type_traits>

#include "expression/kernel.h"
#include "types/decimal.h"

// Converts between the parameter and result types of a scalar function and both Values and column elements.
namespace lockstep {

template <typename T>
struct RemoveOptional : std::type_identity<T> {};
template <typename T>
struct RemoveOptional<std::optional<T>> : std::type_identity<T> {};

template <typename T>
using NonOptional = typename RemoveOptional<T>::type;

template <typename T>
concept Optional = !std::is_same_v<T, NonOptional<T>>;
template <typename T>
concept Exact = std::is_same_v<T, int64_t> || std::is_same_v<T, Int128>;
template <typename T>
concept Text = std::is_same_v<T, std::string_view> || std::is_same_v<T, StringRef>;
template <typename T>
concept Boxed = std::is_same_v<T, Value> || std::is_same_v<T, Row>;
template <typename T>
concept Nullable = Optional<T> || std::is_same_v<T, Value>;

template <typename T>
using ElementOf = std::conditional_t<std::is_same_v<T, bool>, uint8_t, std::conditional_t<Text<T>, StringRef, T>>;

template <typename T>
decltype(auto) LoadArgument(const Value& value) {
  if constexpr (Optional<T>) {
    return value.IsNull() ? T() : T(LoadArgument<NonOptional<T>>(value));
  } else if constexpr (Exact<T>) {
    const auto* integer = std::get_if<int64_t>(&value.data);
    return static_cast<T>(integer != nullptr ? *integer : value.Get<Int128>());
  } else if constexpr (Text<T>) {
    return T(std::string_view(value.Get<std::string>()));
  } else if constexpr (std::is_same_v<T, Value>) {
    return value;
  } else {
    return value.Get<T>();
  }
}

template <typename T>
Value BoxResult(T result, const DataType& type) {
  if constexpr (Optional<T>) {
    return result ? BoxResult(std::move(*result), type) : Value{};
  } else if constexpr (Exact<T>) {
    return type.kind == TypeKind::kDecimal ? Value{Int128{result}} : Value{static_cast<int64_t>(result)};
  } else if constexpr (std::is_same_v<T, StringRef>) {
    return {std::string(result.view())};
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    return {std::string(result)};
  } else if constexpr (std::is_same_v<T, Value>) {
    return result;
  } else {
    return {std::move(result)};
  }
}

// Returns `type`, or a DECIMAL type with the storage T if T is exact and `type` has the other storage.
template <typename T>
DataType GetTypeStoredAs(const DataType& type) {
  if (std::is_same_v<T, Int128> && GetStorage(type) != Storage::kInt128) {
    return {TypeKind::kDecimal, kMaxDecimalPrecision};
  }
  if (std::is_same_v<T, int64_t> && GetStorage(type) != Storage::kInt64) return {TypeKind::kBigInt};
  return type;
}

// Reads a column argument as the parameter type T.
template <typename T>
class ArgumentReader {
 public:
  using Plain = NonOptional<T>;

  explicit ArgumentReader(const ColumnPtr& column) : column_(column.get()), row_mask_(GetRowMask(*column)) {
    if constexpr (Exact<Plain>) {
      if ((column->storage() == Storage::kInt128) != std::is_same_v<Plain, Int128>) {
        converted_column_ = ConvertExactStorage(*column, GetTypeStoredAs<Plain>(column->type()));
        column_ = converted_column_.get();
      }
    }
  }

  bool IsConstant() const { return row_mask_ == 0; }

  // Each of the three returns a function from a row index to the argument, which the compiler keeps in registers.
  auto GetVectorAccessor() const {
    return [elements = column_->data<ElementOf<Plain>>()](size_t row) { return LoadElement(elements[row]); };
  }
  auto GetConstantAccessor() const {
    return [constant = GetVectorAccessor()(0)](size_t /*row*/) { return constant; };
  }
  auto GetAccessor() const {
    if constexpr (std::is_same_v<T, Value>) {
      return [this](size_t row) { return column_->GetValue(row & row_mask_); };
    } else if constexpr (std::is_same_v<T, Row>) {
      return [this](size_t row) { return std::get<Row>(column_->GetValue(row & row_mask_).data); };
    } else {
      return [load = GetVectorAccessor(), mask = row_mask_, nulls = column_->nulls()](size_t row) {
        if constexpr (Optional<T>) {
          if (nulls != nullptr && nulls[row & mask] != 0) return T();
        }
        static_cast<void>(nulls);
        return T(load(row & mask));
      };
    }
  }

 private:
  static Plain LoadElement(const ElementOf<Plain>& element) {
    if constexpr (std::is_same_v<Plain, std::string_view>) {
      return element.view();
    } else {
      return element;
    }
  }

  const Column* column_;
  ColumnPtr converted_column_;
  size_t row_mask_;
};

}  // namespace lockstep
