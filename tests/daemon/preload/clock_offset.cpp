// An LD_PRELOAD library that adds the seconds in the file $FIELDMESH_CLOCK_OFFSET_FILE to the wall
// clock, and an optional second number to the uptime. libfaketime also intercepts
// timerfd_settime(), and the daemon's timers stall under it.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <fstream>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  if (syscall(SYS_clock_gettime, clock_id, time) != 0) return -1;
  if (clock_id != CLOCK_REALTIME && clock_id != CLOCK_BOOTTIME) return 0;
  std::time_t offset_s = 0;
  std::time_t uptime_offset_s = 0;
  std::ifstream(secure_getenv("FIELDMESH_CLOCK_OFFSET_FILE")) >> offset_s >> uptime_offset_s;
  time->tv_sec += clock_id == CLOCK_REALTIME ? offset_s : uptime_offset_s;
  return 0;
}
