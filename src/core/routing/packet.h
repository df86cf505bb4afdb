// The payloads of kPacket and kReceipts.
#pragma once

#include "core/link/link_keys.h"
#include "core/network.h"

namespace fieldmesh {

enum class PacketKind : std::uint8_t {
  kUpward = 0,      // A segment for a pump, forwarded by the route table.
  kDownward = 1,    // A segment for a controller, forwarded along reverse paths.
  kPathUpdate = 2,  // Upward; see PathUpdater.
};

struct Packet {
  PacketKind kind{};
  std::uint16_t hop_count = 0;
  NodeId origin{};
  NodeId destination{};
  /// The last sender's rank towards the pump, from which the receiver detects a loop.
  Cost rank = 0;
  /// The low 2 bits of the sequence number that `rank` belongs to.
  std::uint8_t sequence_bits = 0;
  /// If set, the receiver only passes the packet on to this neighbour, around a failing link.
  NodeId detour_target{};
  /// If set, the packet has come over a detour from this node. A frame has at most one of the two.
  NodeId detour_source{};
  ByteBuffer<kMaxSegmentBytes> body;

  bool is_downward() const { return kind == PacketKind::kDownward; }
};

struct AddressedReceipt {
  NodeId destination{};
  Receipt receipt{};
};

inline constexpr std::size_t kMaxReceiptsPerFrame = 14;

struct ReceiptBatch {
  NodeId origin{};
  std::uint16_t hop_count = 0;
  Cost rank = 0;
  StaticVector<AddressedReceipt, kMaxReceiptsPerFrame> receipts;
};

LinkPayload encode_packet(const Packet& packet);
LinkPayload encode_receipt_batch(const ReceiptBatch& batch);
[[nodiscard]] std::optional<Packet> parse_packet(ByteView payload);
[[nodiscard]] std::optional<ReceiptBatch> parse_receipt_batch(ByteView payload);

}  // namespace fieldmesh
