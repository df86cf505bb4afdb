#include "pump/pump_context.h"

namespace fieldmesh {
namespace {

/// The other 38 bits of a stream id count ticks, which lasts until the year 2109.
constexpr unsigned kStreamRandomBitCount = 26;
constexpr auto kStreamTick = 16ms;

StreamId make_stream_id(WallTime time, StreamId random_id) {
  const auto tick_count = static_cast<std::uint64_t>(time.time_since_epoch() / kStreamTick);
  return StreamId{tick_count << kStreamRandomBitCount |
                  to_underlying(random_id) >> (64 - kStreamRandomBitCount)};
}

}  // namespace

PumpContext::PumpContext(const TransportContext& context, WallClock& host_wall_clock)
    : TransportContext(context),
      wall_clock(host_wall_clock),
      stream(make_stream_id(wall_clock.get_wall_time(), generate_stream_id())) {}

std::uint32_t PumpContext::get_timestamp() const {
  return static_cast<std::uint32_t>(to_underlying(stream) +
                                    clock.get_time().time_since_epoch() / 1ms);
}

Segment PumpContext::seal_control(const SessionKeys& keys, const StreamControl& control) const {
  DownHeader header{.type = SegmentType::kDownControl, .timestamp = get_timestamp()};
  entropy.fill_random(header.salt);
  return seal_down_segment(crypto, keys, header, {}, encode_stream_control(control));
}

}  // namespace fieldmesh
