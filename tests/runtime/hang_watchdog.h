#pragma once

#include <unistd.h>

namespace lockstep {

// Ends the process with SIGALRM if the scope lasts for 10 minutes, so that a deadlock or a livelock fails its test.
class HangWatchdog {
 public:
  HangWatchdog() { alarm(600); }
  HangWatchdog(const HangWatchdog&) = delete;
  HangWatchdog& operator=(const HangWatchdog&) = delete;
  ~HangWatchdog() { alarm(0); }
};

}  // namespace lockstep
