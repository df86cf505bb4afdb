// One link of the overlay. It offers the peer the latest version of each record, and sends those
// that the peer has subscribed to or requested.
#pragma once

#include <deque>
#include <map>

#include "core/transport/transport_context.h"
#include "pump/summary_limits.h"
#include "pump/summary_messages.h"

namespace fieldmesh {

/// A verified summary or statement, as it travels.
struct OverlayRecord {
  SummaryVersion version = 0;
  ByteVector bytes;
  /// Limits the rate at which a stolen pump's records are passed on.
  Instant forward_at{};
};

/// The link from which this pump gets the records of one other.
struct Subscription {
  NodeId source_id = kNoNode;
  OverlayDistance distance = kMaxOverlayDistance;
};

/// What this pump passes on. It includes this pump, and no revoked one.
struct OverlayStore {
  /// Of the pumps whose certificates have been verified.
  std::map<NodeId, PumpIntroduction> introductions;
  std::map<RecordId, OverlayRecord> records;
  /// Includes pumps that a peer has offered and not yet introduced.
  std::map<NodeId, Subscription> subscriptions;

  bool is_small_farm() const { return introductions.size() <= kMaxSmallFarmPumpCount; }
  SummaryVersion get_version(RecordId id) const {
    const auto record = records.find(id);
    return record != records.end() ? record->second.version : 0;
  }
};

class SummaryLink {
 public:
  SummaryLink(const TransportContext& context, const OverlayStore& store, NodeId peer_id);

  NodeId get_peer_id() const { return peer_id_; }
  void set_own_role(LinkRole role);
  LinkRole get_own_role() const { return own_role_; }
  /// True if the peer has sent a message within kLinkTimeout.
  bool is_alive() const { return heard_at_ > get_time() - kLinkTimeout; }
  /// True if the peer has had time to answer, and has not.
  bool has_failed() const;
  /// True if neither end selects the link, and nothing waits to be sent.
  bool is_unused() const;
  /// Returns true once each time that a selected link times out.
  bool take_loss();
  Duration get_timeout(unsigned attempt_count) const;
  /// The earliest time for a segment that can wait.
  Instant get_send_time() const {
    return bucket_full_at_ - kLinkBurstCount * get_segment_interval();
  }
  /// Returns when a record that another link has listed is probably lost or withheld on this one.
  Instant compute_loss_time(RecordId id, Instant listed_at) const;
  /// How long a record may take on this link, if no other is ahead of it.
  Duration get_transit_time(bool is_urgent) const;
  /// Returns the distance from `pump_id` over this link, if the peer offers its records.
  std::optional<OverlayDistance> find_distance(NodeId pump_id) const;

  /// Authenticates `segment`, and records what it says about the peer.
  std::optional<LinkMessage> open_message(ByteView segment);
  /// Returns the bytes of the record that `fragment` completes.
  std::optional<ByteVector> add_fragment(const SummaryFragment& fragment);
  /// When the peer listed each later version that has neither arrived nor been requested.
  const std::map<RecordId, Instant>& get_lags() const { return lags_; }
  void handle_introduction(bool is_request);
  /// The store has a new version of the record.
  void schedule_record(RecordId id);
  /// Sends an urgent record that the peer has not subscribed to, even if the link is not in use.
  void send_record_once(RecordId id);
  /// Asks the peer once for its version of the record.
  void request_record(RecordId id);
  /// Tells the peer that the link has become, or is no longer, the source for `pump_id`.
  /// `is_urgent` if no other link sends its records meanwhile.
  void schedule_subscription(NodeId pump_id, bool is_urgent);
  /// Follows the route's cost, and lists the distances that have changed much.
  void refresh_distances();
  /// Forgets the records that have left the store, and skips the rest of every retransmission
  /// timeout.
  void handle_state_change();
  /// Keeps the relays to the peer awake, if the urgent record of one of `pump_ids` will pass
  /// them.
  void wake_path(std::span<const NodeId> pump_ids);

  /// Queues the segments that are due, and returns when to call again.
  Instant run_timers();
  void queue_message(LinkMessage::Body body, bool is_urgent = false);
  bool has_queued_segment() const { return !queue_.empty(); }
  /// Requires Network::has_segment_capacity(). Without a path, the segment is lost.
  void send_queued_segment();

 private:
  /// What the peer has last listed about one pump.
  struct PeerPump {
    /// Unset if the peer has no record of that pump.
    std::optional<OverlayDistance> distance;
    bool is_subscribed = false;
  };
  /// What the peer has shown of one record.
  struct PeerRecord {
    SummaryVersion version = 0;
    /// Of `assembled_version`, by index.
    std::map<std::uint8_t, SummaryFragment> fragments;
    SummaryVersion assembled_version = 0;
  };
  /// A record that the peer has not listed.
  struct Offer {
    /// When it is sent, or else listed as overdue.
    Instant due_at = kNever;
    unsigned attempt_count = 0;
    bool is_requested = false;
    /// What was sent last, which may be an earlier version.
    SummaryVersion sent_version = 0;
    std::size_t sent_segment_count = 0;
  };
  struct QueuedSegment {
    Segment bytes;
    bool is_urgent = false;
  };

