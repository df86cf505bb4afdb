// Floods orders, pipelined: a node relays chunks while later ones are still arriving, and skips
// those that its neighbours have probably heard from others. The frames have no tag, because the
// root's signature and the chunk hashes authenticate them.
//
// A head with an unused token is relayed before its signature check, so the checks of all nodes run
// in parallel instead of adding 30 ms to every hop. The head is public, and nothing else is done
// with it until it is verified. Likewise, the last chunk is relayed before it is stored, because
// storing it hashes every revoked id.
//
// In a stream, relays wait for whole groups of chunks, because small bursts carry far less.
#pragma once

#include "core/epoch/order_receiver.h"
#include "core/epoch/order_stream.h"
#include "core/epoch/wake_wave.h"

namespace fieldmesh {

class OrderFlood final : public FrameSource {
 public:
  OrderFlood(Environment& environment, Links& links, const RevocationLog& revocations,
             const OrderReceiver& receiver, OrderStream& stream, const WakeWave& wave)
      : environment_(environment),
        links_(links),
        revocations_(revocations),
        receiver_(receiver),
        stream_(stream),
        wave_(wave) {}

  /// `sender`, which is null if it has no session, has broadcast the chunk. That is
  /// unauthenticated, and only saves frames.
  void record_sender(const Neighbor* sender, const ExpectedChunk& position);
  void record_advert(const Neighbor& sender, const OrderChunkMessage& advert);
  /// The node has gained a verified chunk of `order_id`, or all of them.
  void relay_order(const OrderId& order_id);
  /// The bytes of `head` and of `last_chunk` must stay valid until drop_held_chunk().
  void relay_unverified_head(const OrderChunkMessage& head);
  void relay_last_chunk(const OrderChunkMessage& last_chunk);
  bool has_unverified_head() const { return unverified_head_.has_value(); }
  void drop_held_chunk() {
    unverified_head_.reset();
    last_chunk_.reset();
  }
  /// The head that named `order_id` was refused. The genuine one must still be relayed.
  void forget_head(const OrderId& order_id);

  /// The neighbours that have been overheard relaying the latest chunk.
  NeighborSet get_relays() const {
    return recent_chunks_.empty() ? NeighborSet{}
                                  : recent_chunks_[recent_chunks_.size() - 1].senders;
  }
  /// Returns when the neighbours have verified all that this node has to relay, or kNever.
  Instant get_completion_time() const;

  Instant get_transmit_deadline() const override {
    return std::max(burst_at_, wave_.get_ready_time());
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct ChunkSenders {
    std::uint32_t position_hash = 0;
    NeighborSet senders;
    unsigned copy_count = 0;
  };

  /// Counts the neighbours that may depend on this node for the chunk.
  int count_uncovered(const ExpectedChunk& position) const;
  /// Returns the first shared chunk at or after `position`, or nullopt if it has not arrived.
  std::optional<ExpectedChunk> find_chunk(const ExpectedChunk& position) const;
  bool is_last_chunk_held(const ExpectedChunk& position) const {
    return last_chunk_ && last_chunk_->position == position;
  }
  /// Orders the chunks of the log. An unknown order follows all others.
  std::uint32_t get_rank(const ExpectedChunk& position) const;
  /// True if the chunk is streamed, and later chunks of its burst have not arrived.
  bool is_group_incomplete(const ExpectedChunk& position) const;
  void schedule_burst();
  Burst build_burst();

  Instant burst_at_ = kNever;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  const OrderReceiver& receiver_;
  OrderStream& stream_;
  const WakeWave& wave_;
  /// The next chunk to relay, and its value once the burst that the radio holds has been sent.
  ExpectedChunk cursor_;
  ExpectedChunk burst_end_;
  std::uint8_t sending_count_ = 0;  // The frames of that burst.
  /// The chunks from `cursor_` on belong to a stream, which may have ended for this node.
  bool is_streamed_ = false;
  /// Each neighbour has relayed or advertised the chunks of a stream below this rank.
  PerNeighbor<std::uint32_t> passed_ranks_{};
  /// As `passed_ranks_`, for the chunks of which kRedundancyConstant copies were overheard.
  std::uint32_t saturated_rank_ = 0;
  /// The receivers of the last burst have relayed and verified it by this instant.
  Instant paused_until_{};
  std::optional<OrderChunkMessage> unverified_head_;
  std::optional<OrderChunkMessage> last_chunk_;
  StaticVector<ChunkSenders, 4 * kMaxBurstFrameCount> recent_chunks_;  // Oldest first.
};

}  // namespace fieldmesh
