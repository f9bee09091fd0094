#include <algorithm>

#include "common/error.h"
#include "expression/expression.h"
#include "expression/numeric_conversion.h"

namespace lockstep {
namespace {

DataType FindCommonNumericType(const DataType& left, const DataType& right) {
  // Calcite gives FLOAT and DOUBLE the same precision, so the first of them wins.
  if (left.IsFloatingPoint() && right.IsFloatingPoint()) return left;
  if (left.kind != TypeKind::kDecimal && right.kind != TypeKind::kDecimal) return {std::max(left.kind, right.kind)};
  if (left.IsFloatingPoint() || right.IsFloatingPoint()) return {TypeKind::kDouble};
  const int integer_digit_count =
      std::max(ToDecimalType(left).precision - left.scale, ToDecimalType(right).precision - right.scale);
  const int scale = std::min(std::max(left.scale, right.scale), kMaxDecimalPrecision - integer_digit_count);
  return {TypeKind::kDecimal, integer_digit_count + scale, scale};
}

}  // namespace

DataType FindCommonType(const DataType& left, const DataType& right) {
  if (left == right || right.kind == TypeKind::kNull) return left;
  if (left.kind == TypeKind::kNull) return right;
  if (left.IsNumeric() && right.IsNumeric()) return FindCommonNumericType(left, right);
  if (left.IsTimestamp() && right.IsTimestamp()) {
    return left.precision == right.precision ? left : DataType{right.kind, std::max(left.precision, right.precision)};
  }
  if (left.kind != right.kind || left.fields.size() != right.fields.size()) {
    throw PlanError("{} and {} have no common type: add a CAST", left.ToString(), right.ToString());
  }
  DataType result = left;
  result.precision = std::max(left.precision, right.precision);
  for (size_t index = 0; index < left.fields.size(); ++index) {
    result.fields[index].type = FindCommonType(left.fields[index].type, right.fields[index].type);
  }
  return result;
}

DataType FindCommonType(const std::vector<ExpressionPtr>& expressions) {
  DataType type;
  for (const ExpressionPtr& expression : expressions) type = FindCommonType(type, expression->type);
  return type;
}

bool CanCastImplicitly(const DataType& source, const DataType& target) {
  if (source.kind == TypeKind::kNull) return true;
  if (source.IsNumeric() && target.IsNumeric()) {
    return source.kind <= target.kind || (source.kind == TypeKind::kDecimal && target.IsFloatingPoint());
  }
  if (source.IsTimestamp() && target.IsTimestamp()) return true;
  if (source.kind == TypeKind::kTimestamp) return target.kind == TypeKind::kDate || target.kind == TypeKind::kTime;
  return source.kind == target.kind &&
         std::ranges::equal(source.fields, target.fields, CanCastImplicitly, &Field::type, &Field::type);
}

}  // namespace lockstep
