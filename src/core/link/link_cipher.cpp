#include "core/link/link_cipher.h"

namespace fieldmesh {

FrameBuffer LinkCipher::seal_frame(Neighbor& neighbor, FrameType type, ByteView payload) {
  assert(neighbor.has_session());
  LinkSession& session = neighbor.session;
  FrameHeader header{type, environment_.own_id, neighbor.id, kNoKeyId};
  const SymmetricKey* key = &session.control_key;
  if (uses_traffic_key(type)) {
    assert(keys_.has_key());
    if (!session.traffic_key) session.traffic_key = derive_key(session, keys_.get_adopted_key());
    header.key_id = session.traffic_key->id;
    key = &session.traffic_key->key;
  } else if (keys_.has_key()) {
    header.key_id = keys_.get_adopted_key().get_id();
  }
  return seal_link_frame(environment_.crypto, *key, header, session.send_counter++, payload);
}

tl::expected<AuthenticatedFrame, DropReason> LinkCipher::open_frame(Neighbor& neighbor,
                                                                    const Frame& frame) {
  LinkSession& session = neighbor.session;
  AuthenticatedFrame result(neighbor, frame.header.type);
  if (uses_control_key(frame.header.type)) {
    const auto counter =
        open_link_frame(environment_.crypto, session.control_key, frame, result.payload);
    if (!counter) return tl::unexpected(DropReason::kBadTag);
    if (!session.replay_window.accept_counter(*counter)) return tl::unexpected(DropReason::kReplay);
  } else {
    const auto opened = open_traffic(session, frame, result.payload);
    if (!opened) return tl::unexpected(opened.error());
    if (!session.replay_window.accept_counter(opened->counter)) {
      return tl::unexpected(DropReason::kReplay);
    }
    session.highest_epoch = opened->epoch;
    if (keys_.has_key() && opened->epoch == keys_.get_adopted_key().epoch) {
      session.traffic_key = opened->key;
    }
    environment_.observer.on_frame_accepted(neighbor.id, opened->epoch);
  }
  neighbor.heard_at = environment_.get_time();
  neighbor.shown_key_id = frame.header.key_id;
  return result;
}

void LinkCipher::select_traffic_key(Neighbor& neighbor, const EpochKey& key) {
  neighbor.session.traffic_key = derive_key(neighbor.session, key);
}

void LinkCipher::record_proven_key(Neighbor& neighbor, KeyId key_id) const {
  neighbor.shown_key_id = key_id;
  std::optional<TrafficKey>& traffic_key = neighbor.session.traffic_key;
  if (traffic_key && traffic_key->id != key_id && keys_.get_adopted_key().get_id() == key_id) {
    traffic_key.reset();
  }
}

void LinkCipher::release_unproven_key(Neighbor& neighbor) {
  std::optional<TrafficKey>& traffic_key = neighbor.session.traffic_key;
  if (traffic_key && traffic_key->id != neighbor.shown_key_id) traffic_key.reset();
}

tl::expected<LinkCipher::OpenedTraffic, DropReason> LinkCipher::open_traffic(
    const LinkSession& session, const Frame& frame, LinkPayload& payload) {
  // Key ids are short and may collide, so every key with the frame's id is tried.
  DropReason reason = DropReason::kUnknownKey;
  if (const auto& cached = session.traffic_key; cached && cached->id == frame.header.key_id) {
    if (const auto counter = open_link_frame(environment_.crypto, cached->key, frame, payload)) {
      return OpenedTraffic{*counter, keys_.get_adopted_key().epoch, *cached};
    }
    reason = DropReason::kBadTag;
  }
  for (const EpochKeys* epoch_keys : {&keys_.current, &keys_.previous}) {
    for (const EpochKey& key : *epoch_keys) {
      if (key.get_id() != frame.header.key_id || key.epoch < session.highest_epoch) continue;
      const TrafficKey derived = derive_key(session, key);
      if (const auto counter = open_link_frame(environment_.crypto, derived.key, frame, payload)) {
        return OpenedTraffic{*counter, key.epoch, derived};
      }
      reason = DropReason::kBadTag;
    }
  }
  return tl::unexpected(reason);
}

TrafficKey LinkCipher::derive_key(const LinkSession& session, const EpochKey& key) {
  return {key.get_id(), derive_traffic_key(environment_.crypto, session.pairwise_key, key.key)};
}

}  // namespace fieldmesh
