#pragma once

#include "connectors/filesystem/decompressor_cache.h"
#include "connectors/filesystem/file_content.h"

namespace lockstep {

// Returns the decompressed content of `file`, which must allow reads at any position. `cache` must outlive it.
std::unique_ptr<FileContent> CreateCompressedContent(std::unique_ptr<FileContent> file, Codec codec,
                                                     DecompressorCache& cache);

}  // namespace lockstep
