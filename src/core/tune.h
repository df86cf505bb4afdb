#pragma once
#include <cstdio>
#include <cstdlib>
#define TUNE(name, value)                                                            \
  ([] {                                                                              \
    static const int v = std::getenv(name) ? std::atoi(std::getenv(name)) : (value); \
    return v;                                                                        \
  }())
#include <cstring>
inline bool traced(unsigned id) {
  static const char* t = std::getenv("TR");
  if (!t) return false;
  char b[16];
  std::snprintf(b, 16, ":%u:", id);
  return std::strstr(t, b);
}
#define TRACE(env, fmt, ...)                                                                 \
  do {                                                                                       \
    static const int from_ = std::getenv("TFROM") ? std::atoi(std::getenv("TFROM")) : -1;    \
    if (from_ >= 0) {                                                                        \
      const double t_ = double((env).get_time().time_since_epoch().count()) / 1e6 - from_;   \
      if (t_ > 0) std::printf("%.3f %u " fmt "\n", t_, unsigned((env).own_id), __VA_ARGS__); \
    }                                                                                        \
  } while (0)
struct Dbg {
  long tx_us[32], tx_n[32], held_us, held_n, req, fail, busy, cancel, acked, wait_us[2], wait_n[2],
      hops[2], hops_n[2], load, cost, rank, sess;
};
inline Dbg dbg[100100];
