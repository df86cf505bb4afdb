#include "core/controller/state_confirmer.h"

#include <tuple>

namespace fieldmesh {
namespace {

/// By then the next hop has the same key.
constexpr int kMinHoldFrameTimes = 16;
/// What a neighbour of the pump adds. It halves at kHalfHoldRouteCost, and falls with every hop,
/// however deep the mesh is.
constexpr int kMaxHoldFrameTimes = 140;
constexpr std::uint32_t kHalfHoldRouteCost = 10;
/// A next hop that gets the final key first can never open a frame under a drawn one. After this
/// time, the drawn key has reached it instead.
constexpr int kFinalKeyFrameTimes = 500;

}  // namespace

void StateConfirmer::handle_state_change() {
  batch_ = start_confirmation_batch(context_.revocations.get_state().digest);
  held_from_ = context_.clock.get_time();
}

void StateConfirmer::handle_key_adoption(bool is_awaiting_final_key) {
  held_from_ = context_.clock.get_time();
  if (is_awaiting_final_key) held_from_ += kFinalKeyFrameTimes * context_.network.get_frame_time();
}

bool StateConfirmer::merge_segment(NodeId destination, Segment& segment) {
  return destination == context_.pump_id && get_deadline() != kNever &&
         move_confirmations(segment, batch_);
}

Instant StateConfirmer::get_deadline() const {
  const Network& network = context_.network;
  if (batch_.empty() || !network.is_reachable(context_.pump_id) ||
      !network.has_expedited_capacity())
    return kNever;
  const Duration frame_time = network.get_frame_time();
  return held_from_ + kMinHoldFrameTimes * frame_time +
         kMaxHoldFrameTimes * frame_time * kHalfHoldRouteCost /
             (kHalfHoldRouteCost + network.get_route_cost(context_.pump_id));
}

void StateConfirmer::run_timers() {
  if (context_.clock.get_time() < get_deadline()) return;
  const StateDigest& digest = context_.revocations.get_state().digest;
  ConfirmationGroup own_group;
  if (session_.is_open()) {
    own_group.ids.push_back(context_.identity.get_id());
    own_group.tag = compute_confirmation_tag(context_.crypto, session_.get_keys(), digest);
  }
  const bool is_complete = own_group.ids.empty() || add_confirmation_group(batch_, own_group);
  if (batch_.size() > kConfirmationHeaderBytes) {
    std::ignore =
        context_.network.send_segment(context_.pump_id, batch_, SegmentPriority::kExpedited);
  }
  // If the batch was full, the controller's own tag follows in another.
  batch_ = is_complete ? Segment{} : start_confirmation_batch(digest);
}

}  // namespace fieldmesh
