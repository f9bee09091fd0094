#pragma once

#include "formats/format.h"

namespace lockstep {

std::shared_ptr<const Format> CreateParquetFormat(const std::string& option_prefix, const Schema& schema,
                                                  OptionReader& options);

}  // namespace lockstep
