#include "core/controller/state_confirmer.h"

#include <tuple>

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// A neighbour of the pump holds its batch for this time, and for this many frame times more.
constexpr Duration kMaxConfirmationHold = 400ms;
constexpr int kConfirmationHoldFrameTimes = 300;
/// The hold halves at this route cost. It falls with every hop, however deep the mesh is.
constexpr std::uint32_t kHalfHoldRouteCost = 10;
/// After its own batch, a relay sends at most one that is not full in this many frame times.
constexpr int kMergeFrameTimes = 50;
constexpr std::size_t kMaxConfirmationBatchBytes =
    kMaxSegmentBytes - (kMaxSegmentBytes - kConfirmationHeaderBytes) % kConfirmationEntryBytes;

}  // namespace

void StateConfirmer::handle_state_change() {
  batch_ = start_confirmation_batch(context_.revocations.get_state().digest);
  is_own_entry_due_ = true;
  held_from_ = context_.clock.get_time();
}

void StateConfirmer::handle_key_adoption() {
  if (is_own_entry_due_) held_from_ = context_.clock.get_time();
}

Duration StateConfirmer::get_merge_interval() const {
  return kMergeFrameTimes * context_.network.get_frame_time();
}

bool StateConfirmer::merge_segment(NodeId destination, Segment& segment) {
  if (destination != context_.pump_id) return false;
  const StateDigest& digest = context_.revocations.get_state().digest;
  const ByteView entries = find_confirmation_entries(segment, digest);
  if (entries.empty()) return false;
  if (batch_.empty()) {
    const Instant now = context_.clock.get_time();
    if (now >= held_from_ + get_merge_interval()) {
      held_from_ = now;  // A lone late batch is not delayed.
      return false;
    }
    batch_ = start_confirmation_batch(digest);
  }
  if (batch_.size() + entries.size() < kMaxConfirmationBatchBytes) {
    Writer(batch_).write_bytes(entries);
    return true;
  }
  // The segment travels on, full.
  const std::size_t moved_size = kMaxConfirmationBatchBytes - segment.size();
  Writer(segment).write_bytes(ByteView(batch_).last(moved_size));
  batch_.resize(batch_.size() - moved_size);
  return false;
}

Instant StateConfirmer::get_deadline() const {
  const Network& network = context_.network;
  if (batch_.empty() || !network.is_reachable(context_.pump_id) || !network.has_segment_capacity())
    return kNever;
  if (!is_own_entry_due_) return held_from_ + get_merge_interval();
  const Duration max_hold =
      kMaxConfirmationHold + kConfirmationHoldFrameTimes * network.get_frame_time();
  return held_from_ + max_hold * kHalfHoldRouteCost /
                          (kHalfHoldRouteCost + network.get_route_cost(context_.pump_id));
}

void StateConfirmer::run_timers() {
  if (context_.clock.get_time() < get_deadline()) return;
  if (is_own_entry_due_ && session_.is_open()) {
    Writer(batch_)
        .write_node_id(context_.identity.get_id())
        .write_bytes(compute_confirmation_tag(context_.crypto, session_.get_keys(),
                                              context_.revocations.get_state().digest));
  }
  if (batch_.size() > kConfirmationHeaderBytes)
    std::ignore = context_.network.send_segment(context_.pump_id, batch_, SegmentPriority::kNormal);
  batch_.clear();
  is_own_entry_due_ = false;
  held_from_ = context_.clock.get_time();
}

}  // namespace fieldmesh
