#include "core/update/activation_guard.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Follows the types of the frozen messages.
constexpr std::uint8_t kNoticeType = 5;
/// The sender's activation waits for the end of kRestartActivationDelay.
constexpr unsigned kNoticeQueryFlag = 1;
/// The sender holds an activation, and cannot have missed a withdrawal of it by being off.
constexpr unsigned kNoticeUninterruptedFlag = 2;

}  // namespace

ActivationGuard::ActivationGuard(Environment& environment, UpdatePeers& peers,
                                 const UpdateStore& store)
    : environment_(environment),
      peers_(peers),
      store_(store),
      boot_activation_(store.get_progress()[UpdateKind::kActivation].revision) {
  if (boot_activation_ != Revision{}) restart_delay_end_ = Instant{kRestartActivationDelay};
}

Instant ActivationGuard::get_release_time() const {
  return std::max(restart_delay_end_, has_open_claim() ? claim_expires_at_ : Instant{});
}

bool ActivationGuard::has_open_claim() const {
  const UpdateProgress progress = store_.get_progress();
  return std::ranges::any_of(kUpdateKinds, [&](UpdateKind kind) {
    return claimed_revisions_[to_underlying(kind)] > progress[kind].revision;
  });
}

bool ActivationGuard::has_restarted_recently() const {
  return boot_activation_ != Revision{} &&
         environment_.get_time() < Instant{kRestartActivationDelay};
}

void ActivationGuard::record_claim(const UpdateProgress& claim) {
  // No claim extends the timeout of an earlier one, because a thief can make any number.
  if (!has_open_claim()) claim_expires_at_ = environment_.get_time() + kNewerFileTimeout;
  for (const UpdateKind kind : kUpdateKinds) {
    Revision& revision = claimed_revisions_[to_underlying(kind)];
    revision = std::max(revision, claim[kind].revision);
  }
}

void ActivationGuard::handle_new_revision(UpdateKind kind) {
  if (environment_.get_time() >= claim_expires_at_) claimed_revisions_ = {};
  if (kind == UpdateKind::kImage) {
    withheld_revision_ = {};
  } else if (store_.get_progress()[kind].revision > boot_activation_) {
    boot_activation_ = {};
    end_restart_delay();
  }
}

void ActivationGuard::announce_withheld_image(Revision revision) {
  if (withheld_revision_ != Revision{}) return;
  withheld_revision_ = revision;
  recipients_ = peers_.get_usable_peers().reset(kFrozenPeer);
}

void ActivationGuard::query_neighbor(PeerIndex peer) {
  if (environment_.get_time() < restart_delay_end_) recipients_.set(peer);
}

bool ActivationGuard::handle_notice(PeerIndex peer, ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t type = reader.read_u8();
  const unsigned flags = reader.read_u8();
  const Revision revision{reader.read_u64()};
  if (type != kNoticeType || !reader.is_valid()) return false;
  if (revision > store_.get_progress()[UpdateKind::kImage].revision) {
    UpdateProgress claim;
    claim[UpdateKind::kImage].revision = revision;
    record_claim(claim);
    announce_withheld_image(revision);
  }
  // The neighbour's offer of a newer file may follow its notice.
  if ((flags & kNoticeUninterruptedFlag) != 0)
    restart_delay_end_ = std::min(restart_delay_end_, environment_.get_time() + kActivationDelay);
  if ((flags & kNoticeQueryFlag) != 0 && !has_restarted_recently()) recipients_.set(peer);
  return true;
}

void ActivationGuard::transmit_next() {
  recipients_ &= peers_.get_usable_peers();
  if (recipients_.none()) return;
  do {
    last_recipient_ = static_cast<PeerIndex>((last_recipient_ + 1) % kPeerCount);
  } while (!recipients_[last_recipient_]);
  recipients_.reset(last_recipient_);
  const bool has_activation = store_.get_progress()[UpdateKind::kActivation].revision != Revision{};
  EncodedUpdateMessage notice;
  Writer(notice)
      .write_u8(kNoticeType)
      .write_u8((environment_.get_time() < restart_delay_end_ ? kNoticeQueryFlag : 0) |
                (has_activation && !has_restarted_recently() ? kNoticeUninterruptedFlag : 0))
      .write_u64(to_underlying(withheld_revision_));
  Burst frames;
  frames.push_back(peers_.seal_message(last_recipient_, notice));
  peers_.send_frames(last_recipient_, frames);
}

void ActivationGuard::handle_transmit_result(const TransmitResult& result) {
  if (result.status == TransmitStatus::kSent) return;
  recipients_.set(last_recipient_);
  notice_at_ = environment_.get_time() + peers_.get_request_interval(last_recipient_);
}

}  // namespace fieldmesh
