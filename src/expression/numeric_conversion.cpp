#include "expression/numeric_conversion.h"

#include "common/error.h"
#include "types/number_text.h"

namespace lockstep {

DataType ToDecimalType(const DataType& type) {
  if (type.kind == TypeKind::kDecimal) return type;
  return {TypeKind::kDecimal,
          VisitIntegerType(type.kind, []<typename Integer>() { return std::numeric_limits<Integer>::digits10 + 1; })};
}

template <typename Float>
Float ComposeFloatingPoint(Int128 significand, int exponent) {
  // If both factors are exact, one operation rounds correctly.
  constexpr Int128 kMaxExactSignificand = Int128{1} << std::numeric_limits<Float>::digits;
  constexpr int kMaxExactExponent = std::is_same_v<Float, float> ? 10 : 18;
  if (significand < kMaxExactSignificand && significand > -kMaxExactSignificand &&
      std::abs(exponent) <= kMaxExactExponent) {
    const auto factor = static_cast<Float>(static_cast<int64_t>(significand));
    const auto power = static_cast<Float>(static_cast<int64_t>(GetPowerOfTen(std::abs(exponent))));
    return exponent < 0 ? factor / power : factor * power;
  }
  char text[64];
  const std::string_view view(text, fmt::format_to(text, "{}e{}", significand, exponent));
  if constexpr (std::is_same_v<Float, float>) {
    return *ParseFloat(view);
  } else {
    return *ParseDouble(view);
  }
}

template float ComposeFloatingPoint(Int128, int);
template double ComposeFloatingPoint(Int128, int);

ScaledDecimal ToScaledDecimal(double value) {
  if (!std::isfinite(value)) throw JobError("cannot convert {} to a decimal number", value);
  const ShortestDecimal decimal = ToShortestDecimal(value);
  return {value < 0 ? -Int128{decimal.significand} : Int128{decimal.significand}, -decimal.exponent};
}

}  // namespace lockstep
