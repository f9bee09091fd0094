#include "sql/binder/length_cast.h"

#include "expression/field_lengths.h"
#include "sql/relation/expression_rewrite.h"
#include "sql/relation/number_text_casts.h"

namespace lockstep {
namespace {

// Flink trusts a declared length, and omits the cast from a string that is declared to fit. If the string is known to
// fit, the cast changes no value, and stays because saved plans have it.
ExpressionPtr FitStringLength(ExpressionPtr text, const TypeConstraints& source, const DeclaredLength& target) {
  const bool is_bytes = text->type.kind == TypeKind::kBytes;
  if (target == DeclaredLength{} ||
      (source.GetCastSourceLength().FitsInto(target) && (!source.is_length_enforced || is_bytes || IsLiteral(*text)))) {
    return text;
  }
  if (is_bytes) throw PlanError("a cast to BINARY(n) or VARBINARY(n) is not supported; use BYTES");
  return MakeLengthCast(std::move(text), target);
}

ExpressionPtr FitLengths(const ExpressionPtr& value, const TypeConstraints& source, const TypeConstraints& target) {
  const DataType& type = value->type;
  if (IsLiteral(*value) && value->literal.IsNull()) return value;
  if (!type.IsNested()) return FitStringLength(value, source, target.length);
  std::vector<ExpressionPtr> field_casts;
  std::string description;  // Makes the lengths part of the fingerprint.
  bool changes_field = false;
  for (size_t index = 0; index < type.fields.size(); ++index) {
    TypeConstraints field_source = source.GetField(index);
    field_source.is_length_enforced = false;
    const ExpressionPtr cast =
        FitLengths(MakeColumnReference(0, type.fields[index].type), field_source, target.GetField(index));
    changes_field |= !IsColumn(*cast);
    description += (cast->function_name == "$FIT_LENGTHS" ? cast->arguments[1]->literal.Get<std::string>()
                    : IsColumn(*cast)                     ? std::string("*")
                                      : fmt::format("{}({})", target.fields[index].length.is_fixed ? "CHAR" : "VARCHAR",
                                                    target.fields[index].length.max_length)) +
                   ";";
    field_casts.push_back(cast);
  }
  if (!changes_field) return value;
  return BindFieldLengths({.name = "$FIT_LENGTHS",
                           .arguments = {value, MakeStringLiteral("<" + description + ">")},
                           .field_expressions = std::move(field_casts)});
}

bool IsSameRepresentation(const DataType& source_type, const TypeConstraints& source, const DataType& target_type,
                          const TypeConstraints& target) {
  if (source_type.kind != target_type.kind) return false;
  for (size_t index = 0; index < source_type.fields.size(); ++index) {
    if (!IsSameRepresentation(source_type.fields[index].type, source.GetField(index), target_type.fields[index].type,
                              target.GetField(index))) {
      return false;
    }
  }
  return source_type.IsNested() || source_type.kind == TypeKind::kTime ||
         (source_type == target_type && source.length.FitsInto(target.length));
}

}  // namespace

ExpressionPtr CastWithLengths(const ExpressionPtr& value, const DataType& type, const TypeConstraints& target,
                              const TimeZone& time_zone, bool is_try_cast) {
  return FitLengths(MakeCast(value, type, time_zone, is_try_cast),
                    value->type.kind == type.kind ? value->constraints : TypeConstraints{}, target);
}

bool CanOmitCast(const Expression& value, const DataType& type, const TypeConstraints& target) {
  return value.type.kind == TypeKind::kNull || IsSameRepresentation(value.type, value.constraints, type, target);
}

}  // namespace lockstep
