#pragma once

#include <memory>

#include "reference/row_operator.h"

// The operators among which CreateRowOperator chooses.
namespace lockstep {

std::unique_ptr<RowOperator> CreateCalcRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateUnionRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateUnnestRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateWindowAssignRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateSessionAssignRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateSingleWindowAggregateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateHopAggregateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateCumulateAggregateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateSessionAggregateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateWindowTopNRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateWindowDeduplicateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateDeduplicateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateWindowJoinRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateIntervalJoinRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateRegularJoinRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateOverAggregateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateTemporalJoinRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateGroupAggregateRowOperator(const LogicalNodePtr& node);
std::unique_ptr<RowOperator> CreateTopNRowOperator(const LogicalNodePtr& node);

}  // namespace lockstep
