#pragma once

#include "common/error.h"

namespace lockstep {

// A server has refused a credential, or its file is unreadable. That is an outage while a secret is being rotated, and
// a mistake in the options of a job that has never run.
class AuthenticationError : public TransientError {
 public:
  using TransientError::TransientError;
};

}  // namespace lockstep
