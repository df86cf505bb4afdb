#include "station/saved_instant.h"

#include "host/host_boot.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

/// Keeps the arithmetic on a damaged file's values from overflowing.
constexpr std::chrono::seconds kMaxSavedAge = std::chrono::years(100);

std::chrono::seconds decode_saved_seconds(const Json& json) {
  return std::clamp(std::chrono::seconds(json.get<std::int64_t>()), -kMaxSavedAge, kMaxSavedAge);
}

}  // namespace

Json encode_saved_instant(SteadyTime instant) {
  const auto age = std::chrono::steady_clock::now() - instant;
  return {{"host_boot", get_host_boot_id()},
          {"monotonic_s", instant.time_since_epoch() / 1s},
          {"time_s", (get_system_time().time_since_epoch() - age) / 1s}};
}

SteadyTime decode_saved_instant(const Json& json) {
  const SteadyTime now = std::chrono::steady_clock::now();
  if (json.at("host_boot") == get_host_boot_id())
    return std::min(now, SteadyTime(decode_saved_seconds(json.at("monotonic_s"))));
  const auto age = get_system_time().time_since_epoch() - decode_saved_seconds(json.at("time_s"));
  return std::min(SteadyTime{}, now - std::clamp<WallTime::duration>(age, 0s, kMaxSavedAge));
}

}  // namespace fieldmesh::station
