#include "radio/observation.h"

namespace fieldmesh::radio {
namespace {

constexpr double kListenCurrentMa = 5;
constexpr double kTransmitCurrentMa = 15;
constexpr double kSleepCurrentMa = 0.003;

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
  const std::chrono::duration<double> charge = listen_time * kListenCurrentMa +
                                               transmit_time * kTransmitCurrentMa +
                                               sleep_time * kSleepCurrentMa;
  return charge.count();
}

}  // namespace fieldmesh::radio
