// What a controller tells its pump about itself, so that the pump can explain its silence later.
#pragma once

#include <optional>

#include "core/firmware_report.h"
#include "core/link_report.h"
#include "core/message.h"
#include "core/wire/codec.h"

namespace fieldmesh {

struct DeviceReport {
  /// Random for each boot, and never 0.
  std::uint32_t boot_id = 0;
  /// The boots of the controller's disk.
  std::uint16_t boot_count = 0;
  /// Major, minor and patch.
  Bytes<3> software_version{};
  LinkReport uplink;
  SequenceNumber first_queued{};
  std::uint16_t queued_count = 0;
  /// The share of the outbox that the queued messages take.
  std::uint8_t outbox_percent = 0;
  /// From the identity. With it, a pump can tell when a move of the controller ends.
  NodeId provisioned_pump_id{};
  /// See Network::get_key_suspect().
  NodeId key_suspect{};
  FirmwareReport firmware;
};

inline constexpr std::size_t kDeviceReportBytes = 34;
ByteBuffer<kDeviceReportBytes> encode_device_report(const DeviceReport& report);
DeviceReport read_device_report(Reader& reader);

/// The payload of SegmentType::kPingReply.
struct PingReply {
  /// DownHeader::timestamp of the ping.
  std::uint32_t echo = 0;
  DeviceReport report;
  LinkReports links;
};

Payload encode_ping_reply(const PingReply& reply);
[[nodiscard]] std::optional<PingReply> parse_ping_reply(ByteView bytes);

}  // namespace fieldmesh
