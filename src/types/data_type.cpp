#include "types/data_type.h"

#include <fmt/format.h>

#include <array>

namespace lockstep {

std::string DataType::ToString() const {
  static constexpr std::array kNames = {"NULL",
                                        "BOOLEAN",
                                        "TINYINT",
                                        "SMALLINT",
                                        "INT",
                                        "BIGINT",
                                        "FLOAT",
                                        "DOUBLE",
                                        "DECIMAL",
                                        "STRING",
                                        "BYTES",
                                        "DATE",
                                        "TIME",
                                        "TIMESTAMP",
                                        "TIMESTAMP_LTZ",
                                        "INTERVAL YEAR TO MONTH",
                                        "INTERVAL DAY TO SECOND",
                                        "ROW",
                                        "ARRAY",
                                        "MAP"};
  const char* name = kNames.at(static_cast<size_t>(kind));
  if (kind == TypeKind::kDecimal) return fmt::format("{}({}, {})", name, precision, scale);
  if (kind == TypeKind::kTime || IsTimestamp()) return fmt::format("{}({})", name, precision);
  if (!IsNested()) return name;
  std::vector<std::string> field_texts;
  field_texts.reserve(fields.size());
  for (const Field& field : fields) {
    field_texts.push_back((kind == TypeKind::kRow ? field.name + " " : "") + field.type.ToString());
  }
  return fmt::format("{}<{}>", name, fmt::join(field_texts, ", "));
}

bool DataType::operator==(const DataType& other) const = default;

}  // namespace lockstep
