#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <type_traits>

// Byte comparisons in the compiler's portable vector types. RunVectorized compiles the code that uses them once per
// instruction set.
namespace lockstep {

#define LOCKSTEP_INLINE __attribute__((always_inline))

// `Width` consecutive bytes, for a `Width` of 16, 32 or 64. In each result, bit i refers to byte i.
template <int Width>
class ByteBlock {
 public:
  LOCKSTEP_INLINE explicit ByteBlock(const char* address) {
    // Hides the address, or the compiler replaces later scalar loads with slower extractions from this vector.
    asm("" : "+r"(address));
    std::memcpy(&bytes_, address, Width);
  }

  LOCKSTEP_INLINE uint64_t FindEqual(char value) const { return ToMask(bytes_ == static_cast<int8_t>(value)); }
  LOCKSTEP_INLINE uint64_t FindNonAscii() const { return ToMask(bytes_ < 0); }
  LOCKSTEP_INLINE uint64_t FindDifferences(const ByteBlock& other) const { return ToMask(bytes_ != other.bytes_); }
  LOCKSTEP_INLINE uint64_t FindInRange(char first, char last) const {
    return ToMask((bytes_ >= static_cast<int8_t>(first)) & (bytes_ <= static_cast<int8_t>(last)));
  }
  LOCKSTEP_INLINE uint64_t FindDigits() const { return FindInRange('0', '9'); }

  LOCKSTEP_INLINE friend ByteBlock operator|(ByteBlock left, const ByteBlock& right) {
    left.bytes_ |= right.bytes_;
    return left;
  }
  LOCKSTEP_INLINE friend ByteBlock operator^(ByteBlock left, const ByteBlock& right) {
    left.bytes_ ^= right.bytes_;
    return left;
  }

  // Sets bit 5 of each byte, which maps upper-case letters to lower case and square brackets to braces.
  LOCKSTEP_INLINE ByteBlock FoldCase() const {
    ByteBlock folded = *this;
    folded.bytes_ |= 0x20;
    return folded;
  }

  template <typename... Chars>
  LOCKSTEP_INLINE uint64_t FindAnyOf(Chars... values) const {
    return ToMask(((bytes_ == static_cast<int8_t>(values)) | ...));
  }

  // Also finds the bytes below `limit` and those outside ASCII.
  template <typename... Chars>
  LOCKSTEP_INLINE uint64_t FindBelowOrAnyOf(char limit, Chars... values) const {
    return ToMask(((bytes_ < static_cast<int8_t>(limit)) | ... | (bytes_ == static_cast<int8_t>(values))));
  }

 private:
  using Bytes __attribute__((ext_vector_type(Width))) = int8_t;
  using Flags __attribute__((ext_vector_type(Width))) = bool;
  using Mask = std::conditional_t<Width == 16, uint16_t, std::conditional_t<Width == 32, uint32_t, uint64_t>>;

  template <typename Comparison>
  LOCKSTEP_INLINE static uint64_t ToMask(const Comparison& comparison) {
    return __builtin_bit_cast(Mask, __builtin_convertvector(comparison, Flags));
  }

  Bytes bytes_;
};

// Returns a mask of the lowest `count` bits, or of all 64.
LOCKSTEP_INLINE inline uint64_t MakeLowMask(size_t count) {
  return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
}

// Writes `offset` plus the index of each set bit, and returns their number. The number is unpredictable, so it writes
// whole groups, and at least one. The extra elements hold anything.
template <int GroupSize, typename Index>
LOCKSTEP_INLINE inline size_t WriteBitIndexes(uint64_t bits, size_t offset, Index* indexes) {
  const size_t count = std::popcount(bits);
  do {
    for (int index = 0; index < GroupSize; ++index, bits &= bits - 1)
      *indexes++ = static_cast<Index>(offset + std::countr_zero(bits));
  } while (bits != 0);
  return count;
}

enum class InstructionSet { kBaseline, kAvx2, kAvx512 };

extern InstructionSet selected_instruction_set;

// The best that this CPU has, unless it was limited.
inline InstructionSet GetInstructionSet() { return selected_instruction_set; }

// For tests and benchmarks. Not thread-safe.
void LimitInstructionSet(InstructionSet limit);

template <InstructionSet Set, typename Function>
LOCKSTEP_INLINE inline auto CallWithInstructionSet(const Function& function) {
  if constexpr (std::is_invocable_v<Function>) {
    return function();
  } else {
    return function.template operator()<Set>();
  }
}

#if defined(__x86_64__)
// For a function with intrinsics. It must be `inline` instead of LOCKSTEP_INLINE. The tuning of x86-64-v2 would split
// every unaligned 32-byte load.
#define LOCKSTEP_AVX2 __attribute__((target("avx2,bmi,bmi2,lzcnt,pclmul,tune=znver3")))
#define LOCKSTEP_AVX512                                                                                             \
  __attribute__((target("avx512f,avx512bw,avx512vl,avx512dq,avx512vbmi,avx512vbmi2,avx512vpopcntdq,bmi,bmi2,lzcnt," \
                        "pclmul,tune=znver3"),                                                                      \
                 min_vector_width(512)))

template <typename Function>
LOCKSTEP_AVX2 auto RunWithAvx2(const Function& function) {
  return CallWithInstructionSet<InstructionSet::kAvx2>(function);
}

template <typename Function>
LOCKSTEP_AVX512 auto RunWithAvx512(const Function& function) {
  return CallWithInstructionSet<InstructionSet::kAvx512>(function);
}
#endif

// Calls `function`, a LOCKSTEP_INLINE lambda, compiled for GetInstructionSet(). So is all that it inlines. The lambda
// may take the InstructionSet as a template parameter.
template <typename Function>
auto RunVectorized(const Function& function) {
#if defined(__x86_64__)
  const InstructionSet instruction_set = GetInstructionSet();
  if (instruction_set == InstructionSet::kAvx512) return RunWithAvx512(function);
  if (instruction_set == InstructionSet::kAvx2) return RunWithAvx2(function);
#endif
  return CallWithInstructionSet<InstructionSet::kBaseline>(function);
}

}  // namespace lockstep
