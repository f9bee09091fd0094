#pragma once

#include "formats/record_tile.h"
#include "formats/text/scalar_reader.h"

namespace lockstep {

// Reads the usual spellings of a scalar at each cursor of `tile`. It sets each of `value_ends` to the value's end,
// which may be past the cursor's, or to nullptr. The row of such a value may hold anything.
void ReadUsualJsonValues(ScalarReader& reader, const RecordTile& tile, RecordTile::Positions& value_ends);

}  // namespace lockstep
