// One thief's view of its surroundings, and the primitives from which attacks build frames.
#pragma once

#include "authority/duty_key.h"
#include "core/routing/beacon.h"
#include "core/routing/packet.h"
#include "core/update/update_messages.h"
#include "harness/adversary/knowledge.h"
#include "harness/field.h"
#include "harness/seeded_entropy.h"

namespace fieldmesh::harness {

struct RecordedBeacon {
  KeyId key_id{};
  Beacon beacon;
};

/// The keys that grind_key has generated for one state.
struct GroundKeys {
  struct HasBetterRank {
    bool operator()(const EpochKey& left, const EpochKey& right) const {
      return has_better_rank(left.commitment, right.commitment);
    }
  };

  RevocationState state;
  std::set<EpochKey, HasBetterRank> candidates;
  std::optional<EpochKey> current;
  Instant next_step_at{};
};

class AttackContext {
 public:
  AttackContext(Knowledge& shared_knowledge, const Field& run_field, NodeIndex node);

  /// Learns the sender of a received frame, and captures its payload.
  void observe_frame(const Frame& frame);

  /// Uniform in [0, count).
  std::uint32_t draw_index(std::size_t count) {
    return knowledge.random.draw_below(static_cast<std::uint32_t>(count));
  }
  /// `items` is not empty.
  template <typename Range>
  const auto& draw_item(const Range& items) {
    return *std::next(items.begin(), draw_index(items.size()));
  }
  /// Returns an honest node that the thief has recently heard.
  std::optional<NodeId> draw_neighbor();
  bool is_neighbor(NodeId id) const { return std::ranges::count(neighbors_, id) > 0; }
  NodeId draw_field_id() { return draw_item(field.get_nodes()).id; }
  NodeId get_pump_id(NodeId id) const {
    return field.get_id(field.get_pump(field.find_index(id).value()));
  }

  /// The handshakes and wraps that `source` has sent, newest first.
  std::vector<ByteView> list_key_frames(NodeId source) const {
    return knowledge.recording.list_key_frames(field.find_index(source).value());
  }
  std::optional<RecordedBeacon> find_latest_beacon(NodeId source);
  /// Returns the available key with `key_id` if there is one, and otherwise the newest.
  const StolenEpochKey& select_epoch_key(KeyId key_id) const;
  /// Returns the available key that `neighbor` most likely uses.
  const StolenEpochKey& select_epoch_key_for(NodeId neighbor);

  /// Seals under the thief's session with `destination`, if it has one. The header names
  /// `claimed_source`, by default the thief.
  std::optional<FrameBuffer> seal_frame(FrameType type, NodeId destination, ByteView payload,
                                        std::optional<NodeId> claimed_source = {});
  /// Renumbers a frame of the firmware on a session that seal_frame() has used, so that it stays
  /// within the receiver's replay window.
  void reseal_frame(FrameBuffer& bytes);

  /// Returns a received confirmation in the firmware's own numbers, which lists every renumbered
  /// frame. The firmware would otherwise repeat those without end, and so jam the channel.
  std::optional<FrameBuffer> translate_confirmation(const Frame& frame);

  Knowledge& knowledge;
  const Field& field;
  const NodeId own_id;
  SeededEntropy entropy;
  /// The last payloads that were routed through the thief.
  std::optional<Packet> captured_packet;
  std::optional<ReceiptBatch> captured_receipts;
  NodeId captured_packet_sender{};
  /// From the replies to route checks.
  std::map<NodeId, Certificate> pump_certificates;
  /// From the last status of an update that the thief has received.
  UpdateProgress captured_progress;
  /// The boot id and counter that the thief's neighbours expect of its beacons.
  Beacon own_beacon;
  /// The thief's time at the start of the current attack.
  Instant now{};
  /// The number of Knowledge::signed_orders up to the newest that the thief's own radio has heard.
  std::size_t overheard_order_count = 0;
  /// That order is still spreading among the neighbours.
  bool is_order_nearby = false;
  /// An order has been signed since the last burst of race_order.
  bool has_new_order = false;
  /// The last node that asked the thief for orders.
  std::optional<NodeId> last_requester;
  GroundKeys ground_keys;
  /// From the first order of misuse_duty_key on.
  std::optional<DutyKey> duty_key;
  std::size_t duty_order_count = 0;

 private:
  void add_neighbor(NodeId id);
  void find_overheard_order(ByteView bytes);

  /// By neighbour, the firmware's counter of the last renumbered frame.
  std::map<NodeId, std::uint32_t> firmware_counters_;
  std::vector<NodeId> neighbors_;  // The most recently heard last.
};

}  // namespace fieldmesh::harness
