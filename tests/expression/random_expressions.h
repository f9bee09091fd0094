#pragma once

#include <random>
#include <string>
#include <vector>

#include "expression/expression.h"

namespace lockstep {

// Generates hostile values and well-typed expressions over one fixed schema.
class RandomExpressions {
 public:
  explicit RandomExpressions(uint64_t seed);

  const std::vector<DataType>& column_types() const { return column_types_; }

  size_t PickIndex(size_t count) { return random_() % count; }

  // About one value in `null_period` is NULL, or none if it is 0.
  Value GenerateValue(const DataType& type, size_t null_period);

  // Tries random arguments until the function accepts them. Returns nullptr if it has accepted none. "CAST" and
  // "TRY_CAST" are allowed too. Later calls may use the result as an argument.
  ExpressionPtr GenerateCall(const std::string& function_name);

 private:
  template <typename T>
  const T& Pick(const std::vector<T>& candidates) {
    return candidates[PickIndex(candidates.size())];
  }

  Int128 GenerateInteger(Int128 max_value);
  ExpressionPtr GenerateArgument();

  std::mt19937_64 random_;
  std::vector<DataType> column_types_;
  std::vector<ExpressionPtr> calls_;
};

}  // namespace lockstep
