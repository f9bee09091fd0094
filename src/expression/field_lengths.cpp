#include "expression/field_lengths.h"

#include "expression/map_order.h"
#include "expression/row_evaluator.h"

namespace lockstep {

ExpressionPtr BindFieldLengths(const FunctionCall& call) {
  const DataType& type = call.GetType(0);
  std::vector<RowEvaluator> field_casts;
  field_casts.reserve(call.field_expressions.size());
  for (const ExpressionPtr& cast : call.field_expressions) field_casts.push_back(CompileRowEvaluator(cast));
  const bool has_string_keys = type.kind == TypeKind::kMap && type.fields[0].type.kind == TypeKind::kString;
  const auto fit_fields = [field_casts, has_string_keys](Row elements, const Value& /*description*/) {
    for (size_t index = 0; index < elements.size(); ++index) {
      elements[index] = field_casts[index % field_casts.size()]({std::move(elements[index])});
    }
    if (has_string_keys) ApplyHashMapOrder(elements);
    return elements;
  };
  return call.Bind(type, fit_fields);
}

}  // namespace lockstep
