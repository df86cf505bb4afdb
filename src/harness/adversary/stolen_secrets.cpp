#include "harness/adversary/stolen_secrets.h"

#include "core/epoch/status_message.h"
#include "harness/adversary/handshake_frames.h"

namespace fieldmesh::harness {
namespace {

/// Bounds the trials per frame on a link that an attack floods with handshakes.
constexpr std::size_t kMaxPartyCount = 32;

}  // namespace

StolenSecrets::StolenSecrets(Crypto& crypto, const StolenSecrets& source)
    : crypto_(crypto),
      identities_(source.identities_),
      links_(source.links_),
      peers_(source.peers_),
      states_(source.states_),
      epoch_keys_(source.epoch_keys_) {
  for (const StolenEpochKey* stolen : source.genuine_keys_)
    genuine_keys_.push_back(&epoch_keys_.at(stolen->key.commitment));
}

std::vector<StolenEpochKey> StolenSecrets::take_changed_keys() {
  std::vector<StolenEpochKey> keys;
  for (const KeyCommitment& commitment : changed_commitments_)
    keys.push_back(epoch_keys_.at(commitment));
  changed_commitments_.clear();
  return keys;
}

void StolenSecrets::add_epoch_key(const EpochKey& key, const StateDigest& state_digest,
                                  NodeId holder, bool is_genuine) {
  StolenEpochKey& stolen =
      epoch_keys_.try_emplace(key.commitment, StolenEpochKey{key, state_digest}).first->second;
  if (stolen.holders.insert(holder).second) changed_commitments_.insert(key.commitment);
  if (is_genuine && !stolen.is_genuine) genuine_keys_.push_back(&stolen);
  stolen.is_genuine |= is_genuine;
  states_.add_state({key.epoch, state_digest});
}

void StolenSecrets::analyze_frame(const Frame& frame) {
  if (frame.header.type == FrameType::kKeyOffer) open_key_offer(frame);
  if (!has_stolen_end(frame.header)) return;
  if (is_handshake(frame.header.type)) analyze_handshake(frame);
  if (frame.header.type == FrameType::kStatus) analyze_status(frame);
}

bool StolenSecrets::has_stolen_end(const FrameHeader& header) const {
  return identities_.contains(header.source) || identities_.contains(header.destination);
}

std::vector<const StolenEpochKey*> StolenSecrets::find_epoch_keys(KeyId id) const {
  KeyCommitment lowest{};
  std::ranges::copy(encode_integer<sizeof(id)>(to_underlying(id)), lowest.begin());
  std::vector<const StolenEpochKey*> keys;
  for (auto entry = epoch_keys_.lower_bound(lowest);
       entry != epoch_keys_.end() && get_key_id(entry->first) == id; ++entry) {
    keys.push_back(&entry->second);
  }
  return keys;
}

std::vector<LinkSession> StolenSecrets::list_sessions() const {
  std::vector<LinkSession> sessions;
  for (const auto& [ends, link] : links_) {
    sessions.insert(sessions.end(), link.sessions.begin(), link.sessions.end());
  }
  return sessions;
}

LinkSession* StolenSecrets::find_session(NodeId first, NodeId second) {
  Link* link = find_link(first, second);
  return link == nullptr || link->sessions.empty() ? nullptr : &link->sessions.back();
}

std::optional<OpenedFrame> StolenSecrets::open_frame(const Frame& frame) {
  const FrameHeader& header = frame.header;
  Link* link = find_link(header.source, header.destination);
  if (link == nullptr || is_handshake(header.type)) return std::nullopt;
  for (auto session = link->sessions.rbegin(); session != link->sessions.rend(); ++session) {
    std::vector<std::pair<SymmetricKey, std::optional<Epoch>>> keys;
    if (uses_control_key(header.type)) {
      keys.emplace_back(session->control_key, std::nullopt);
    } else {
      for (const StolenEpochKey* stolen : find_epoch_keys(header.key_id)) {
        keys.emplace_back(derive_traffic_key(crypto_, session->pairwise_key, stolen->key.key),
                          stolen->key.epoch);
      }
    }
    for (const auto& [key, epoch] : keys) {
      LinkPayload payload;
      if (!open_link_frame(crypto_, key, frame, payload)) continue;
      std::rotate(link->sessions.rbegin(), session, session + 1);
      return OpenedFrame{link->sessions.back(), key, epoch, payload};
    }
  }
  return std::nullopt;
}

StolenSecrets::Link* StolenSecrets::find_link(NodeId first, NodeId second) {
  const auto entry = links_.find(std::minmax(first, second));
  return entry == links_.end() ? nullptr : &entry->second;
}

void StolenSecrets::analyze_handshake(const Frame& frame) {
  const FrameHeader& header = frame.header;
  const auto fields = parse_handshake_fields(frame);
  if (!fields) return;
  Link& link = links_[std::minmax(header.source, header.destination)];
  const auto receiver = identities_.find(header.destination);
  if (!link.static_secret && fields->certificate && receiver != identities_.end()) {
    link.static_secret =
        derive_static_secret(crypto_, receiver->second, fields->certificate->public_key);
  }

  const HandshakeParty sender{header.source, fields->nonce};
  if (header.type != FrameType::kHello) derive_session(link, sender, frame);
  std::erase_if(link.parties,
                [&](const HandshakeParty& party) { return party.nonce == sender.nonce; });
  if (link.parties.size() == kMaxPartyCount) link.parties.erase(link.parties.begin());
  link.parties.push_back(sender);
}

void StolenSecrets::derive_session(Link& link, const HandshakeParty& sender, const Frame& frame) {
  if (!link.static_secret) return;
  const ByteView unsigned_frame = frame.bytes.first(frame.bytes.size() - kTagBytes);
  for (const HandshakeParty& party : link.parties) {
    if (party.id == sender.id) continue;
    const LinkSession session = derive_link_session(crypto_, *link.static_secret, sender, party);
    const Tag tag = compute_handshake_tag(crypto_, session, unsigned_frame);
    if (!std::ranges::equal(tag, frame.bytes.last(kTagBytes))) continue;
    if (std::ranges::count(link.sessions, session.control_key, &LinkSession::control_key) == 0) {
      link.sessions.push_back(session);
      peers_[{sender.id, get_short_id(party.id)}].insert(party.id);
      peers_[{party.id, get_short_id(sender.id)}].insert(sender.id);
    }
    return;
  }
}

void StolenSecrets::analyze_status(const Frame& frame) {
  const auto opened = open_frame(frame);
  if (!opened) return;
  const auto status = parse_status(opened->payload);
  if (!status || !status->key) return;
  const RevocationState state{status->epoch, status->digest};
  if (!identities_.contains(frame.header.source)) states_.add_state(state);
  open_wrap(opened->session,
            {frame.header.source, frame.header.destination, state, status->key->commitment},
            status->key->wrap);
}

std::vector<std::pair<ShortId, bool>> StolenSecrets::open_key_offer(const Frame& frame) {
  const NodeId sender = frame.header.source;
  const KeyOffer offer = parse_key_offer(frame).value_or(KeyOffer{});
  std::vector<std::pair<ShortId, bool>> results;
  for (const KeyOffer::Wrap& entry : offer.wraps) {
    const auto receivers = peers_.find({sender, entry.receiver});
    if (receivers == peers_.end()) continue;
    const bool is_opened = std::ranges::any_of(receivers->second, [&](NodeId receiver) {
      return open_offered_wrap(sender, receiver, offer, entry.wrap);
    });
    results.emplace_back(entry.receiver, is_opened);
  }
  return results;
}

bool StolenSecrets::open_offered_wrap(NodeId sender, NodeId receiver, const KeyOffer& offer,
                                      const KeyWrap& wrap) {
  for (const StateDigest& digest : states_.find_digests(offer.epoch)) {
    const RevocationState state{offer.epoch, digest};
    for (const LinkSession& session : find_link(sender, receiver)->sessions) {
      if (open_wrap(session, {sender, receiver, state, offer.commitment}, wrap)) return true;
    }
  }
  return false;
}

bool StolenSecrets::open_wrap(const LinkSession& session, const WrapContext& context,
                              const KeyWrap& wrap) {
  const auto key = unwrap_key(crypto_, session.pairwise_key, context, wrap);
  if (!key) return false;
  const bool is_genuine = !identities_.contains(context.sender);
  for (const NodeId id : {context.sender, context.receiver}) {
    if (identities_.contains(id)) add_epoch_key(*key, context.state.digest, id, is_genuine);
  }
  return true;
}

}  // namespace fieldmesh::harness
