#include "pump/pump_context.h"

namespace fieldmesh {
namespace {

/// The other 38 bits of a stream id count ticks, which lasts until the year 2109.
constexpr unsigned kStreamRandomBitCount = 26;
constexpr auto kStreamTick = 16ms;

}  // namespace

PumpContext::PumpContext(const TransportContext& context, WallClock& host_wall_clock,
                         DemandMeter& demand_meter)
    : TransportContext(context),
      wall_clock(host_wall_clock),
      demand(demand_meter),
      timestamp_origin_(static_cast<std::uint32_t>(generate_u64())) {}

void PumpContext::start_stream() {
  const auto tick_count =
      static_cast<std::uint64_t>(wall_clock.get_wall_time().time_since_epoch() / kStreamTick);
  const std::uint64_t base =
      std::max(tick_count << kStreamRandomBitCount, to_underlying(stream) + 1);
  stream = StreamId{base + (generate_u64() >> (64 - kStreamRandomBitCount))};
}

PumpTime PumpContext::get_pump_time() const {
  return static_cast<PumpTime>(wall_clock.get_wall_time().time_since_epoch() / kPumpTimeTick);
}

std::uint32_t PumpContext::get_timestamp() const {
  return timestamp_origin_ + static_cast<std::uint32_t>(clock.get_time().time_since_epoch() / 1ms);
}

Segment PumpContext::seal_control(const SessionKeys& keys, const StreamControl& control) const {
  DownHeader header{.type = SegmentType::kDownControl, .timestamp = get_timestamp()};
  entropy.fill_random(header.salt);
  return seal_down_segment(crypto, keys, header, {}, encode_stream_control(control));
}

}  // namespace fieldmesh
