#pragma once

#include <unistd.h>

#include <cstddef>
#include <fstream>

namespace lockstep {

// The resident memory of this process, or 0 if /proc is not mounted.
inline size_t ReadResidentBytes() {
  size_t virtual_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGE_SIZE);
}

}  // namespace lockstep
