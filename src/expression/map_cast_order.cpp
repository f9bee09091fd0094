#include "expression/map_cast_order.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <map>

#include "expression/java_hash_table.h"
#include "expression/map_order.h"

namespace lockstep {
namespace {

uint32_t HashLong(int64_t value) { return static_cast<uint32_t>(value ^ value >> 32); }

// BigDecimal.hashCode.
uint32_t HashDecimal(Int128 unscaled_value, int scale) {
  const auto magnitude = static_cast<UInt128>(unscaled_value < 0 ? -unscaled_value : unscaled_value);
  uint32_t hash = 0;
  for (int shift = 96; shift >= 0; shift -= 32) hash = hash * 31 + static_cast<uint32_t>(magnitude >> shift);
  return (unscaled_value < 0 ? -hash : hash) * 31 + scale;
}

uint32_t ComputeHashCode(const DataType& type, const Value& key) {
  if (key.IsNull()) return 0;
  if (type.kind == TypeKind::kBoolean) return key.Get<bool>() ? 1231 : 1237;
  if (type.kind == TypeKind::kDecimal) return HashDecimal(key.Get<Int128>(), type.scale);
  if (type.IsTimestamp())
    return HashLong(key.Get<Timestamp>().millis) * 31 + static_cast<uint32_t>(key.Get<Timestamp>().nanos);
  if (type.IsFloatingPoint()) {
    const double number = std::isnan(key.Get<double>()) ? std::numeric_limits<double>::quiet_NaN() : key.Get<double>();
    return type.kind == TypeKind::kFloat ? std::bit_cast<uint32_t>(static_cast<float>(number))
                                         : HashLong(std::bit_cast<int64_t>(number));
  }
  const bool is_long = type.kind == TypeKind::kBigInt || type.kind == TypeKind::kIntervalMillis;
  return is_long ? HashLong(key.Get<int64_t>()) : static_cast<uint32_t>(key.Get<int64_t>());
}

}  // namespace

bool HasMapType(const DataType& type) {
  return type.kind == TypeKind::kMap || std::ranges::any_of(type.fields, HasMapType, &Field::type);
}

bool HasMapCast(const ExpressionPtr& expression) {
  if (!HasMapType(expression->type)) return false;
  return (expression->function_name.ends_with("CAST") &&
          ConvertsValues(expression->arguments[0]->type, expression->type)) ||
         std::ranges::any_of(expression->arguments, HasMapCast);
}

bool ConvertsValues(const DataType& source, const DataType& target) {
  if (source.kind != target.kind) return true;
  if (!source.IsNested()) return source.kind != TypeKind::kTime && source != target;
  return !std::ranges::equal(source.fields, target.fields, std::not_fn(ConvertsValues), &Field::type, &Field::type);
}

void ApplyMapCastOrder(const DataType& key_type, Row& entries) {
  if (key_type.kind == TypeKind::kString) return ApplyHashMapOrder(entries);
  struct KeyInfo {
    size_t value_index = 0;
    int64_t rank = 0;  // Stands for the key in the table, which compares keys with equal hash codes.
  };
  std::map<Value, KeyInfo, KeyLess> keys;
  std::vector<decltype(keys)::iterator> insertion_order;
  for (size_t index = 0; index < entries.size(); index += 2) {
    const auto [iterator, is_new] = keys.try_emplace(std::move(entries[index]));
    if (is_new) insertion_order.push_back(iterator);
    iterator->second.value_index = index + 1;
  }
  for (int64_t rank = 0; auto& [key, info] : keys) info.rank = rank++;
  JavaHashTable<int64_t> table(/*initial_capacity=*/16);
  for (const auto& entry : insertion_order) table.Insert(entry->second.rank, ComputeHashCode(key_type, entry->first));
  Row ordered;
  for (const int index : table.ListKeys()) {
    ordered.push_back(insertion_order[index]->first);
    ordered.push_back(std::move(entries[insertion_order[index]->second.value_index]));
  }
  entries = std::move(ordered);
}

bool ListsMapEntries(const Expression& call) {
  return call.function_name == "MAP_KEYS" || call.function_name == "MAP_VALUES";
}

bool DependsOnMapCastOrder(const Expression& call) { return ListsMapEntries(call) && HasMapCast(call.arguments[0]); }

}  // namespace lockstep
