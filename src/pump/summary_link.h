// One link of the overlay. It offers the peer the latest summary of each pump, and sends those that
// the peer has subscribed to or requested.
#pragma once

#include <deque>
#include <map>

#include "core/transport/transport_context.h"
#include "pump/summary_limits.h"
#include "pump/summary_messages.h"

namespace fieldmesh {

/// A pump whose certificate has been verified.
struct KnownPump {
  PumpIntroduction introduction;
  std::optional<SignedSummary> latest;
  /// Limits the rate at which a stolen pump's summaries are passed on.
  Instant forward_at{};

  SummaryVersion get_version() const { return latest ? latest->summary.version : 0; }
  bool is_urgent() const { return latest && latest->summary.is_urgent; }
};

/// Includes this pump.
using KnownPumps = std::map<NodeId, KnownPump>;

/// The link from which this pump gets the summaries of one other.
struct Subscription {
  NodeId source_id = kNoNode;
  OverlayDistance distance = kMaxOverlayDistance;
  /// Set from an overdue entry of another link until the next summary.
  std::optional<Instant> lagging_since;
  /// The earliest time at which another link is asked.
  Instant request_at{};
};

/// Includes pumps that a peer has offered and not yet introduced.
using Subscriptions = std::map<NodeId, Subscription>;

class SummaryLink {
 public:
  SummaryLink(const TransportContext& context, const KnownPumps& pumps,
              const Subscriptions& subscriptions, NodeId peer_id);

  NodeId get_peer_id() const { return peer_id_; }
  void set_selected(bool is_selected);
  bool is_selected() const { return is_selected_; }
  /// True if the peer has sent a message within kLinkTimeout.
  bool is_alive() const { return heard_at_ > get_time() - kLinkTimeout; }
  /// True if the peer has had time to answer, and has not.
  bool has_failed() const;
  /// True if neither end selects the link, and nothing waits to be sent.
  bool is_unused() const;
  /// Returns true once each time that a selected link times out.
  bool take_loss();
  Duration get_timeout(unsigned attempt_count) const;
  Duration get_segment_interval() const {
    return kLinkSegmentFrameTimes * context_.network.get_frame_time();
  }
  /// The earliest time for a segment that can wait.
  Instant get_send_time() const {
    return bucket_full_at_ - kLinkBurstCount * get_segment_interval();
  }

  /// True if a fragment has arrived within a timeout.
  bool is_delivering() const { return fragment_at_ > get_time() - get_timeout(0); }
  /// Returns the distance from `pump_id` over this link, if the peer offers its summaries.
  std::optional<OverlayDistance> find_distance(NodeId pump_id) const;

  /// Authenticates `segment`, and records what it says about the peer.
  std::optional<LinkMessage> open_message(ByteView segment);
  /// Returns the bytes of the summary that `fragment` completes.
  std::optional<ByteVector> add_fragment(const SummaryFragment& fragment);
  void handle_introduction(bool is_request);
  /// This pump has a new summary of `pump_id`.
  void schedule_summary(NodeId pump_id);
  /// Tells the peer that the link has become, or is no longer, the source for `pump_id`.
  void schedule_subscription(NodeId pump_id);
  /// Asks the peer once for its summary of `pump_id`.
  void request_summary(NodeId pump_id);
  /// Follows the route's cost, and lists the distances that have changed much.
  void refresh_distances();
  /// Skips the rest of every retransmission timeout.
  void expedite_retries();
  /// Keeps the relays to the peer awake for kPathWakeTime, if the urgent summary of one of
  /// `pump_ids` will pass them.
  void wake_path(std::span<const NodeId> pump_ids);

  /// Queues the segments that are due, and returns when to call again.
  Instant run_timers();
  void queue_message(LinkMessage::Body body, bool is_urgent = false);
  bool has_queued_segment() const { return !queue_.empty(); }
  /// Requires Network::has_segment_capacity(). Without a path, the segment is lost.
  void send_queued_segment();

 private:
  /// A summary that the peer has not listed.
  struct Push {
    Instant due_at{};
    unsigned attempt_count = 0;
    /// What was sent last, which may be an earlier summary of the pump.
    SummaryVersion sent_version = 0;
    std::size_t sent_segment_count = 0;

    bool skips_bucket() const { return due_at == Instant{}; }
  };
  struct QueuedSegment {
    Segment bytes;
    bool is_urgent = false;
  };
  struct Assembly {
    SummaryVersion version = 0;
    std::map<std::uint8_t, ByteVector> fragments;
  };

  Instant get_time() const { return context_.clock.get_time(); }
  bool is_active() const { return is_selected_ || (is_selected_by_peer_ && is_alive()); }
  Duration estimate_round_trip() const;
  /// Grows faster than the route's cost, so that summaries prefer several short links to a long
  /// one.
  std::uint32_t get_weight() const;
  OverlayDistance compute_offered_distance(NodeId pump_id) const;
  const VersionEntry& get_peer_entry(NodeId pump_id) const;
  bool is_flooding() const { return pumps_.size() <= kMaxFloodingPumpCount; }
  /// True if the peer gets the summary itself, and not only its version.
  bool is_pushed(NodeId pump_id) const;
  Duration get_list_delay(bool is_urgent) const;
  /// The wait for the peer to list a summary.
  Duration get_push_timeout(const KnownPump& pump, unsigned attempt_count) const;
  void handle_entry(const VersionEntry& entry);
  /// Sets the time of the first attempt, for a new summary or after a change of is_pushed().
  void start_push(NodeId pump_id);
  void queue_segment(const Segment& segment, bool is_urgent = false);
  void consume_tokens(int count);
  bool prepare_codec();
  void restart_link();
  VersionEntry& schedule_entry(NodeId pump_id, Duration delay);
  void queue_introduction(NodeId pump_id, bool is_request);
  void queue_version_lists();
  void queue_summary(const KnownPump& pump);
  Instant schedule_overdue_entries();
  bool is_in_flight(NodeId pump_id, const Push& push) const;
  Instant queue_next_push();

  const TransportContext& context_;
  const KnownPumps& pumps_;
  const Subscriptions& subscriptions_;
  NodeId peer_id_;
  std::uint32_t link_id_;
  std::optional<SummaryCodec> codec_;
  bool is_selected_ = false;
  bool is_selected_by_peer_ = false;
  /// Of the last route to the peer, or 0.
  std::uint32_t route_cost_ = 0;
  std::optional<std::uint32_t> peer_link_id_;
  Instant created_at_;
  std::optional<Instant> heard_at_;
  bool is_loss_reported_ = false;
  Instant introduce_at_{};
  unsigned contact_attempt_count_ = 0;

  std::map<NodeId, VersionEntry> peer_entries_;
  std::map<NodeId, OverlayDistance> listed_distances_;
  std::map<NodeId, Push> pushes_;
  std::map<NodeId, Assembly> assemblies_;
  std::optional<Instant> fragment_at_;
  std::size_t unacknowledged_fragment_count_ = 0;
  /// Only `is_requested` and `is_overdue` are set.
  std::map<NodeId, VersionEntry> unlisted_entries_;
  /// When the next VersionList is due.
  Instant list_at_ = kNever;
  std::deque<QueuedSegment> queue_;
  /// When the token bucket of segments is full again.
  Instant bucket_full_at_{};
  /// The earliest time for the next urgent summary.
  Instant urgent_at_{};
};

}  // namespace fieldmesh
