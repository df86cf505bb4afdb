#include "core/transport/device_report.h"

namespace fieldmesh {
namespace {

ByteBuffer<6> encode_link_report(const LinkReport& link) {
  ByteBuffer<6> bytes;
  Writer(bytes).write_node_id(link.neighbor).write_u8(link.snr_db).write_u16(link.cost);
  return bytes;
}

LinkReport read_link_report(Reader& reader) {
  return {reader.read_node_id(), static_cast<std::int8_t>(reader.read_u8()), reader.read_u16()};
}

}  // namespace

ByteBuffer<kDeviceReportBytes> encode_device_report(const DeviceReport& report) {
  ByteBuffer<kDeviceReportBytes> bytes;
  Writer(bytes)
      .write_u32(report.boot_id)
      .write_u16(report.boot_count)
      .write_bytes(report.software_version)
      .write_bytes(encode_link_report(report.uplink))
      .write_u32(to_underlying(report.first_queued))
      .write_u16(report.queued_count)
      .write_u8(report.outbox_percent)
      .write_node_id(report.provisioned_pump_id)
      .write_node_id(report.key_suspect)
      .write_u32(report.firmware.serial)
      .write_u8(to_underlying(report.firmware.state))
      .write_u8(report.firmware.stored_percent);
  return bytes;
}

DeviceReport read_device_report(Reader& reader) {
  return {.boot_id = reader.read_u32(),
          .boot_count = reader.read_u16(),
          .software_version = reader.read_array<Bytes<3>>(),
          .uplink = read_link_report(reader),
          .first_queued = SequenceNumber{reader.read_u32()},
          .queued_count = reader.read_u16(),
          .outbox_percent = reader.read_u8(),
          .provisioned_pump_id = reader.read_node_id(),
          .key_suspect = reader.read_node_id(),
          .firmware = {reader.read_u32(), ImageState{reader.read_u8()}, reader.read_u8()}};
}

Payload encode_ping_reply(const PingReply& reply) {
  static_assert(4 + kDeviceReportBytes + 6 * LinkReports::capacity() <= kMaxPayloadBytes);
  Payload bytes;
  Writer writer(bytes);
  writer.write_u32(reply.echo).write_bytes(encode_device_report(reply.report));
  for (const LinkReport& link : reply.links) writer.write_bytes(encode_link_report(link));
  return bytes;
}

std::optional<PingReply> parse_ping_reply(ByteView bytes) {
  Reader reader(bytes);
  PingReply reply{reader.read_u32(), read_device_report(reader)};
  while (reader.get_remaining_size() > 0 && !reply.links.full()) {
    reply.links.push_back(read_link_report(reader));
  }
  if (!reader.is_complete()) return std::nullopt;
  return reply;
}

}  // namespace fieldmesh
