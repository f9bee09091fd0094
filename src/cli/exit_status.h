#pragma once

#include <exception>

#include "common/error.h"

namespace lockstep {

inline constexpr int kDifferentStatus = 1;
inline constexpr int kRefusedStatus = 2;
inline constexpr int kFailedStatus = 3;

inline int GetExitStatus(const std::exception& error) {
  return dynamic_cast<const PlanError*>(&error) != nullptr ? kRefusedStatus : kFailedStatus;
}

}  // namespace lockstep
