// The payloads of kPacket and kReceipts.
#pragma once

#include "core/link/link_keys.h"
#include "core/network.h"

namespace fieldmesh {

enum class PacketKind : std::uint8_t {
  kUpward = 0,       // A segment for a pump, forwarded by the route table.
  kDownward = 1,     // A segment for a controller, forwarded along reverse paths.
  kDiscardable = 2,  // As kUpward, but a congested relay may drop it.
  kExpedited = 3,    // As kUpward, but it does not queue behind those packets.
};

inline constexpr Flow kReceiptFlow{1};
/// Packets on their way to, or held by, the middle node of a detour.
inline constexpr Flow kDetourFlow{2};
inline constexpr Flow kExpeditedFlow{kFlowCount - 1};
/// Each direction of each pump is a flow of its own, unless two pump ids collide.
Flow get_pump_flow(NodeId pump_id, bool is_downward);

inline constexpr std::uint8_t kSerialCount = 128;
/// Packet::search is a nonzero search id times this, plus the hops that the copy may still spread.
inline constexpr std::uint16_t kSearchRadiusCount = 16;

struct Packet {
  PacketKind kind{};
  std::uint16_t hop_count = 0;
  NodeId origin{};
  NodeId destination{};
  /// The last sender's rank towards the pump, from which the receiver detects a loop.
  Cost rank = 0;
  /// The lowest bit of the sequence number that `rank` belongs to.
  bool is_sequence_odd : 1 = false;
  /// The last sender keeps the packet until it is confirmed; see Confirmer.
  bool is_confirmable : 1 = false;
  /// The last sender has many more packets, so the receiver stays awake.
  bool has_backlog : 1 = false;
  /// The origin's earlier packets got no answer. Upward, each relay then checks its next hop; see
  /// RouteChecker. Downward, relays send copies around their next hops; see PathSearch.
  bool is_unanswered : 1 = false;
  /// Not transmitted: a pump sends the packet ahead of its others.
  bool is_urgent : 1 = false;
  /// Counts the origin's packets, modulo kSerialCount; see ReversePaths.
  std::uint8_t serial = 0;
  /// If set, the receiver only passes the packet on to this neighbour, around a failing link.
  std::optional<ShortId> detour_target;
  /// If set, the packet has come over a detour from this node.
  std::optional<ShortId> detour_source;
  /// Downward only. If set, the packet is a copy; see PathSearch.
  std::optional<std::uint16_t> search;
  /// Upward only. If set, it selects a path among those that are not much longer than the best. An
  /// odd one avoids each usual next hop. A
  /// frame has at most one of these four fields.
  std::optional<std::uint16_t> path_salt;
  ByteBuffer<kMaxSegmentBytes> body;

  bool is_discardable() const { return kind == PacketKind::kDiscardable; }
  /// A packet without a body keeps its path awake for kPathWakeTime, soon after a state change.
  bool wakes_path() const { return body.empty(); }
  bool is_downward() const { return kind == PacketKind::kDownward; }
  NodeId get_pump_id() const { return is_downward() ? origin : destination; }
  Flow get_flow() const {
    return kind == PacketKind::kExpedited ? kExpeditedFlow
                                          : get_pump_flow(get_pump_id(), is_downward());
  }
};

struct AddressedReceipt {
  NodeId destination{};
  Receipt receipt{};
};

inline constexpr std::size_t kMaxReceiptsPerFrame = 13;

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
