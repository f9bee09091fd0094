#pragma once

#include "common/buffer_manager.h"
#include "types/batch.h"

namespace lockstep {

// Writes the columns of `rows` to the spill file.
PagePtr SpillBatch(const Batch& rows);

Batch LoadSpilledBatch(const PagePtr& page, const Schema& columns);

}  // namespace lockstep
