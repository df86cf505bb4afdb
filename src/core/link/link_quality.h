// The estimate of one link's cost, and the backoff after failed transmissions.
#pragma once

#include "core/platform/radio.h"

namespace fieldmesh {

/// Expected transmissions, in units of 1 / kUnitCost.
using Cost = std::uint16_t;
inline constexpr Cost kUnitCost = 16;
inline constexpr Cost kInfiniteCost = 0xFFFF;

class LinkQuality {
 public:
  /// `snr_db` is that of the weaker direction.
  void set_signal(std::int8_t snr_db);
  std::int8_t get_signal() const { return snr_db_; }

  void record_result(const TransmitResult& result, Instant now, Duration hop_time);
  /// An authenticated frame arrived. Old failures lose weight, so an unused link recovers.
  void record_reception();

  Cost get_cost() const;
  /// Traffic for this link waits, or takes another link, until this instant.
  Instant get_retry_time() const { return retry_at_; }
  /// The number of consecutive transmissions that got no answer.
  unsigned get_failure_count() const { return failure_count_; }
  Instant get_first_failure_time() const { return first_failure_at_; }
  /// True if transmissions have failed for longer than a loss burst explains. A neighbour
  /// heard since then, at `heard_at`, is more likely congested than gone and gets more time.
  /// So does every neighbour while `is_congested`.
  bool has_failed(Instant now, Instant heard_at, bool is_congested) const;
  /// True if a link that nothing needs is worth another attempt. The pause grows with the time for
  /// which it has been failing, so a one-way link costs almost nothing.
  bool is_probe_due(Instant now) const;

 private:
  Instant retry_at_{};
  Instant first_failure_at_{};
  Cost measured_cost_ = kUnitCost;
  std::uint8_t failure_count_ = 0;
  std::uint8_t refusal_count_ = 0;
  std::int8_t snr_db_ = 0;
};

}  // namespace fieldmesh
