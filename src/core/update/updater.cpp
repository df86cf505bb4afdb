#include "core/update/updater.h"

#include <utility>

namespace fieldmesh {
namespace {

/// After a pause of this many request intervals, the peers may have stopped asking.
constexpr int kReannouncementIntervals = 16;
/// The neighbours of a node that asks for adverts answer within this many reply timeouts.
constexpr int kAdvertReplyTimeouts = 8;
/// A new update is advertised within this time, for neighbours of another version.
constexpr Duration kMaxNewsAdvertDelay = 2min;
/// A peer of another version that has answered within this time can confirm a trial.
constexpr Duration kTrialPeerTimeout = 1min;
/// Leaves the CPU to received frames between two calls that erase.
constexpr Duration kUpdateErasePause = 2ms;

}  // namespace

Updater::Updater(Environment& environment, const UpdatePlatform& platform, Links& links,
                 const RevocationLog& revocations, const Reconciler& reconciler)
    : environment_(environment),
      links_(links),
      revocations_(revocations),
      reconciler_(reconciler),
      store_(platform, environment.crypto, environment.identity.root_key),
      peers_(environment, links, revocations, reconciler),
      server_(environment, peers_, store_),
      fetcher_(environment, peers_, store_),
      advertiser_(environment, links, peers_.frozen_link,
                  store_.get_progress() != UpdateProgress{}),
      guard_(environment, peers_, store_),
      announced_progress_(store_.get_progress()) {
  refresh_image_state();
  if (activate_at_ != kNever && is_requested_from_bootloader())
    activate_at_ += kBootloaderRetryDelay;
  finish_step();
}

UpdateResult Updater::submit_manifest(const UpdateManifest& manifest) {
  const UpdateResult result = store_.add_manifest(manifest);
  finish_step();
  return result;
}

UpdateResult Updater::submit_chunk(const ChunkMessage& message) {
  const UpdateResult result = store_.add_chunk(message);
  finish_step();
  return result;
}

void Updater::verify_slots() {
  for (const UpdateKind kind : kUpdateKinds) store_.get_slot(kind).verify_chunks();
  refresh_image_state();
  finish_step();
}

bool Updater::is_activation_due() const {
  return activate_at_ != kNever && environment_.get_time() >= get_start_time() &&
         !lacks_peer_for_trial();
}

Instant Updater::get_start_time() const {
  return activate_at_ == kNever ? kNever : std::max(activate_at_, guard_.get_release_time());
}

void Updater::resume_installation() {
  guard_.end_restart_delay();
  finish_step();
}

bool Updater::is_requested_from_bootloader() const {
  return store_.get_platform().running_revision != Revision{} &&
         store_.get_slot(UpdateKind::kImage).has_mark(UpdateSlot::Mark::kRequested);
}

bool Updater::mark_image(UpdateSlot::Mark mark) {
  const bool is_marked = store_.get_slot(UpdateKind::kImage).set_mark(mark);
  activate_at_ = kNever;
  refresh_image_state();
  finish_step();
  return is_marked;
}

void Updater::end_trial() {
  store_.end_trial();
  retry_unstored_manifests();
  finish_step();
}

void Updater::retry_unstored_manifests() {
  store_retry_at_ = kNever;
  store_.retry_unstored_manifests();
  refresh_image_state();
  fetcher_.resume_fetch();
}

void Updater::handle_state_change() {
  if (store_.get_slot(UpdateKind::kActivation).is_empty()) return;
  refresh_image_state();
  finish_step();
}

/// Returns the pump whose id in an activation selects this node, or kNoNode. No later move or
/// replacement may start an image, so the signer lists the controllers that those have given a
/// pump.
NodeId Updater::find_selectable_pump() const {
  const Identity& identity = environment_.identity;
  if (identity.is_pump() || store_.get_slot(UpdateKind::kActivation).is_empty()) return kNoNode;
  const auto order = revocations_.find_assignment_order();
  const auto target_id = order ? order->find_assignment(identity.get_id()) : std::nullopt;
  return target_id.value_or(identity.pump_id) == identity.pump_id ? identity.pump_id : kNoNode;
}

void Updater::refresh_image_state() {
  report_.state = store_.read_image_state(environment_.identity.get_id(), find_selectable_pump());
  UpdateSlot& image = store_.get_slot(UpdateKind::kImage);
  // An unreadable manifest or activation is fetched again.
  if (report_.state == ImageState::kNone) image.discard_contents();
  if (report_.state == ImageState::kStaged) {
    store_.get_slot(UpdateKind::kActivation).verify_chunks();
    // The next boot would install an image that no activation selects any more.
    if (is_requested_from_bootloader()) image.discard_contents();
  }
  if (report_.state != ImageState::kActivating) {
    activate_at_ = kNever;
  } else if (activate_at_ == kNever) {
    activate_at_ =
        environment_.get_time() + environment_.draw_delay(kActivationDelay, 2 * kActivationDelay);
  }
}

bool Updater::needs_trial_peer() const {
  return (store_.get_platform().is_on_trial && !has_reached_peer()) || lacks_peer_for_trial();
}

bool Updater::lacks_peer_for_trial() const {
  return activate_at_ != kNever && store_.get_platform().running_revision != Revision{} &&
         links_.neighbors.count_working() == 0 &&
         (!has_reached_peer() || environment_.get_time() >= peer_heard_at_ + kTrialPeerTimeout);
}

void Updater::handle_frozen_frame(const Frame& frame) {
  FrozenLink& link = peers_.frozen_link;
  if (frame.header.type == FrameType::kUpdateAdvert) {
    handle_advert(frame);
  } else if (frame.header.type == FrameType::kUpdateHello) {
    if (store_.get_progress() != UpdateProgress{}) link.handle_hello(frame);
  } else if (frame.header.type == FrameType::kUpdateReply) {
    if (link.handle_reply(frame)) fetcher_.add_candidate(kFrozenPeer);
  } else if (const auto message = link.open_message(frame)) {
    handle_message(kFrozenPeer, *message);
  }
  finish_step();
}

void Updater::handle_advert(const Frame& frame) {
  const auto message = parse_update_message(frame.body);
  const auto* status = message ? std::get_if<UpdateStatus>(&*message) : nullptr;
  if (status == nullptr) return environment_.count_drop(DropReason::kMalformed);
  const Instant now = environment_.get_time();
  const UpdateProgress progress = store_.get_progress();
  const bool is_ahead = progress.find_lead_over(status->progress).has_value();
  const bool is_behind = status->progress.find_lead_over(progress).has_value();
  // A link session with the sender proves nothing, because it may have restarted with another
  // version.
  if ((is_behind || (needs_trial_peer() && status->progress != UpdateProgress{})) &&
      fetcher_.needs_source()) {
    peers_.frozen_link.request_session(frame.header.source);
  } else if (!is_ahead && !status->is_request) {
    advertiser_.suppress_triggered_advert();
  } else if (progress != UpdateProgress{} && advert_budget_.try_consume_token(now)) {
    advertiser_.trigger_advert(kAdvertReplyTimeouts * environment_.get_reply_timeout());
  }
}

void Updater::handle_link_frame(const AuthenticatedFrame& frame) {
  if (!guard_.handle_notice(frame.sender.index, frame.payload))
    handle_message(frame.sender.index, frame.payload);
  finish_step();
}

void Updater::handle_message(PeerIndex peer, ByteView bytes) {
  const auto message = parse_update_message(bytes);
  if (!message) return environment_.count_drop(DropReason::kMalformed);
  peer_heard_at_ = environment_.get_time();
  bool is_stored = false;
  if (const auto* status = std::get_if<UpdateStatus>(&*message)) {
    handle_status(peer, *status);
  } else if (const auto* manifest = std::get_if<UpdateManifest>(&*message)) {
    is_stored = fetcher_.handle_manifest(peer, *manifest);
  } else if (const auto* chunk = std::get_if<ChunkMessage>(&*message)) {
    is_stored = fetcher_.handle_chunk(peer, *chunk);
  }
  if (is_stored && peer == kFrozenPeer) peers_.record_frozen_part();
}

void Updater::handle_status(PeerIndex peer, const UpdateStatus& status) {
  guard_.record_claim(status.progress);
  fetcher_.handle_status(peer, status);
  const UpdateProgress progress = store_.get_progress();
  const Revision own_image = progress[UpdateKind::kImage].revision;
  const Revision peer_image = status.progress[UpdateKind::kImage].revision;
  if (peer_image != Revision{} && peer_image < own_image && is_withholding_parts() &&
      !store_.has_cancellation())
    guard_.announce_withheld_image(own_image);
  if (status.is_request) return server_.handle_request(peer, status);
  if (!progress.find_lead_over(status.progress)) {
    server_.withdraw_offer(peer);
  } else if (store_.is_complete() && !status.progress.find_lead_over(progress)) {
    server_.offer_status(PeerSet().set(peer));
  }
}

void Updater::handle_link_change(const LinkEvent& event) {
  if (!event.is_alive() && links_.neighbors.count_working() == 0) {
    advertiser_.trigger_advert(kMaxNewsAdvertDelay);
    finish_step();
  }
  if (!event.is_alive() || event.previous_state >= LinkState::kMismatched ||
      store_.get_progress() == UpdateProgress{})
    return;
  server_.offer_status(PeerSet().set(event.index));
  if (report_.state == ImageState::kActivating || !store_.is_complete())
    guard_.query_neighbor(event.index);
  // A trial needs an answer, which an offer gets only from a peer that is ahead.
  if (needs_trial_peer()) fetcher_.add_candidate(event.index);
  fetcher_.resume_fetch();
  finish_step();
}

Instant Updater::run_due_timers(Instant now) {
  if (now >= store_retry_at_) retry_unstored_manifests();
  fetcher_.step_erase();
  finish_step();
  return timer_at_;
}

void Updater::transmit_next(Instant now) {
  sender_ = Sender::kOther;
  if (peers_.frozen_link.get_handshake_deadline() <= now) {
    peers_.frozen_link.send_handshake_frame();
  } else if (guard_.get_transmit_deadline() <= now) {
    sender_ = Sender::kGuard;
    guard_.transmit_next();
  } else if (fetcher_.get_transmit_deadline() <= now) {
    sender_ = Sender::kFetcher;
    fetcher_.transmit_next(now);
  } else if (get_serving_time() <= now) {
    sender_ = Sender::kServer;
    server_.transmit_next(now);
  } else {
    const bool needs_peer =
        links_.neighbors.count_working() == 0 || fetcher_.is_stalled() || needs_trial_peer();
    advertiser_.transmit_next(now, {.progress = store_.get_progress(), .is_request = needs_peer});
  }
  finish_step();
}

void Updater::handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& result) {
  if (sender_ == Sender::kFetcher) fetcher_.handle_transmit_result(result);
  if (sender_ == Sender::kServer) server_.handle_transmit_result(result);
  if (sender_ == Sender::kGuard) guard_.handle_transmit_result(result);
  finish_step();
}

