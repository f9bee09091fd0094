#pragma once

#include <cstddef>
#include <limits>
#include <optional>
#include <vector>

namespace lockstep {

// The n of CHAR(n), VARCHAR(n), BINARY(n) or VARBINARY(n).
struct DeclaredLength {
  static constexpr int kUnbounded = std::numeric_limits<int>::max();

  int max_length = kUnbounded;
  bool is_fixed = false;

  // Whether Flink omits a cast to `target`, whatever the length of the value is.
  bool FitsInto(const DeclaredLength& target) const {
    return target.is_fixed ? *this == target : max_length <= target.max_length;
  }

  bool operator==(const DeclaredLength& other) const = default;
};

// The type of the number that a CAST has converted to a string. A FLOAT's text differs from it in more casts.
enum class NumberText : unsigned char { kNone, kDouble, kFloat };

// The parts of Flink's type that DataType lacks. No fingerprint covers them, so they must not reach a kernel: the
// binder expresses each effect on a value as a call.
struct TypeConstraints {
  bool is_not_null = false;
  DeclaredLength length;
  bool is_length_enforced = false;  // No value is longer. Nothing checks the length of a source column or of LISTAGG.
  bool is_untyped_null = false;
  // The length before a widening cast, which Flink removes below another cast.
  std::optional<DeclaredLength> operand_length;
  bool is_number_text = false;  // It is the cast of a FLOAT or DOUBLE, which a later cast can reach.
  NumberText possible_number_text = NumberText::kNone;  // Also if Flink must simplify more to reach that cast.
  std::vector<TypeConstraints> fields;  // In the order of DataType::fields, or empty if no field has a constraint.

  TypeConstraints GetField(size_t index) const { return index < fields.size() ? fields[index] : TypeConstraints{}; }
  DeclaredLength GetCastSourceLength() const { return operand_length.value_or(length); }
  // Whether Flink removes the cast of `is_number_text` below one to `target`. It keeps the padding of a CHAR.
  bool MergesWithCast(const DeclaredLength& target) const {
    return is_number_text && (target.is_fixed || !length.is_fixed);
  }
};

// Returns the constraints of the common type, as of the branches of a CASE or a UNION ALL.
TypeConstraints FindCommonConstraints(const TypeConstraints& left, const TypeConstraints& right);

}  // namespace lockstep
