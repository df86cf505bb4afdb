// The payloads of control segments. Each has any of several independent parts, so that they share
// a frame. docs/transport.md#wire-format has the bytes.
#pragma once

#include <optional>

#include "core/transport/device_report.h"
#include "core/transport/inventory.h"
#include "core/transport/settings.h"
#include "core/transport/stream_control.h"
#include "core/transport/valve_version.h"

namespace fieldmesh {

/// From a controller, in SegmentType::kUpControl or kKeepalive.
struct UpControl {
  std::optional<StreamStatus> status;
  /// With `status`, if the valve is closed. It saves the pump a query in each session.
  std::optional<ValveVersion> closed_valve_version;
  std::optional<DeviceReport> report;
  /// Asks for DownControl::confirms_report.
  bool needs_confirmation = false;
  /// With `page`, or with `report` while the requested range is of the running boot.
  std::optional<ClockSample> clock;
  /// Requires `report` and `clock`.
  std::optional<InventoryPage> page;
  /// With each `report` to the controller's own pump. Zero takes no bytes.
  SettingsDigest settings_digest{};
};

/// From a pump, in SegmentType::kDownControl.
struct DownControl {
  std::optional<StreamRequest> stream_request;
  std::optional<RangeRequest> range_request;
  /// With `range_request`: the highest UpHeader::counter that the pump has seen.
  std::uint16_t echo = 0;
  /// With `range_request`: a better ClockSample::origin for its series.
  std::optional<PumpTime> origin;
  /// The pump has the last report before `echo`.
  bool confirms_report = false;
  /// Asks for a PingReply.
  bool is_ping = false;
};

Payload encode_up_control(const UpControl& control);
[[nodiscard]] std::optional<UpControl> parse_up_control(ByteView bytes);
Payload encode_down_control(const DownControl& control);
[[nodiscard]] std::optional<DownControl> parse_down_control(ByteView bytes);

}  // namespace fieldmesh
