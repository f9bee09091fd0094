#include "cluster/publishing/published_units.h"

#include <algorithm>

namespace lockstep {

proto::PublishedUnit EncodePublishedUnit(const PublishedUnit& unit) {
  proto::PublishedUnit entry;
  entry.set_destination_id(unit.destination_id);
  entry.set_table_index(unit.table_index);
  entry.set_shard_index(unit.shard_index);
  entry.set_checkpoint_id(unit.checkpoint_id);
  entry.set_part_count(unit.part_count);
  return entry;
}

std::vector<PublishedUnit> DecodePublishedUnits(const PublishedUnits& units, std::optional<uint64_t> destination_id) {
  std::vector<PublishedUnit> result;
  for (const proto::PublishedUnit& unit : units) {
    if (destination_id && unit.destination_id() != *destination_id) continue;
    result.push_back(
        {unit.destination_id(), unit.table_index(), unit.shard_index(), unit.checkpoint_id(), unit.part_count()});
  }
  return result;
}

void MergePublishedUnits(const PublishedUnits& reported_units, PublishedUnits& units) {
  for (const proto::PublishedUnit& reported : reported_units) {
    const auto known = std::ranges::find_if(units, [&](const proto::PublishedUnit& unit) {
      return unit.table_index() == reported.table_index() && unit.shard_index() == reported.shard_index();
    });
    if (known == units.end()) {
      *units.Add() = reported;
    } else if (known->checkpoint_id() < reported.checkpoint_id()) {
      *known = reported;
    }
  }
}

}  // namespace lockstep
