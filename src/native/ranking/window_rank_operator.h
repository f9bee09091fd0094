#pragma once

#include "native/operator.h"
#include "native/ranking/ranking.h"

namespace lockstep {

// Window Top-N and window deduplication. The input is distributed by GetDistributionKey.
OperatorFactory CompileWindowRankOperator(const Ranking& ranking, bool emits_sort_keys);

}  // namespace lockstep
