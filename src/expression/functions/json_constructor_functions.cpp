#include <fmt/ranges.h>

#include <algorithm>

#include "expression/function_registry.h"
#include "expression/json_serialization.h"

namespace lockstep {
namespace {

size_t CountStringBytes(std::span<const Value> values) {
  size_t byte_count = 0;
  for (const Value& value : values) {
    if (const auto* text = std::get_if<std::string>(&value.data)) byte_count += text->size();
    if (const auto* children = std::get_if<Row>(&value.data)) byte_count += CountStringBytes(*children);
  }
  return byte_count;
}

// Serializes the values of one call's arguments.
class ArgumentSerializer {
 public:
  explicit ArgumentSerializer(const FunctionCall& call) {
    for (const ExpressionPtr& argument : call.arguments) {
      RequireJsonType(argument->type);
      types_.push_back(ProducesRawJson(*argument) ? std::nullopt : std::optional(argument->type));
    }
  }

  std::string SerializeArgument(std::span<const Value> values, size_t index) const {
    // Serializing takes several copies of the result, so growth that is certain is refused before it.
    if (types_[index] && types_[index]->kind == TypeKind::kString && !values[index].IsNull()) {
      const auto& text = values[index].Get<std::string>();
      const auto is_escaped = [](char character) { return character == '"' || character == '\\'; };
      if (text.size() > kMaxStringGrowth)
        CheckStringGrowth(text.size(), text.size() + std::ranges::count_if(text, is_escaped));
    }
    return types_[index] ? SerializeJsonValue(values[index], *types_[index]) : values[index].Get<std::string>();
  }

 private:
  std::vector<std::optional<DataType>> types_;  // std::nullopt for text that is JSON already.
};

bool IsOmitted(std::span<const Value> values, size_t index) {
  return values[index].IsNull() && values[0].Get<std::string>() == "ABSENT";
}

ExpressionPtr BindConstructor(const FunctionCall& call, ValueFunction function) {
  auto construct = [function = std::move(function)](std::span<const Value> values) {
    Value result = function(values);
    CheckStringGrowth(CountStringBytes(values), CountStringBytes({&result, 1}));
    return result;
  };
  return call.BindKernel(CreateValueKernel({TypeKind::kString}, kCanFail, std::move(construct)));
}

ExpressionPtr ResolveJsonObject(FunctionCall& call) {
  if (call.size() % 2 == 0) call.RefuseArgumentTypes();
  call.GetConstantString(0, "behavior for NULL");
  for (size_t index = 1; index < call.size(); index += 2) call.GetConstantString(index, "key");
  return BindConstructor(call, [serializer = ArgumentSerializer(call)](std::span<const Value> values) {
    SerializedMembers members;
    for (size_t index = 2; index < values.size(); index += 2) {
      if (IsOmitted(values, index)) continue;
      members[values[index - 1].Get<std::string>()] = serializer.SerializeArgument(values, index);
    }
    return Value{SerializeJsonObject(members)};
  });
}

ExpressionPtr ResolveJsonArray(FunctionCall& call) {
  if (call.size() == 0) call.RefuseArgumentTypes();
  call.GetConstantString(0, "behavior for NULL");
  return BindConstructor(call, [serializer = ArgumentSerializer(call)](std::span<const Value> values) {
    std::vector<std::string> elements;
    for (size_t index = 1; index < values.size(); ++index) {
      if (!IsOmitted(values, index)) elements.push_back(serializer.SerializeArgument(values, index));
    }
    return Value{fmt::format("[{}]", fmt::join(elements, ","))};
  });
}

ExpressionPtr ResolveJsonString(FunctionCall& call) {
  call.RequireCount(1, 1);
  return BindConstructor(call, [serializer = ArgumentSerializer(call)](std::span<const Value> values) {
    return values[0].IsNull() ? Value{} : Value{serializer.SerializeArgument(values, 0)};
  });
}

}  // namespace

void RegisterJsonConstructorFunctions(FunctionRegistry& registry) {
  registry["JSON_OBJECT"] = ResolveJsonObject;
  registry["JSON_ARRAY"] = ResolveJsonArray;
  registry["JSON_STRING"] = ResolveJsonString;
}

}  // namespace lockstep
