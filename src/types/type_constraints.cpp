#include "types/type_constraints.h"

#include <algorithm>

namespace lockstep {

TypeConstraints FindCommonConstraints(const TypeConstraints& left, const TypeConstraints& right) {
  if (left.is_untyped_null || right.is_untyped_null) {
    TypeConstraints common = left.is_untyped_null ? right : left;
    common.is_not_null = false;
    common.operand_length.reset();
    common.is_number_text = false;
    return common;
  }
  TypeConstraints common{.is_not_null = left.is_not_null && right.is_not_null,
                         .length = left.length == right.length
                                       ? left.length
                                       : DeclaredLength{std::max(left.length.max_length, right.length.max_length)},
                         .is_length_enforced = left.is_length_enforced && right.is_length_enforced,
                         .possible_number_text = std::max(left.possible_number_text, right.possible_number_text)};
  for (size_t index = 0; index < std::max(left.fields.size(), right.fields.size()); ++index) {
    common.fields.push_back(FindCommonConstraints(left.GetField(index), right.GetField(index)));
  }
  return common;
}

}  // namespace lockstep
