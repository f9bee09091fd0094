#pragma once

#include "common/error.h"

namespace lockstep {

// The store kept failing for this node, or an immediate retry cannot succeed.
class StoreUnavailableError : public TransientError {
 public:
  using TransientError::TransientError;
};

}  // namespace lockstep
