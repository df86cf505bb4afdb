#include "radio/observation.h"

#include "core/platform/phy.h"

namespace fieldmesh::radio {
namespace {

constexpr double kListenCurrentMa = 6.26;
constexpr double kTransmitCurrentMa = 16.4;
constexpr double kSleepCurrentMa = 0.003;
constexpr double kWakeUpChargeMc = 0.001;

}  // namespace

MediumCounters& MediumCounters::operator+=(const MediumCounters& other) {
  frame_count += other.frame_count;
  collision_count += other.collision_count;
  max_frame_bytes = std::max(max_frame_bytes, other.max_frame_bytes);
  std::ranges::transform(frame_count_by_type, other.frame_count_by_type,
                         frame_count_by_type.begin(), std::plus{});
  return *this;
}

std::map<std::string, std::uint64_t> MediumCounters::get_counts_by_type_name() const {
  std::map<std::string, std::uint64_t> counts;
  for (std::size_t type = 0; type < frame_count_by_type.size(); ++type) {
    if (frame_count_by_type[type] == 0) continue;
    counts[std::string(get_frame_type_name(static_cast<FrameType>(type)))] +=
        frame_count_by_type[type];
  }
  return counts;
}

double RadioUsage::get_charge_millicoulombs() const {
  const Duration wake_up_time = static_cast<std::int64_t>(wake_up_count) * kWakeUpTime;
  const std::chrono::duration<double> charge = (listen_time - wake_up_time) * kListenCurrentMa +
                                               transmit_time * kTransmitCurrentMa +
                                               sleep_time * kSleepCurrentMa;
  return charge.count() + static_cast<double>(wake_up_count) * kWakeUpChargeMc;
}

}  // namespace fieldmesh::radio
