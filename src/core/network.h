// The boundary between the mesh (links, epochs, routing) and the end-to-end transport.
//
// The mesh carries segments between a pump and any other node. It retries each hop and applies
// backpressure, so loss is rare, but it may lose, duplicate, reorder and delay, and a relay may
// forge `origin`.
// A pump reaches a controller over the path of that controller's last segments.
#pragma once

#include <optional>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/firmware_report.h"
#include "core/limits.h"
#include "core/link_report.h"

namespace fieldmesh {

/// A pump's end-to-end acknowledgement, opaque to the mesh.
using Receipt = Bytes<kReceiptBytes>;

/// Two, because any one node may be a stolen device that is not reported yet.
inline constexpr std::size_t kReplicaCount = 2;
/// Unrevoked neighbours that have stored the node's revocation state.
using Replicas = StaticVector<NodeId, kReplicaCount>;

/// 15 bits that are random for each boot of a pump. Zero is unknown.
enum class BootTag : std::uint16_t {};

enum class SegmentPriority : std::uint8_t {
  kNormal,
  kDiscardable,  // Probably redundant, so a congested relay may drop it on its way to a pump.
  kExpedited,    // A command waits for it, so it bypasses the backlog of relays or of its pump.
};

class Network {
 public:
  /// True if the node has reconciled with its neighbours since boot, holds its state's key and
  /// has a route or reverse path to `destination`.
  virtual bool is_reachable(NodeId destination) const = 0;
  /// Returns the expected transmissions to `pump`, or 0 if there is no route.
  virtual std::uint32_t get_route_cost(NodeId pump) const = 0;
  /// Keeps the route to `pump` for kRouteDemandTimeout, and searches for it if there is none. A
  /// node has routes to its owner, its standbys and its near pumps without this call.
  virtual void require_route(NodeId pump) = 0;
  /// Returns the tag in the route to `pump`. Any insider can forge it.
  virtual BootTag get_boot_tag(NodeId pump) const = 0;
  /// Returns the next hop to `pump` with the cost of the whole route; kNoNode if there is none.
  virtual LinkReport get_uplink(NodeId pump) const = 0;
  /// Returns the links to the live neighbours.
  virtual LinkReports list_links() const = 0;
  /// Returns a neighbour that keeps showing better keys for the current state, or kNoNode.
  virtual NodeId get_key_suspect() const = 0;
  virtual FirmwareReport get_firmware_report() const { return {}; }
  /// Returns the round trip to `pump` over a busy and lossy route, or 0 if there is none.
  virtual Duration estimate_round_trip(NodeId pump) const = 0;
  /// True if the queue has room for one more of this node's own segments.
  virtual bool has_segment_capacity() const = 0;
  /// True if the queue has room for one more segment of SegmentPriority::kExpedited.
  virtual bool has_expedited_capacity() const = 0;
  /// Queues at most kMaxSegmentBytes. Returns false unless both conditions above hold.
  [[nodiscard]] virtual bool send_segment(NodeId destination, ByteView segment,
                                          SegmentPriority priority) = 0;
  /// `peer` has not answered for `timeout_count` retransmission timeouts in a row. Call it before
  /// the retry, which then makes the relays look for a node that drops it.
  virtual void report_timeout(NodeId /*peer*/, unsigned /*timeout_count*/) {}
  /// As Node::poll_replicas(), but without `ignored_ids`, which are sorted, and without the
  /// neighbours whose own state is unconfirmed.
  virtual Replicas poll_witnesses(std::span<const NodeId> ignored_ids) = 0;
  /// True while the host has evidence that the node's stores may predate an order.
  virtual void set_state_unconfirmed(bool is_unconfirmed) = 0;
  /// That evidence exists, or the node misses an order. It is then no witness for other nodes.
  virtual bool is_state_unconfirmed() const = 0;
  /// Returns the other pumps to which the node has a route. Far ones are usually missing.
  virtual StaticVector<NodeId, kRouteCapacity> list_reachable_pumps() const = 0;
  /// Pumps only: as send_segment(), but to another pump. Without a route, it takes the reverse path
  /// of that pump's last segment.
  [[nodiscard]] virtual bool send_to_pump(NodeId pump, ByteView segment) = 0;
  /// True if an expedited segment for `pump` has yet to leave this node.
  virtual bool has_queued_segment(NodeId /*pump*/) const { return false; }
  /// Pumps only. The mesh holds a receipt for up to get_receipt_delay() to aggregate it with
  /// others, and replaces a queued one for the same destination. Returns false if `destination`
  /// is unreachable or the queue is full.
  [[nodiscard]] virtual bool send_receipt(NodeId destination, const Receipt& receipt) = 0;
  virtual Duration get_receipt_delay() const = 0;
  /// The mean time between the segments that a saturated pump receives, rounded up.
  virtual Duration get_segment_interval() const = 0;
  /// The airtime of a full frame.
  virtual Duration get_frame_time() const = 0;
  virtual bool is_low_power() const = 0;
  /// When a beacon last claimed an epoch above this node's. So does any other state, once its
  /// holders have kept a route to the pump from this node for kExclusionTimeout. The claim is not
  /// authenticated.
  virtual std::optional<Instant> get_later_epoch_time() const = 0;

 protected:
  ~Network() = default;
};

/// Handlers may call the Network.
class NetworkClient {
 public:
  /// True if `segment` has overtaken one that must be handled first. The mesh then holds it for as
  /// long as it has room, and asks again after each other segment.
  virtual bool is_segment_early(ByteView segment) const = 0;
  virtual void handle_segment(NodeId origin, ByteView segment) = 0;
  /// Shows a segment that the node relays to the pump `destination`. Returns true if the client
  /// takes over its content. Otherwise `segment` travels on, with any changes.
  virtual bool merge_segment(NodeId destination, ByteBuffer<kMaxSegmentBytes>& segment) = 0;
  /// Shows two expedited segments that wait in the queue for the same destination. The client may
  /// move content from `source` to `target`, and returns true if `source` has none left.
  virtual bool combine_segments(ByteBuffer<kMaxSegmentBytes>& /*source*/,
                                ByteBuffer<kMaxSegmentBytes>& /*target*/) {
    return false;
  }
  /// True if `later` makes `earlier` redundant. Both have the same origin and destination, and wait
  /// in the queue.
  virtual bool supersedes_segment(ByteView /*later*/, ByteView /*earlier*/) const { return false; }
  virtual void handle_receipt(NodeId origin, const Receipt& receipt) = 0;
  /// The RevocationLog's state has changed.
  virtual void handle_state_change() = 0;
  /// The node has adopted a key of that state, possibly in place of another. If
  /// `is_awaiting_final_key`, the order names a key that will replace it.
  virtual void handle_key_adoption(bool /*is_awaiting_final_key*/) {}

 protected:
  ~NetworkClient() = default;
};

}  // namespace fieldmesh
