#include "core/routing/packet.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr unsigned kKindShift = 14;
constexpr unsigned kDetourTargetFlag = 1U << 13U;
constexpr unsigned kDetourSourceFlag = 1U << 12U;
constexpr unsigned kSequenceShift = 10;

}  // namespace

LinkPayload encode_packet(const Packet& packet) {
  LinkPayload payload;
  const unsigned control = unsigned{to_underlying(packet.kind)} << kKindShift |
                           unsigned{packet.sequence_bits} << kSequenceShift | packet.hop_count |
                           (packet.detour_target != kNoNode ? kDetourTargetFlag : 0) |
                           (packet.detour_source != kNoNode ? kDetourSourceFlag : 0);
  Writer(payload)
      .write_u16(static_cast<std::uint16_t>(control))
      .write_node_id(packet.origin)
      .write_node_id(packet.destination)
      .write_u16(packet.rank);
  if (packet.detour_target != kNoNode) Writer(payload).write_node_id(packet.detour_target);
  if (packet.detour_source != kNoNode) Writer(payload).write_node_id(packet.detour_source);
  Writer(payload).write_bytes(packet.body);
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
                .sequence_bits = static_cast<std::uint8_t>(control >> kSequenceShift & 3U)};
  if ((control & kDetourTargetFlag) != 0) {
    packet.detour_target = reader.read_node_id();
  } else if ((control & kDetourSourceFlag) != 0) {
    packet.detour_source = reader.read_node_id();
  }
  const ByteView body = reader.read_remaining();
  if (!reader.is_valid() || packet.kind > PacketKind::kPathUpdate || packet.origin == kNoNode ||
      body.size() > kMaxSegmentBytes) {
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
