// A stream is the flood of a backlog of orders, as after a heal. It lasts for many seconds, and
// loses chunks at many hops, so it has its own rules:
//
//   - The nodes stay awake, and draw no key for the states on the way.
//   - A node that has nothing left to relay broadcasts an advert with its progress. A neighbour
//     that has lost a burst thus asks for it before the next one is due.
//   - A neighbour that shows no part in the stream may have slept through its wake strobe, and is
//     sent an advert of its own.
//
// Anyone can forge an advert or the flag of a stream, so only chunks that raise the node's epoch
// start or prolong one. See docs/epochs.md#streams.
#pragma once

#include "core/epoch/order_messages.h"
#include "core/link/links.h"

namespace fieldmesh {

/// A stream ends this long after its last new chunk. Its first head runs ahead of the rest, by
/// about 15 s after 250 hops of `oqpsk-250k`.
inline constexpr Duration kStreamTimeout = 20s;

/// Orders the nodes of one stream: by their epochs, and then by the chunks of their partial orders.
enum class Progress : std::uint32_t {};

constexpr Progress make_progress(Epoch epoch, std::size_t chunk_count) {
  return static_cast<Progress>(to_underlying(epoch) << 8U | chunk_count);
}

class OrderStream final : public FrameSource {
 public:
  OrderStream(Environment& environment, Links& links, const RevocationLog& revocations)
      : environment_(environment),
        links_(links),
        revocations_(revocations),
        reached_epoch_(revocations.get_state().epoch) {}

  bool is_active() const;
  Duration get_remaining_time() const { return active_until_ - environment_.get_time(); }
  /// The highest epoch that the sources of the last stream have claimed.
  Epoch get_claimed_epoch() const { return claimed_epoch_; }
  /// That epoch during a stream, and at least the node's own.
  Epoch get_target_epoch() const;
  Progress get_progress() const;
  /// Seals a message without a chunk, whose epoch and position show get_progress().
  FrameBuffer seal_advert(Neighbor& neighbor) const;

  /// The node has gained the chunk of `message`. If `is_isolated_answer`, it was fetched while no
  /// flood was passing, and starts a stream if its sender is far ahead.
  void record_chunk(const OrderChunkMessage& message, bool is_isolated_answer);
  /// `neighbor` takes part in the stream, and so needs no advert of its own.
  void record_neighbor(const Neighbor& neighbor) { participants_.insert(neighbor.index); }
  void schedule_advert();
  void handle_key_adoption();

  /// The last chunk of the partial order, while it is verified and waits for its merge.
  ByteView get_held_chunk() const { return held_chunk_; }
  void set_held_chunk(ByteView chunk) { held_chunk_ = chunk; }

  Instant get_transmit_deadline() const override { return std::min(advert_at_, unicast_at_); }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  OrderChunkMessage build_advert() const;
  void send_unicast_advert();

  Instant advert_at_ = kNever;
  Instant unicast_at_ = kNever;
  Instant active_until_{};
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  ByteView held_chunk_;
  Epoch claimed_epoch_{};
  /// The highest RevocationLog::get_partial_epoch() so far.
  Epoch reached_epoch_;
  NeighborSet participants_;
};

}  // namespace fieldmesh
