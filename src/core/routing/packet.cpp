#include "core/routing/packet.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr unsigned kKindShift = 14;
constexpr unsigned kOptionShift = 12;
/// The fields of option types 1 to 3. Type 0 has none.
constexpr std::array kDownwardOptions{&Packet::detour_source, &Packet::detour_target,
                                      &Packet::search};
constexpr std::array kUpwardOptions{&Packet::detour_source, &Packet::detour_target,
                                    &Packet::path_salt};
constexpr unsigned kConfirmableFlag = 1U << 11U;
constexpr unsigned kOddSequenceFlag = 1U << 10U;
constexpr unsigned kBacklogFlag = kSerialCount;
/// Replaces the lowest bit of the rank, which is read as 1.
constexpr unsigned kUnansweredFlag = 1;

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
  const auto& options = packet.is_downward() ? kDownwardOptions : kUpwardOptions;
  // A detour displaces the salt.
  unsigned option_type =
      !packet.is_downward() && (packet.detour_source || packet.detour_target) ? 2 : 3;
  while (option_type > 0 && !(packet.*options[option_type - 1])) --option_type;
  const unsigned control = unsigned{to_underlying(packet.kind)} << kKindShift |
                           option_type << kOptionShift |
                           (packet.is_confirmable ? kConfirmableFlag : 0) |
                           (packet.is_sequence_odd ? kOddSequenceFlag : 0) | packet.hop_count;
  LinkPayload payload;
  Writer writer(payload);
  writer.write_u16(static_cast<std::uint16_t>(control))
      .write_node_id(packet.origin)
      .write_node_id(packet.destination)
      .write_u16(static_cast<std::uint16_t>((packet.rank & ~kUnansweredFlag) |
                                            (packet.is_unanswered ? kUnansweredFlag : 0)))
      .write_u8(static_cast<std::uint8_t>(packet.serial | (packet.has_backlog ? kBacklogFlag : 0)));
  if (option_type > 0) writer.write_u16((packet.*options[option_type - 1]).value_or(0));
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
                .rank = reader.read_u16(),
                .is_sequence_odd = (control & kOddSequenceFlag) != 0,
                .is_confirmable = (control & kConfirmableFlag) != 0};
  packet.is_unanswered = (packet.rank & kUnansweredFlag) != 0;
  packet.rank |= kUnansweredFlag;
  const unsigned option_type = control >> kOptionShift & 3U;
  const std::uint8_t serial_byte = reader.read_u8();
  packet.has_backlog = (serial_byte & kBacklogFlag) != 0;
  packet.serial = serial_byte % kSerialCount;
  const auto& options = packet.is_downward() ? kDownwardOptions : kUpwardOptions;
  if (option_type > 0) packet.*options[option_type - 1] = reader.read_u16();
  const ByteView body = reader.read_remaining();
  if (!reader.is_valid() || packet.origin == kNoNode || body.size() > kMaxSegmentBytes) {
    return std::nullopt;
  }
  packet.body.assign(body);
  return packet;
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
