#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

// As in Flink's catalogs, the columns of PARTITIONED BY are kept among a table's options.
namespace lockstep {

inline constexpr std::string_view kPartitionKeyPrefix = "partition.keys.";

inline std::string GetPartitionKeyOption(size_t index) { return fmt::format("{}{}.name", kPartitionKeyPrefix, index); }

}  // namespace lockstep
