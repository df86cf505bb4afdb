// An LD_PRELOAD library that adds the seconds in the file $FIELDMESH_CLOCK_OFFSET_FILE to the wall
// clock. libfaketime also intercepts timerfd_settime(), and the daemon's timers stall under it.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <fstream>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  if (syscall(SYS_clock_gettime, clock_id, time) != 0) return -1;
  std::time_t offset_s = 0;
  if (clock_id == CLOCK_REALTIME)
    std::ifstream(secure_getenv("FIELDMESH_CLOCK_OFFSET_FILE")) >> offset_s;
  time->tv_sec += offset_s;
  return 0;
}
