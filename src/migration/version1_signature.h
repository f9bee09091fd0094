#pragma once

#include "physical/signature_scheme.h"

namespace lockstep {

// Returns the text that identified a subtree in fingerprint version 1, for a query that started at the checkpoint with
// `start_checkpoint_id`.
std::string FormatVersion1Signature(const LogicalNode& node, uint64_t start_checkpoint_id);

// That text is ambiguous, so a plan with this scheme must not run: it only tells under which ids a checkpoint has
// state.
extern const SignatureScheme kVersion1Scheme;

}  // namespace lockstep