void Updater::finish_step() {
  while (store_.get_progress() != announced_progress_) announce_progress(store_.get_progress());
  const UpdatePosition image = announced_progress_[UpdateKind::kImage];
  report_.serial = get_serial(image.revision);
  report_.stored_percent =
      image.chunk_count == 0 ? 0 : store_.get_slot(UpdateKind::kImage).get_stored_percent();
  const Instant now = environment_.get_time();
  store_retry_at_ =
      store_.has_failed_write() ? std::min(store_retry_at_, now + kManifestRetryInterval) : kNever;
  const Instant start_at = get_start_time();
  timer_at_ = std::min(start_at > now ? start_at : kNever, store_retry_at_);
  if (fetcher_.needs_erase()) timer_at_ = now + kUpdateErasePause;
  transmit_at_ =
      std::min({peers_.frozen_link.get_handshake_deadline(), guard_.get_transmit_deadline(),
                fetcher_.get_transmit_deadline(), advertiser_.get_transmit_deadline()});
  serve_at_ = server_.get_transmit_deadline();
}

void Updater::announce_progress(const UpdateProgress& progress) {
  // A pump of a newer protocol version has no witness until it has served an activation of its
  // image, so an activation does not end the serving of that image.
  const UpdatePosition image = progress[UpdateKind::kImage];
  if (image != announced_progress_[UpdateKind::kImage] || image.chunk_count == 0)
    set_parts_predate_revocations(false);
  const Instant now = environment_.get_time();
  bool has_news = now - std::exchange(progressed_at_, now) >
                  kReannouncementIntervals * peers_.get_request_interval(0);
  for (const UpdateKind kind : kUpdateKinds) {
    const UpdatePosition previous = std::exchange(announced_progress_[kind], progress[kind]);
    if (previous == progress[kind]) continue;
    const bool is_unstored = store_.has_unstored_manifest(kind);
    // The node has all that it can get for now.
    const bool is_complete = is_unstored || store_.get_slot(kind).is_complete();
    const bool is_new_revision = previous.revision != progress[kind].revision;
    if (previous.revision < progress[kind].revision) {
      peers_.refill_budgets();
      guard_.handle_new_revision(kind);
    }
    if (is_complete) advertiser_.trigger_advert(kMaxNewsAdvertDelay);
    if (is_complete || is_new_revision || progress[kind] < previous) refresh_image_state();
    // A neighbour of another version may be about to start the image, and hear only this node.
    if (is_new_revision && report_.state == ImageState::kCancelled)
      advertiser_.require_advert(kActivationDelay);
    if (is_complete && !is_unstored && kind == UpdateKind::kImage &&
        progress[kind].revision != Revision{})
      environment_.observer.on_image_stored(get_serial(progress[kind].revision));
    // A manifest alone is not offered, because the requests for its chunks would be fruitless.
    has_news = is_complete || (!is_new_revision && (has_news || previous.chunk_count == 0));
  }
  if (has_news) server_.offer_status(peers_.get_usable_peers() & ~fetcher_.get_candidates());
  if (fetcher_.get_transmit_deadline() == kNever) fetcher_.resume_fetch();
}

}  // namespace fieldmesh
