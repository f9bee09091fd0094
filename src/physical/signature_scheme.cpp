#include "physical/signature_scheme.h"

#include "physical/node_properties.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

std::string IdentifyNode(const LogicalNode& node, uint64_t start_checkpoint_id) {
  return FingerprintBuilder("started node")
      .Add(ComputeFingerprint(node), ContainsStatefulNode(node) ? start_checkpoint_id : 0)
      .Finish();
}

std::string IdentifySubtree(const LogicalNode& root, uint64_t start_checkpoint_id) {
  FingerprintBuilder builder("subtree");
  builder.Add(IsStateful(root) ? IdentifyNode(root, start_checkpoint_id) : "");
  for (const LogicalNodePtr& input : root.inputs) builder.Add(IdentifySubtree(*input, start_checkpoint_id));
  return builder.Finish();
}

}  // namespace

const SignatureScheme kFingerprintScheme = {IdentifyNode, IdentifySubtree, ComputeFieldFingerprint, ComputeFingerprint};

}  // namespace lockstep
