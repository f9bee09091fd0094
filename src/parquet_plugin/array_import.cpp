#include "parquet_plugin/array_import.h"

#include <arrow/array.h>
#include <arrow/type_traits.h>
#include <arrow/util/utf8.h>

#include <map>

#include "common/error.h"
#include "expression/utf8.h"
#include "types/calendar.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

using enum TypeKind;

// Calls `function` with the count of `unit` in a millisecond as a constant, which makes a division by it fast.
void VisitTimeUnit(arrow::TimeUnit::type unit, const auto& function) {
  LOCKSTEP_CHECK(unit != arrow::TimeUnit::SECOND, "Parquet has no unit of seconds");
  if (unit == arrow::TimeUnit::MILLI) return function(std::integral_constant<int64_t, 1>());
  if (unit == arrow::TimeUnit::MICRO) return function(std::integral_constant<int64_t, 1000>());
  function(std::integral_constant<int64_t, kNanosPerMilli>());
}

class ScalarImporter {
 public:
  ScalarImporter(const arrow::Array& array, const std::string& name, Column& column)
      : array_(array), name_(name), column_(column), type_(column.type()) {}

  void ImportValues() {
    switch (array_.type_id()) {
      case arrow::Type::BOOL:
        return FillRows<uint8_t>(
            [&](int64_t row) { return static_cast<const arrow::BooleanArray&>(array_).Value(row); });
      case arrow::Type::INT8:
        return ImportIntegers<int8_t>();
      case arrow::Type::INT16:
        return ImportIntegers<int16_t>();
      case arrow::Type::INT32:
        return ImportIntegers<int32_t>();
      case arrow::Type::INT64:
        return ImportIntegers<int64_t>();
      case arrow::Type::UINT8:
        return ImportIntegers<uint8_t>();
      case arrow::Type::UINT16:
        return ImportIntegers<uint16_t>();
      case arrow::Type::UINT32:
        return ImportIntegers<uint32_t>();
      case arrow::Type::UINT64:
        return ImportIntegers<uint64_t>();
      case arrow::Type::FLOAT:
        return ConvertValues<float, double>(std::identity());
      case arrow::Type::DOUBLE:
        return ConvertValues<double, double>(std::identity());
      case arrow::Type::DECIMAL128:
        return ImportDecimals<Int128>(static_cast<const arrow::DecimalType&>(*array_.type()).scale());
      case arrow::Type::DATE32:
        return ConvertValues<int32_t, int64_t>(std::identity());
      case arrow::Type::TIME32:
        return ImportTimes<int32_t>();
      case arrow::Type::TIME64:
        return ImportTimes<int64_t>();
      case arrow::Type::TIMESTAMP:
        return type_.kind == kBigInt ? ImportIntegers<int64_t>() : ImportTimestamps();
      case arrow::Type::FIXED_SIZE_BINARY:
        return ImportFixedSizeStrings();
      default:
        return ImportStrings();
    }
  }

 private:
  template <typename Element>
  void FillRows(const auto& get_element) {
    auto* elements = column_.mutable_data<Element>();
    const uint8_t* nulls = column_.nulls();
    for (int64_t row = 0, row_count = array_.length(); row < row_count; ++row) {
      if (nulls == nullptr || nulls[row] == 0) elements[row] = get_element(row);
    }
  }

  template <typename Stored, typename Element>
  void ConvertValues(const auto& convert) {
    const auto* values = array_.data()->GetValues<Stored>(1);
    FillRows<Element>([&](int64_t row) { return convert(LoadUnaligned<Stored>(values + row)); });
  }

  template <typename Stored>
  void ImportIntegers() {
    if (type_.kind == kDecimal) return ImportDecimals<Stored>(0);
    static const std::map<TypeKind, int64_t> kMaxValues = {
        {kTinyInt, INT8_MAX}, {kSmallInt, INT16_MAX}, {kInt, INT32_MAX}, {kBigInt, INT64_MAX}};
    ConvertValues<Stored, int64_t>([this, max_value = kMaxValues.at(type_.kind)](Stored value) {
      if (std::cmp_greater(value, max_value) || std::cmp_less(value, -max_value - 1)) ThrowOutOfRange(value, 0);
      return static_cast<int64_t>(value);
    });
  }

