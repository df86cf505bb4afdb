#include "core/valve/valve_segment.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kHasDeliveredReports = 0x01;
constexpr std::uint8_t kHasOpening = 0x02;
constexpr std::uint8_t kIsSecondary = 0x04;

std::chrono::milliseconds round_up(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration);
}

}  // namespace

Payload encode_valve_request(const ValveRequest& request) {
  Payload bytes;
  Writer writer(bytes);
  writer.write_u8(to_underlying(request.type)).write_u64(request.serial);
  if (request.type == ValveRequest::Type::kQuery) return bytes;
  writer.write_bytes(encode_message_id(request.command_id))
      .write_bytes(encode_valve_version(request.expected_version))
      .write_bytes(encode_request_tag(request.request_tag));
  if (request.type != ValveRequest::Type::kOpen) return bytes;
  writer.write_u32(static_cast<std::uint32_t>(request.duration.count()))
      .write_bytes(encode_instant(request.deadline));
  return bytes;
}

std::optional<ValveRequest> parse_valve_request(ByteView bytes) {
  Reader reader(bytes);
  ValveRequest request{ValveRequest::Type{reader.read_u8()}, reader.read_u64()};
  if (request.type != ValveRequest::Type::kQuery) {
    request.command_id = read_message_id(reader);
    request.expected_version = read_valve_version(reader);
    request.request_tag = RequestTag{reader.read_u64()};
  }
  if (request.type == ValveRequest::Type::kOpen) {
    request.duration = std::chrono::seconds{reader.read_u32()};
    request.deadline = read_instant(reader);
    if (request.duration < 1s || request.duration > kMaxValveDuration) return std::nullopt;
  }
  if (request.type > ValveRequest::Type::kWithdrawal || !reader.is_complete()) return std::nullopt;
  return request;
}

Payload encode_status_payload(const ValveStatus& status) {
  Payload bytes;
  Writer writer(bytes);
  writer.write_u64(status.echo)
      .write_bytes(encode_valve_version(status.version))
      .write_bytes(encode_instant(status.time))
      .write_bytes(encode_instant(Instant{round_up(status.barrier.time_since_epoch())}))
      .write_u16(status.movement_count)
      .write_bytes(encode_instant(Instant{round_up(status.moved_at.time_since_epoch())}))
      .write_u32(to_underlying(status.pump_position))
      .write_u8(static_cast<std::uint8_t>(
          (status.has_delivered_reports ? kHasDeliveredReports : 0) |
          (status.opening ? kHasOpening : 0) | (status.is_secondary ? kIsSecondary : 0)));
  for (const NodeId id : status.standby_ids) writer.write_node_id(id);
  if (const auto& opening = status.opening) {
    writer.write_bytes(encode_message_id(opening->command_id))
        .write_u32(static_cast<std::uint32_t>(round_up(opening->remaining).count()))
        .write_u8(to_underlying(opening->end));
  }
  for (const auto& [command_id, outcome, previous_counter] : status.results) {
    writer.write_bytes(encode_message_id(command_id))
        .write_u8(to_underlying(outcome))
        .write_u32(previous_counter);
  }
  return bytes;
}

std::optional<ValveStatus> parse_status_payload(ByteView bytes) {
  Reader reader(bytes);
  ValveStatus status{reader.read_u64(),
                     read_valve_version(reader),
                     read_instant(reader),
                     read_instant(reader),
                     reader.read_u16(),
                     read_instant(reader),
                     SequenceNumber{reader.read_u32()}};
  const std::uint8_t flags = reader.read_u8();
  if (flags > (kHasDeliveredReports | kHasOpening | kIsSecondary)) return std::nullopt;
  for (NodeId& id : status.standby_ids) id = reader.read_node_id();
  status.has_delivered_reports = (flags & kHasDeliveredReports) != 0;
  status.is_secondary = (flags & kIsSecondary) != 0;
  if (flags & kHasOpening) {
    status.opening = {read_message_id(reader), std::chrono::milliseconds{reader.read_u32()},
                      ValveOutcome{reader.read_u8()}};
    if (status.opening->end != ValveOutcome::kNone && !is_end_of_opening(status.opening->end))
      return std::nullopt;
  }
  while (reader.is_valid() && reader.get_remaining_size() > 0 && !status.results.full()) {
    status.results.push_back(
        {read_message_id(reader), ValveOutcome{reader.read_u8()}, reader.read_u32()});
  }
  if (!reader.is_complete()) return std::nullopt;
  return status;
}

}  // namespace fieldmesh
