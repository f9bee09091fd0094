#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "common/buffer_manager.h"

// A run is a spilled part of a ValueSet: a page with the values, partitioned by their hash, and their order. In the set
// it is replaced by one value, its reference, which is merged and stored like any other.
namespace lockstep {

// A reference is this, which is not valid UTF-8, followed by a 128-bit hash of the run.
inline constexpr std::string_view kRunReferencePrefix = "\xf9\xff\x8d\x31run\xc0\x5e\xa7\xfe\x12\x96\x4b\xe3\xfa";

inline bool MayHaveRunReference(std::string_view serialized_set) {
  return serialized_set.find(kRunReferencePrefix) != std::string_view::npos;
}

// Returns the run with the values of `serialized_set`.
std::string EncodeRun(std::string_view serialized_set);

// `key_hash` is that of the group, so that a run belongs to one key group.
std::string ComputeRunReference(std::string_view run, uint64_t key_hash);

// These two compare the values of `runs` one range of partitions at a time, of about `max_bytes` if one partition fits.
uint64_t CountDistinctValues(std::span<const PagePtr> runs, size_t max_bytes);

// Calls `consume` for each run, with those of its values that no earlier run has, in their order.
void ScanDistinctValues(std::span<const PagePtr> runs, size_t max_bytes,
                        absl::FunctionRef<void(std::string_view serialized_set)> consume);

}  // namespace lockstep
