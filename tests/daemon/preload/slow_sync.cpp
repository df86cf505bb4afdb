// An LD_PRELOAD library that adds 5 ms to each sync, as an SD card does.
#include <sys/syscall.h>
#include <unistd.h>

namespace {

constexpr useconds_t kSyncDelayMicroseconds = 5000;

int delay_sync(long system_call, int descriptor) {
  usleep(kSyncDelayMicroseconds);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return delay_sync(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return delay_sync(SYS_fdatasync, descriptor); }
