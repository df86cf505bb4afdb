// Carries the latest signed summary and statement of each pump to all others, over a few links for
// each pump.
//
// Each pump links to the two nearest pumps of a lower id. It has routes to the two lowest ids, so
// those exist, and no single dead or stolen pump can split the overlay. It subscribes to the
// records of each other pump at the link of the shortest distance, so they take a shortest-path
// tree. The other links carry only their versions, and repair what a subscription misses.
#pragma once

#include <set>

#include "pump/attachment_exchange.h"
#include "pump/direct_links.h"
#include "pump/statement.h"

namespace fieldmesh {

class OverlayListener {
 public:
  /// The root has certified `pump_id` as a pump.
  virtual void handle_pump(NodeId pump_id) = 0;
  /// `summary` is verified, and later than any other of its pump, which may be this pump.
  virtual void handle_summary(const SignedSummary& summary) = 0;
  /// The same for a statement.
  virtual void handle_statement(const SignedStatement& statement) = 0;
  virtual void handle_attachment() = 0;
  virtual void handle_link_loss(NodeId pump_id) = 0;

 protected:
  ~OverlayListener() = default;
};

class SummaryOverlay {
 public:
  SummaryOverlay(const TransportContext& context, const VerificationKey& own_key,
                 OverlayListener& listener);
  SummaryOverlay(const SummaryOverlay&) = delete;
  SummaryOverlay& operator=(const SummaryOverlay&) = delete;

  void handle_segment(NodeId origin, ByteView segment);
  void publish_summary(SignedSummary summary) { store_summary(std::move(summary), kNoNode); }
  void publish_statement(const SignedStatement& statement) { store_statement(statement, kNoNode); }
  /// Replaces the attachments that are fetched and kept for `pump_id`, which may be this pump.
  void require_attachments(NodeId pump_id, std::span<const AttachmentId> ids);
  /// Links to `pump_id` for a while, in case several other pumps withhold its records.
  void open_direct_link(NodeId pump_id) { direct_links_.request_link(pump_id); }
  /// A new state often means that a partition has healed.
  void handle_state_change();
  /// Keeps the relays awake that the urgent records of `pump_ids` will pass, for kPathWakeTime.
  void wake_paths(std::span<const NodeId> pump_ids);
  /// How long after a state change that is worthwhile. A failed pump costs all of this time.
  Duration get_max_wake_time() const {
    return store_.is_small_farm() ? kRotationRecoveryTime : 2 * kRotationRecoveryTime;
  }
  void run_timers();
  Instant get_deadline() const;

  /// Returns null if there is none.
  const SignedSummary* find_summary(NodeId pump_id) const;
  AttachmentExchange& get_attachments() { return attachments_; }
  bool has_live_link() const;

 private:
  struct Pump {
    std::optional<SignedSummary> summary;
    std::vector<AttachmentId> attachment_ids;
    /// The link that has delivered its latest record.
    NodeId source_id = kNoNode;
    /// By RecordKind: when the token bucket of its records is full again.
    std::array<Instant, kRecordKinds.size()> bucket_full_at{};
  };

  SummaryLink& get_or_create_link(NodeId pump_id);
  void handle_introduction(NodeId origin, const PumpIntroduction& introduction);
  void handle_fragment(SummaryLink& link, const SummaryFragment& fragment);
  void store_summary(SignedSummary summary, NodeId source);
  void store_statement(const SignedStatement& statement, NodeId source);
  void store_record(RecordId id, OverlayRecord record, NodeId source);
  void handle_entry(SummaryLink& link, const VersionEntry& entry);
  Instant compute_request_time(const SummaryLink& link, RecordId id, Instant listed_at) const;
  /// Asks for the records that a link has listed and their source has not delivered. Returns when
  /// to call again.
  Instant request_lost_records();
  /// Removes the subscription if no link offers the records of `pump_id`.
  void choose_source(NodeId pump_id);
  void choose_sources();
  std::map<NodeId, LinkRole> choose_links();
  void maintain_links();

  const TransportContext& context_;
  OverlayListener& listener_;
  OverlayStore store_;
  std::map<NodeId, Pump> pumps_;
  SummaryLinks links_;
  DirectLinks direct_links_{context_};
  AttachmentExchange attachments_{context_, links_};
  /// When another link may be asked for each requested record.
  std::map<RecordId, Instant> request_times_;
  Instant maintain_at_{};
  Instant run_at_{};
  /// The link that has sent last.
  NodeId last_link_id_{};
};

}  // namespace fieldmesh
