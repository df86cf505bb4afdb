// Carries a new state across the mesh in three fronts, each a few hops behind the last:
//
//   WakeWave         The order's token wakes every node.
//   OrderFlood       The order is relayed, and then verified and stored.
//   KeyDisseminator  The key is wrapped for the neighbours that the stored state does not revoke.
//
// All three are broadcasts. A node that misses one asks a neighbour (OrderFetcher, OrderServer).
// A backlog of orders travels in the same way, as an OrderStream.
// This class hands each received frame to those parts.
//
// See docs/epochs.md.
#pragma once

#include "core/epoch/key_disseminator.h"
#include "core/epoch/order_server.h"

namespace fieldmesh {

class Dissemination {
 public:
  Dissemination(Environment& environment, Links& links, KeyManager& key_manager,
                OrderStream& stream, OrderFetcher& fetcher, Reconciler& reconciler,
                NeighborMonitor& monitor);

  RevocationLog::Result submit_order(ByteView order);

  void handle_wake_frame(ByteView body) { wave.handle_wake_frame(body); }
  /// The caller has checked that the source is not revoked.
  void handle_order_broadcast(const Frame& frame);
  void handle_key_offer(const Frame& frame);
  /// Any frame of a neighbour can show that the node has missed the offers of a key.
  void handle_key_id(const FrameHeader& header);
  void handle_order_chunk(const AuthenticatedFrame& frame);
  void handle_state_change();
  void handle_key_adoption();

  Instant run_timers(Instant now);
  /// Changes when a transmission starts.
  Instant get_verification_time() const;

 private:
  /// A chunk whose merge takes long, and so waits for its relay: a head, or the last
  /// chunk of an order.
  struct HeldChunk {
    NodeId sender{};  // kNoNode in an answer.
    Epoch sender_epoch{};
    ExpectedChunk position;
    OrderChunk bytes;
    Instant received_at{};
    bool is_streamed = false;

    bool is_head() const { return position.chunk_index == 0; }
    OrderChunkMessage get_message() const {
      return {sender_epoch, position, bytes, 0, is_streamed};
    }
  };

  /// Relays an order that has added only the name of the final key.
  void relay_final_key_order();
  void restore_tokens();
  /// Gives tokens_ the chain of the duty key in force, and returns its serial.
  std::uint16_t select_duty_chain();
  /// A new token proves that an order exists, so earlier forgeries must not keep it out.
  void refill_budgets();
  void handle_new_broadcast(NodeId sender, const OrderChunkMessage& message);
  void hold_head(NodeId sender, const OrderChunkMessage& message, const OrderHead& head);
  void hold_last_chunk(NodeId sender, const OrderChunkMessage& message);
  void merge_held_chunk();
  void merge_broadcast(NodeId sender, const OrderChunkMessage& message);
  /// On a saturated channel, most answers arrive after the next request has gone to another source.
  void merge_late_answer(const Neighbor& sender, const OrderChunkMessage& message);
  void handle_advert(const Neighbor* sender, const OrderChunkMessage& advert, bool is_unicast);
  /// Passes on the chunk of `message`, which the node has merged. `sender` has broadcast it, and is
  /// kNoNode for an answer.
  void relay_merged_chunk(NodeId sender, const OrderChunkMessage& message);
  /// Tells the fetcher and the wave of a chunk that the node has gained. `sender` is as above.
  void record_progress(NodeId sender, Epoch sender_epoch);
  /// `head` is empty unless the new chunks include the order's head.
  void relay_new_chunks(const OrderId& order_id, ByteView head);

  Environment& environment_;
  Links& links_;
  KeyManager& key_manager_;
  OrderStream& stream_;
  OrderFetcher& fetcher_;
  NeighborMonitor& monitor_;
  TokenWindow tokens_;
  OrderReceiver receiver_;
  std::optional<HeldChunk> held_chunk_;
  bool is_final_key_relayed_ = false;

 public:
  // The sources of frames, in order of priority.
  WakeWave wave;
  OrderFlood flood;
  KeyDisseminator key_disseminator;
  OrderServer server;
};

}  // namespace fieldmesh
