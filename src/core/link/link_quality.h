// The estimate of one link's cost, and the backoff after failed and refused transmissions.
#pragma once

#include "core/limits.h"
#include "core/platform/radio.h"

namespace fieldmesh {

/// Expected transmissions, in units of 1 / kUnitCost.
using Cost = std::uint16_t;
inline constexpr Cost kUnitCost = 16;
inline constexpr Cost kInfiniteCost = 0xFFFF;

class LinkQuality {
 public:
  /// `snr_db` is that of the weaker direction.
  void set_signal(std::int8_t snr_db) { snr_db_ = snr_db; }
  std::int8_t get_signal() const { return snr_db_; }
  /// The wait after a failure or refusal is a growing multiple of `backoff_unit`.
  void record_result(const TransmitResult& result, Flow flow, Instant now, Duration backoff_unit);
  /// An authenticated frame arrived. Old failures lose weight, so an unused link recovers.
  void record_reception();
  /// The neighbour has sent a status, so it hears this node's radio and the link works both ways.
  void clear_failures() { failure_count_ = 0; }

  Cost get_cost() const;
  /// True while the backoff after a refusal of `flow` lasts.
  bool is_refusing(Flow flow, Instant now) const {
    return get_retry_time(flow) > std::max(now, retry_at_);
  }
  /// Frames of `flow` wait, or take another link, until this instant.
  Instant get_retry_time(Flow flow = kControlFlow) const {
    if (is_refused(flow)) return retry_at_ + refusal_delay_;
    return failure_count_ > 0 ? retry_at_ : Instant{};
  }
  /// The number of consecutive transmissions that got no answer.
  unsigned get_failure_count() const { return failure_count_; }
  /// From the first of those transmissions to the end of the backoff after the last.
  Duration get_failure_duration() const { return retry_at_ - first_failure_at_; }
  /// Forgets the failures before a pause if the neighbour has been heard since, at `heard_at`.
  /// Otherwise separate loss bursts on a rarely used link would add up to one lasting failure.
  void expire_failures(Instant now, Instant heard_at);
  /// True if transmissions have failed for longer than most loss bursts last. Routes avoid such a
  /// link but keep it as their last resort, because a retraction disturbs every node behind it.
  bool is_suspect() const { return is_suspect_; }
  /// Makes the link suspect if it has failed often enough, and for at least `timeout`.
  void update_suspicion(Instant now, Duration timeout);
  /// Another node has lost its route, so the current failures count as kLinkSuspicionTimeout older.
  void record_failure_evidence() { has_failure_evidence_ = failure_count_ > 0; }
  /// A stalled neighbour answers but does not adopt the key, as with a full disk.
  bool is_stalled() const { return is_stalled_; }
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  /// True if get_cost() includes the penalty of a suspect or stalled link.
  bool is_avoided() const { return is_suspect_ || is_stalled_; }
  /// True if the strobes of a dense layout out of range destroy most frames.
  bool is_weak() const { return snr_db_ < kRobustSnrDb; }
  /// True if the signal level alone loses most frames, so that the link carries little traffic.
  bool is_marginal() const { return snr_db_ <= kMinSnrDb; }
  /// True if transmissions have failed for longer than a loss burst or congestion explains. A
  /// neighbour that has been heard since, at `heard_at`, gets twice the time.
  bool has_failed(Instant now, Instant heard_at) const;
  /// True if a link that nothing needs is worth another attempt. The pause grows with the time for
  /// which it has been failing, so a one-way link costs almost nothing.
  bool is_probe_due(Instant now) const;

 private:
  bool is_refused(Flow flow) const { return (refused_flows_ & to_mask(flow)) != 0; }

  Instant retry_at_{};
  Instant first_failure_at_{};
  /// The flows that the neighbour has not accepted since it refused them, and what they add to
  /// `retry_at_`. An overloaded pump's backoff thus does not delay the flows of other pumps.
  FlowMask refused_flows_ = 0;
  std::chrono::duration<std::uint32_t, std::micro> refusal_delay_{};
  Cost measured_cost_ = kUnitCost;
  std::uint8_t failure_count_ = 0;
  std::uint8_t refusal_count_ = 0;
  std::int8_t snr_db_ = 0;
  bool is_suspect_ = false;
  bool has_failure_evidence_ = false;
  bool is_stalled_ = false;
};

}  // namespace fieldmesh