  Instant get_time() const { return context_.clock.get_time(); }
  LinkRole get_role() const { return is_alive() ? std::max(own_role_, peer_role_) : own_role_; }
  bool is_active() const { return get_role() != LinkRole::kNone; }
  Duration get_segment_interval() const {
    return kLinkSegmentFrameTimes * context_.network.get_frame_time();
  }
  /// Grows faster than the route's cost, so that records prefer several short links to a long one.
  std::uint32_t get_weight() const;
  OverlayDistance compute_offered_distance(NodeId pump_id) const;
  Duration estimate_round_trip() const;
  SummaryVersion get_peer_version(RecordId id) const;
  /// Returns null if the peer has named too many unknown pumps.
  PeerRecord* record_peer_version(RecordId id, SummaryVersion version);
  bool is_subscribed(NodeId pump_id) const;
  /// True if the peer gets the record itself, and not only its version.
  bool is_pushed(RecordId id, const Offer& offer) const;
  /// The part of a wait that grows with the number of pumps, whose records share the link.
  Duration multiply_frame_time(int count_per_pump) const;
  /// How long an entry waits for others.
  Duration get_list_delay(bool is_urgent, bool is_acknowledgement) const;
  /// The wait for the peer to list a record.
  Duration get_offer_timeout(RecordId id, const Offer& offer) const;
  void handle_entry(const VersionEntry& entry);
  /// Sets the time of the first attempt, for a new version or after a change of is_pushed().
  void start_offer(RecordId id);
  void restart_link();
  void queue_segment(const Segment& segment, bool is_urgent = false);
  void consume_tokens(int count);
  bool prepare_codec();
  VersionEntry& schedule_entry(RecordId id, Duration delay);
  /// Lists the present version of the record, together with others.
  void schedule_version(RecordId id, bool is_acknowledgement);
  void queue_introduction(NodeId pump_id, bool is_request, bool is_urgent = false);
  void queue_version_lists(bool is_query);
  Instant run_list_timers();
  Instant schedule_overdue_entries();
  /// Returns the pushed records of one class that the window admits, by their due times.
  std::vector<std::pair<Instant, RecordId>> list_pushes(bool is_urgent) const;
  /// Queues one segment of such records, or all segments of a long one.
  Instant queue_pushes(bool is_urgent);
  /// Queues all fragments of the record but the last, which it appends to `fragments`.
  void split_record(RecordId id, FragmentList& fragments);
  void add_record(RecordId id, FragmentList& fragments);

  const TransportContext& context_;
  const OverlayStore& store_;
  NodeId peer_id_;
  std::uint32_t link_id_;
  std::optional<SummaryCodec> codec_;
  LinkRole own_role_ = LinkRole::kNone;
  LinkRole peer_role_ = LinkRole::kNone;
  /// Of the last route to the peer, or 0.
  std::uint32_t route_cost_;
  std::optional<std::uint32_t> peer_link_id_;
  Instant selected_at_;
  std::optional<Instant> heard_at_;
  bool is_loss_reported_ = false;
  Instant introduce_at_{};
  /// When the peer is queried, unless it is heard first.
  Instant query_at_{};
  unsigned query_count_ = 0;

  std::map<NodeId, PeerPump> peer_pumps_;
  std::map<RecordId, PeerRecord> peer_records_;
  std::map<NodeId, OverlayDistance> listed_distances_;
  std::map<RecordId, Offer> offers_;
  std::map<RecordId, Instant> lags_;
  Instant fragment_at_{};
  std::size_t unacknowledged_segment_count_ = 0;
  /// When the peer last listed a version that was in flight.
  Instant acknowledged_at_{};
  /// Only `is_requested` and `is_overdue` are set.
  std::map<RecordId, VersionEntry> unlisted_entries_;
  /// When the next VersionList is due.
  Instant list_at_ = kNever;
  /// An urgent record or a query waits for it.
  bool is_list_urgent_ = false;
  std::deque<QueuedSegment> queue_;
  /// When the token bucket of segments is full again.
  Instant bucket_full_at_{};
  /// The earliest time for the next segment of urgent records.
  Instant urgent_at_{};
  /// When an urgent segment of any type was last queued.
  std::optional<Instant> woken_at_;
};

using SummaryLinks = std::map<NodeId, SummaryLink>;

}  // namespace fieldmesh