  template <typename Stored>
  void ImportDecimals(int scale) {
    const auto rescale = [&](Int128 value) {
      if (scale == type_.scale && FitsPrecision(value, type_.precision)) return value;
      const std::optional<Int128> result = RescaleDecimal(value, scale, type_.precision, type_.scale);
      if (!result) ThrowOutOfRange(value, scale);
      return *result;
    };
    if (column_.storage() == Storage::kInt128) return ConvertValues<Stored, Int128>(rescale);
    ConvertValues<Stored, int64_t>([&](Stored value) { return static_cast<int64_t>(rescale(value)); });
  }

  template <typename Stored>
  void ImportTimes() {
    VisitTimeUnit(static_cast<const arrow::TimeType&>(*array_.type()).unit(), [&](auto units_per_milli) {
      ConvertValues<Stored, int64_t>([=](int64_t value) { return value / units_per_milli; });
    });
  }

  void ImportTimestamps() {
    VisitTimeUnit(static_cast<const arrow::TimestampType&>(*array_.type()).unit(), [&](auto units_per_milli) {
      ConvertValues<int64_t, Timestamp>([=](int64_t value) {
        return Timestamp{FloorDivide(value, units_per_milli),
                         GetMilliFraction(value, units_per_milli) * (kNanosPerMilli / units_per_milli)};
      });
    });
  }

  void ImportFixedSizeStrings() {
    for (int64_t row = 0; row < array_.length(); ++row) {
      if (!column_.IsNull(row))
        column_.SetString(row, static_cast<const arrow::FixedSizeBinaryArray&>(array_).GetView(row));
    }
  }

  // Arrow's buffer lacks Column::kPadding, so its bytes are copied.
  void ImportStrings() {
    const auto& strings = static_cast<const arrow::BinaryArray&>(array_);
    const int32_t* offsets = strings.raw_value_offsets();
    char* bytes = column_.AllocateString(strings.total_values_length() + 1);
    std::copy_n(strings.raw_data() + offsets[0], strings.total_values_length(), reinterpret_cast<uint8_t*>(bytes));
    FillRows<StringRef>([&](int64_t row) {
      return StringRef::FromPaddedText({bytes + (offsets[row] - offsets[0]), bytes + (offsets[row + 1] - offsets[0])});
    });
    if (type_.kind == kString && !IsAscii({bytes, static_cast<size_t>(strings.total_values_length())}))
      CheckUtf8({column_.data<StringRef>(), column_.size()}, name_);
  }

  [[noreturn]] void ThrowOutOfRange(Int128 value, int scale) const {
    throw JobError("column '{}' has the value {}{}, which its declared type {} cannot hold; declare a wider type",
                   name_, value, scale == 0 ? "" : fmt::format("E{}", -scale), type_.ToString());
  }

  const arrow::Array& array_;
  const std::string& name_;
  Column& column_;
  const DataType& type_;
};

}  // namespace

void CheckUtf8(std::span<const StringRef> values, const std::string& name) {
  arrow::util::InitializeUTF8();
  for (const StringRef& text : values) {
    if (!arrow::util::ValidateUTF8(text.view()))
      throw JobError("column '{}' has text that is not valid UTF-8; declare it as BYTES", name);
  }
}

bool CanImportScalars(const arrow::DataType& array_type, const DataType& type) {
  switch (array_type.id()) {
    case arrow::Type::BOOL:
      return type.kind == kBoolean;
    case arrow::Type::FLOAT:
      return type.IsFloatingPoint();
    case arrow::Type::DOUBLE:
      return type.kind == kDouble;
    case arrow::Type::DECIMAL128:
      return type.kind == kDecimal && type.scale >= static_cast<const arrow::DecimalType&>(array_type).scale();
    case arrow::Type::DATE32:
      return type.kind == kDate;
    case arrow::Type::TIME32:
    case arrow::Type::TIME64:
      return type.kind == kTime;
    case arrow::Type::TIMESTAMP:
      return type.IsTimestamp() || type.kind == kBigInt;  // As in Flink, the number in the file's unit.
    case arrow::Type::FIXED_SIZE_BINARY:
      return type.kind == kBytes;
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
      return type.kind == kString || type.kind == kBytes;
    default:
      return arrow::is_integer(array_type.id()) && (type.IsInteger() || type.kind == kDecimal);
  }
}

void ImportScalars(const arrow::Array& array, const std::string& name, Column& column) {
  LOCKSTEP_CHECK(CanImportScalars(*array.type(), column.type()), "column '{}' has the type {}", name,
                 array.type()->ToString());
  ScalarImporter(array, name, column).ImportValues();
}

}  // namespace lockstep
