#pragma once

#include <filesystem>
#include <memory>

#include "store/file_system.h"
#include "store/object_store.h"

namespace lockstep {

// Returns a store that keeps each object in the file `root`/key. Any number of processes may share it. The file system
// must support hard links. Every object that a call has created or observed survives a power loss; a deleted object
// may reappear after one. Performs no I/O.
std::shared_ptr<ObjectStore> OpenDirectoryStore(const std::filesystem::path& root,
                                                std::shared_ptr<FileSystem> file_system = GetPosixFileSystem());

}  // namespace lockstep
