// The frozen broadcast by which nodes of different protocol versions find each other. A node that
// holds no update and has neighbours sends none.
#pragma once

#include "core/update/update_peers.h"

namespace fieldmesh {

class UpdateAdvertiser {
 public:
  UpdateAdvertiser(Environment& environment, Links& links, FrozenLink& frozen_link,
                   bool has_update);

  /// Brings the next advert forward, for a change or for another node that asks.
  void trigger_advert(Duration max_delay);
  /// As trigger_advert(), but no other node's advert suppresses it.
  void require_advert(Duration max_delay);
  /// Another node has advertised as much as this one would.
  void suppress_triggered_advert() { triggered_at_ = kNever; }

  Instant get_transmit_deadline() const { return std::min(periodic_at_, triggered_at_); }
  /// Adverts with `status.is_request` are repeated sooner.
  void transmit_next(Instant now, const UpdateStatus& status);

 private:
  Instant draw_advert_time(Duration max_delay);

  Environment& environment_;
  Links& links_;
  FrozenLink& frozen_link_;
  Instant periodic_at_;
  Instant triggered_at_ = kNever;
  unsigned request_count_ = 0;
};

}  // namespace fieldmesh
