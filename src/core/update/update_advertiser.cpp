#include "core/update/update_advertiser.h"

namespace fieldmesh {
namespace {

/// The first advert follows a boot by one to two times this, and so does the second request.
constexpr Duration kMinUpdateAdvertInterval = 4s;
/// Without an update, a node first has this long to find neighbours of its own version.
constexpr Duration kIsolationTime = 20s;

}  // namespace

UpdateAdvertiser::UpdateAdvertiser(Environment& environment, Links& links, FrozenLink& frozen_link,
                                   bool has_update)
    : environment_(environment), links_(links), frozen_link_(frozen_link) {
  const Duration delay = has_update ? kMinUpdateAdvertInterval : kIsolationTime;
  periodic_at_ = environment.get_time() + delay + Duration{links.boot_id} % delay;
}

Instant UpdateAdvertiser::draw_advert_time(Duration max_delay) {
  return environment_.get_time() +
         environment_.draw_delay({}, max_delay + links_.scheduler.get_beacon_delay());
}

void UpdateAdvertiser::trigger_advert(Duration max_delay) {
  if (triggered_at_ == kNever) triggered_at_ = draw_advert_time(max_delay);
}

void UpdateAdvertiser::require_advert(Duration max_delay) {
  periodic_at_ = std::min(periodic_at_, draw_advert_time(max_delay));
}

void UpdateAdvertiser::transmit_next(Instant now, const UpdateStatus& status) {
  triggered_at_ = kNever;
  request_count_ = status.is_request ? request_count_ + 1 : 0;
  const Duration interval =
      status.is_request
          ? compute_backoff(kMinUpdateAdvertInterval + links_.scheduler.get_beacon_delay(),
                            request_count_, kUpdateAdvertInterval)
          : kUpdateAdvertInterval;
  periodic_at_ = now + interval / 2 + Duration{links_.boot_id} % interval;
  const bool has_update = status.progress != UpdateProgress{};
  if ((!has_update && !status.is_request) || links_.scheduler.is_saturated()) return;

  FrameBuffer frame =
      encode_frame_header({FrameType::kUpdateAdvert, environment_.own_id, kNoNode, kNoKeyId});
  Writer(frame).write_bytes(encode_update_message(status));
  if (has_update) frozen_link_.stay_awake();
  links_.transmitter.send_broadcast(frame, BroadcastMode::kAll);
}

}  // namespace fieldmesh
