#include "common/simd.h"

#include <algorithm>

namespace lockstep {
namespace {

InstructionSet DetectInstructionSet() {
#if defined(__x86_64__)
  __builtin_cpu_init();
  if (!__builtin_cpu_supports("pclmul")) return InstructionSet::kBaseline;
  if (__builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("avx512vbmi2") &&
      __builtin_cpu_supports("avx512vpopcntdq"))
    return InstructionSet::kAvx512;
  if (__builtin_cpu_supports("x86-64-v3")) return InstructionSet::kAvx2;
#endif
  return InstructionSet::kBaseline;
}

}  // namespace

InstructionSet selected_instruction_set = DetectInstructionSet();

void LimitInstructionSet(InstructionSet limit) { selected_instruction_set = std::min(limit, DetectInstructionSet()); }

}  // namespace lockstep
