#include "pump/pump_context.h"

#include <utility>

#include "pump/silence_limits.h"

namespace fieldmesh {
namespace {

/// The other 38 bits of a stream id count ticks, which lasts until the year 2109.
constexpr unsigned kStreamRandomBitCount = 26;
constexpr auto kStreamTick = 16ms;
/// The frames that have waited during a pause are read within this time.
constexpr Duration kMaxDrainTime = 2s;

}  // namespace

PumpContext::PumpContext(const TransportContext& context, WallClock& host_wall_clock,
                         DemandMeter& demand_meter)
    : TransportContext(context),
      wall_clock(host_wall_clock),
      demand(demand_meter),
      timestamp_origin_(generate_u64()) {}

void PumpContext::start_stream() {
  const auto tick_count =
      static_cast<std::uint64_t>(wall_clock.get_wall_time().time_since_epoch() / kStreamTick);
  const std::uint64_t base =
      std::max(tick_count << kStreamRandomBitCount, to_underlying(get_valve_stream()) + 1);
  stream = StreamId{base + (generate_u64() >> (64 - kStreamRandomBitCount))};
}

PumpTime PumpContext::get_pump_time() const {
  return static_cast<PumpTime>(wall_clock.get_wall_time().time_since_epoch() / kPumpTimeTick);
}

void PumpContext::record_activity() {
  const Instant now = clock.get_time();
  const Instant previous = std::exchange(active_at_, now);
  if (now - previous <= kMaxListeningGap) return;
  if (previous >= drained_at_) paused_at_ = previous;
  drained_at_ = now + kMaxDrainTime;
}

HostClocks PumpContext::read_clocks() const {
  if (const auto clocks = wall_clock.read_clocks()) return *clocks;
  return {wall_clock.get_wall_time(), timestamp_origin_ | 1U,
          std::chrono::floor<WallTime::duration>(get_run_time())};
}

HostClocks PumpContext::get_contact_time() const {
  const Instant now = clock.get_time();
  const auto age =
      std::chrono::ceil<WallTime::duration>(now < drained_at_ ? now - paused_at_ : Duration{});
  const HostClocks clocks = read_clocks();
  return {clocks.wall_time - age, clocks.boot_id, clocks.uptime - age};
}

std::uint32_t PumpContext::get_timestamp() const {
  return static_cast<std::uint32_t>(timestamp_origin_ + clock.get_time().time_since_epoch() / 1ms);
}

std::uint64_t PumpContext::get_request_serial() const {
  return timestamp_origin_ + clock.get_time().time_since_epoch().count();
}

std::optional<Instant> PumpContext::find_request_time(std::uint64_t serial) const {
  const std::uint64_t tick_count = serial - timestamp_origin_;
  if (tick_count > get_request_serial() - timestamp_origin_) return std::nullopt;
  return Instant{Duration{tick_count}};
}

Duration PumpContext::estimate_busy_round_trip(const DeviceReport& report) const {
  constexpr int kFrameTimesPerCost = 24;
  return kFrameTimesPerCost * network.get_frame_time() * report.uplink.cost / LinkReport::kUnitCost;
}

Segment PumpContext::seal_unnumbered(const SessionKeys& keys, SegmentType type,
                                     ByteView payload) const {
  DownHeader header{.type = type, .timestamp = get_timestamp()};
  entropy.fill_random(header.salt);
  return seal_down_segment(crypto, keys, header, {}, payload);
}

}  // namespace fieldmesh
