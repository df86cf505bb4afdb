#pragma once

#include "core/transport/control_message.h"
#include "core/transport/session_handshake.h"
#include "core/transport/transport_context.h"
#include "pump/demand_meter.h"
#include "pump/handshake_meter.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

struct PumpContext : TransportContext {
  PumpContext(const TransportContext& context, WallClock& host_wall_clock,
              DemandMeter& demand_meter);

  /// Replaces `stream` with a greater id.
  void start_stream();
  /// The stream of new valve command ids. No message is in it.
  StreamId get_valve_stream() const { return StreamId{to_underlying(stream) + 1}; }
  /// Returns the generation of the controller records that this boot creates or finds restored.
  DiskGeneration get_boot_generation() const { return static_cast<DiskGeneration>(boot_stream); }
  PumpTime get_pump_time() const;
  /// Returns the wall time at which the monotonic clock read 0.
  Duration read_wall_offset() const {
    return wall_clock.get_wall_time().time_since_epoch() - clock.get_time().time_since_epoch();
  }
  /// Call it before each segment and each run of the timers, so that a gap shows a pause.
  void record_activity();
  /// Without WallClock::read_clocks(), this start of the pump counts as a boot of the host.
  HostClocks read_clocks() const;
  Duration get_run_time() const { return clock.get_time() - started_at_; }
  /// Returns when the present segment may have reached the radio. Just after a pause of the
  /// process, that is the beginning of the pause.
  HostClocks get_contact_time() const;
  /// Returns DownHeader::timestamp for the present.
  std::uint32_t get_timestamp() const;
  /// Returns ValveRequest::serial for the present.
  std::uint64_t get_request_serial() const;
  /// Returns the time of `serial`, or nullopt if it is not from this boot.
  std::optional<Instant> find_request_time(std::uint64_t serial) const;
  /// Returns the round trip to the sender of `report` over a busy route, or 0 if that is unknown.
  Duration estimate_busy_round_trip(const DeviceReport& report) const;
  /// Seals a segment whose `type` has no message id.
  Segment seal_unnumbered(const SessionKeys& keys, SegmentType type, ByteView payload) const;
  Segment seal_control(const SessionKeys& keys, const DownControl& control) const {
    return seal_unnumbered(keys, SegmentType::kDownControl, encode_down_control(control));
  }

  WallClock& wall_clock;
  DemandMeter& demand;
  mutable HandshakeMeter handshakes{clock};
  /// The stream that new commands are appended to. It exceeds every id on the pump's disk, so that
  /// a controller that has lost its disk can still tell which of two streams is the later one. The
  /// wall time in its top bits extends that order across the pump's disks.
  StreamId stream{};
  /// The first stream of this boot. Earlier ones may come from a restored backup.
  StreamId boot_stream{};
  /// PumpStore::find_steady_clock_begin() at this boot.
  WallTime steady_clock_begin = WallTime::max();
  /// This boot has been given an open of a program's run.
  bool has_run_open = false;

 private:
  std::uint64_t timestamp_origin_;
  Instant started_at_ = clock.get_time();
  Instant active_at_ = started_at_;
  /// The last pause.
  Instant paused_at_{};
  Instant drained_at_{};
};

}  // namespace fieldmesh
