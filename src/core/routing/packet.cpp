#include "core/routing/packet.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr unsigned kKindShift = 14;
/// From this kind on, a further byte holds the value.
constexpr PacketKind kFirstExtendedKind = PacketKind::kPathNotice;
constexpr unsigned kOptionShift = 12;
/// The fields of option types 1 to 3. Type 0 has none.
constexpr std::array kOptions{&Packet::detour_source, &Packet::detour_target,
                              &Packet::search_budget};
constexpr unsigned kConfirmableFlag = 1U << 11U;
/// The same bit, in an upward and in a downward packet.
constexpr unsigned kOddSequenceFlag = 1U << 10U;
constexpr unsigned kWaypointFlag = 1U << 10U;
constexpr unsigned kBacklogFlag = kSerialCount;

constexpr unsigned kFirstPumpFlow = to_underlying(kDetourFlow) + 1;
/// A prime, so that 13 pump ids of almost any stride do not collide.
constexpr unsigned kFlowsPerDirection = 13;
static_assert(kFirstPumpFlow + 2 * kFlowsPerDirection <= to_underlying(kExpeditedFlow));

}  // namespace

Flow get_pump_flow(NodeId pump_id, bool is_downward) {
  const unsigned index = to_underlying(pump_id) % kFlowsPerDirection;
  return static_cast<Flow>(kFirstPumpFlow + 2 * index + (is_downward ? 1 : 0));
}

LinkPayload encode_packet(const Packet& packet) {
  unsigned option_type = kOptions.size();
  while (option_type > 0 && !(packet.*kOptions[option_type - 1])) --option_type;
  const unsigned direction_flag = packet.is_downward()
                                      ? (packet.is_tunneled() ? kWaypointFlag : 0)
                                      : (packet.is_sequence_odd ? kOddSequenceFlag : 0);
  const unsigned control =
      unsigned{to_underlying(std::min(packet.kind, kFirstExtendedKind))} << kKindShift |
      option_type << kOptionShift | (packet.is_confirmable ? kConfirmableFlag : 0) |
      direction_flag | packet.hop_count;
  LinkPayload payload;
  Writer writer(payload);
  writer.write_u16(static_cast<std::uint16_t>(control))
      .write_node_id(packet.origin)
      .write_node_id(packet.destination);
  if (packet.kind >= kFirstExtendedKind) writer.write_u8(to_underlying(packet.kind));
  if (packet.is_tunneled()) {
    writer.write_node_id(packet.waypoint);
  } else {
    writer.write_u16(packet.rank);
  }
  writer.write_u8(
      static_cast<std::uint8_t>(packet.serial | (packet.has_backlog ? kBacklogFlag : 0)));
  if (option_type > 0) writer.write_u16((packet.*kOptions[option_type - 1]).value_or(0));
  writer.write_bytes(packet.body);
  return payload;
}

std::optional<Packet> parse_packet(ByteView payload) {
  Reader reader(payload);
  const unsigned control = reader.read_u16();
  Packet packet{.kind = static_cast<PacketKind>(control >> kKindShift),
                .hop_count = static_cast<std::uint16_t>(control & kMaxHopCount),
                .origin = reader.read_node_id(),
                .destination = reader.read_node_id(),
                .is_confirmable = (control & kConfirmableFlag) != 0};
  if (packet.kind == kFirstExtendedKind) {
    packet.kind = PacketKind{reader.read_u8()};
    if (packet.kind != PacketKind::kPathNotice && packet.kind != PacketKind::kExpedited)
      return std::nullopt;
  }
  const unsigned option_type = control >> kOptionShift & 3U;
  if (packet.is_downward() && (control & kWaypointFlag) != 0) {
    packet.waypoint = reader.read_node_id();
    if (!packet.is_tunneled() || option_type > 0) return std::nullopt;
  } else {
    packet.rank = reader.read_u16();
    packet.is_sequence_odd = (control & kOddSequenceFlag) != 0;
  }
  const std::uint8_t serial_byte = reader.read_u8();
  packet.has_backlog = (serial_byte & kBacklogFlag) != 0;
  packet.serial = serial_byte % kSerialCount;
  if (option_type > 0) packet.*kOptions[option_type - 1] = reader.read_u16();
  const ByteView body = reader.read_remaining();
  const std::size_t max_size =
      packet.kind >= kFirstExtendedKind ? kMaxExtendedBodyBytes : kMaxSegmentBytes;
  if (!reader.is_valid() || packet.origin == kNoNode || body.size() > max_size) {
    return std::nullopt;
  }
  packet.body.assign(body);
  return packet;
}

LinkPayload encode_path_notice(const PathNotice& notice) {
  LinkPayload body;
  Writer(body)
      .write_node_id(notice.relay_id)
      .write_node_id(notice.destination)
      .write_u8(notice.serial);
  return body;
}

std::optional<PathNotice> parse_path_notice(ByteView body) {
  Reader reader(body);
  const PathNotice notice{reader.read_node_id(), reader.read_node_id(), reader.read_u8()};
  if (!reader.is_complete()) return std::nullopt;
  return notice;
}

LinkPayload encode_receipt_batch(const ReceiptBatch& batch) {
  LinkPayload payload;
  Writer writer(payload);
  writer.write_node_id(batch.origin).write_u16(batch.hop_count).write_u16(batch.rank);
  for (const auto& [destination, receipt] : batch.receipts) {
    writer.write_node_id(destination).write_bytes(receipt);
  }
  return payload;
}

std::optional<ReceiptBatch> parse_receipt_batch(ByteView payload) {
  Reader reader(payload);
  ReceiptBatch batch{
      .origin = reader.read_node_id(), .hop_count = reader.read_u16(), .rank = reader.read_u16()};
  while (reader.get_remaining_size() > 0 && !batch.receipts.full()) {
    batch.receipts.push_back({reader.read_node_id(), reader.read_array<Receipt>()});
  }
  if (!reader.is_complete()) return std::nullopt;
  return batch;
}

}  // namespace fieldmesh
