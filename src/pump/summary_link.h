// One link of the overlay: gives the peer the latest summary of each pump, unless it has it.
#pragma once

#include <deque>
#include <map>
#include <set>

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
};

/// Includes this pump.
using KnownPumps = std::map<NodeId, KnownPump>;

class SummaryLink {
 public:
  SummaryLink(const TransportContext& context, const KnownPumps& pumps, NodeId peer_id);

  NodeId get_peer_id() const { return peer_id_; }
  void set_role(LinkRole role);
  LinkRole get_role() const { return role_; }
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

  /// Authenticates `segment`, and records what it says about the peer.
  std::optional<LinkMessage> open_message(ByteView segment);
  /// Returns the bytes of the summary that `fragment` completes.
  std::optional<ByteVector> add_fragment(const SummaryFragment& fragment);
  void handle_introduction(bool is_request);
  /// This pump has a new summary of `pump_id`.
  void schedule_summary(NodeId pump_id);
  /// Skips the rest of every retransmission timeout.
  void expedite_retries();
  /// Keeps the relays to the peer awake for kPathWakeTime, if urgent summaries will pass them.
  void wake_path();

  /// Queues the segments that are due, and returns when to call again.
  Instant run_timers();
  void queue_message(LinkMessage::Body body);
  bool has_queued_segment() const { return !queue_.empty(); }
  /// Requires Network::has_segment_capacity(). Without a path, the segment is lost.
  void send_queued_segment();

 private:
  struct Push {
    Instant due_at{};
    unsigned attempt_count = 0;

    bool skips_bucket() const { return due_at == Instant{}; }
  };
  struct Assembly {
    SummaryVersion version = 0;
    std::map<std::uint8_t, ByteVector> fragments;
  };

  Instant get_time() const { return context_.clock.get_time(); }
  bool is_selected() const {
    return role_ != LinkRole::kNone || (peer_role_ != LinkRole::kNone && is_alive());
  }
  bool is_primary() const { return std::max(role_, peer_role_) == LinkRole::kPrimary; }
  bool takes_urgent_summaries() const;
  bool is_urgent(const KnownPump& pump) const {
    return pump.latest && pump.latest->summary.is_urgent && takes_urgent_summaries();
  }
  Duration get_list_delay() const {
    return std::max(kMinVersionListDelay,
                    static_cast<int>(pumps_.size()) * kVersionListDelayPerPump);
  }
  /// Gives the peer the summaries that have waited while the link was a backup.
  void expedite_first_pushes();
  void queue_segment(const Segment& segment);
  void consume_tokens(int count);
  bool prepare_codec();
  void restart_link();
  void schedule_version(NodeId pump_id);
  void queue_introduction(NodeId pump_id, bool is_request);
  void queue_version_lists();
  void queue_summary(const KnownPump& pump);
  Instant queue_next_push();

  const TransportContext& context_;
  const KnownPumps& pumps_;
  NodeId peer_id_;
  std::uint32_t link_id_;
  std::optional<SummaryCodec> codec_;
  LinkRole role_{};
  LinkRole peer_role_{};
  std::optional<std::uint32_t> peer_link_id_;
  Instant created_at_;
  std::optional<Instant> heard_at_;
  bool is_loss_reported_ = false;
  Instant introduce_at_{};
  unsigned contact_attempt_count_ = 0;

  std::map<NodeId, SummaryVersion> peer_versions_;
  std::map<NodeId, Push> pushes_;
  std::map<NodeId, Assembly> assemblies_;
  std::set<NodeId> unlisted_ids_;
  /// When the next VersionList is due.
  Instant list_at_ = kNever;
  std::deque<Segment> queue_;
  /// When the token bucket of segments is full again.
  Instant bucket_full_at_{};
  /// The earliest time for the next urgent summary.
  Instant urgent_at_{};
};

}  // namespace fieldmesh
