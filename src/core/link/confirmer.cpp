#include "core/link/confirmer.h"

namespace fieldmesh {

namespace {

constexpr unsigned kLossFlag = 1;
constexpr unsigned kQueryFlag = 2;

}  // namespace

LinkPayload encode_confirmation(const Confirmation& confirmation) {
  LinkPayload payload;
  Writer(payload)
      .write_u32(confirmation.window.highest)
      .write_bytes(confirmation.window.accepted)
      .write_u8(static_cast<std::uint8_t>((confirmation.reports_loss ? kLossFlag : 0) |
                                          (confirmation.is_query ? kQueryFlag : 0)));
  return payload;
}

std::optional<Confirmation> parse_confirmation(ByteView payload) {
  Reader reader(payload);
  Confirmation confirmation;
  confirmation.window.highest = reader.read_u32();
  confirmation.window.accepted = reader.read_array<ReplayWindow::Bitmap>();
  const std::uint8_t flags = reader.read_u8();
  confirmation.reports_loss = (flags & kLossFlag) != 0;
  confirmation.is_query = (flags & kQueryFlag) != 0;
  if (!reader.is_complete() || flags > (kLossFlag | kQueryFlag)) return std::nullopt;
  return confirmation;
}

void Confirmer::record_frame(const Neighbor& sender, Instant now) {
  if (sender.session.replay_window.has_acknowledged_gap() && !deferred_.contains(sender.index)) {
    distrusted_until_ = now + kConfirmationPeriod;
    lossy_.insert(sender.index);
    pending_.insert(sender.index);
  }
  if (!sender.session.replay_window.has_acknowledged_gap()) deferred_.erase(sender.index);
}

void Confirmer::handle_confirmation(const Neighbor& sender, const Confirmation& confirmation,
                                    Instant now) {
  if (confirmation.reports_loss) distrusted_until_ = now + kConfirmationPeriod;
  if (confirmation.is_query) pending_.insert(sender.index);
}

void Confirmer::transmit_next(Instant now) {
  if (now >= release_at_) {
    for (const NeighborIndex index : delayed_) pending_.insert(index);
    delayed_.clear();
    release_at_ = kNever;
    return;
  }
  Neighbor& neighbor = pending_.pop_earliest();
  if (!neighbor.has_session()) return;
  const Confirmation confirmation{neighbor.session.replay_window, lossy_.contains(neighbor.index),
                                  queried_.contains(neighbor.index)};
  links_.send_frame(neighbor, FrameType::kConfirmation, encode_confirmation(confirmation));
}

void Confirmer::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor != nullptr && result.status == TransmitStatus::kSent) {
    lossy_.erase(neighbor->index);
    queried_.erase(neighbor->index);
  }
  pending_.record_result(neighbor, result);
}

}  // namespace fieldmesh
