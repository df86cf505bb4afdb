// Everything that follows from stolen device keys and recorded frames: the sessions of every link
// that has a stolen end, and each epoch key that was wrapped on one of those links.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/epoch/key_offer.h"
#include "core/link/link_keys.h"
#include "harness/adversary/candidate_states.h"

namespace fieldmesh::harness {

struct StolenEpochKey {
  EpochKey key;
  StateDigest state_digest{};
  /// The stolen nodes each of which suffices to obtain the key.
  std::set<NodeId> holders;
  /// False while only thieves have sent it, as with a key that an attack generated.
  bool is_genuine = false;
};

struct OpenedFrame {
  /// Valid until the next non-const call. The thief may use its send_counter, which starts at 0.
  LinkSession& session;
  SymmetricKey key;
  std::optional<Epoch> epoch;  // Absent for the control key.
  LinkPayload payload;
};

class StolenSecrets {
 public:
  explicit StolenSecrets(Crypto& crypto) : crypto_(crypto) {}
  StolenSecrets(Crypto& crypto, const StolenSecrets& source);

  void add_identity(const Identity& identity) { identities_[identity.get_id()] = identity; }
  void set_initial_log(const RevocationState& state, const MemoryFlash& flash) {
    states_.set_initial_log(state, flash);
  }
  void add_order(const RootPublicKey& root_key, ByteView order) {
    states_.add_order(crypto_, root_key, order);
  }
  void add_epoch_key(const EpochKey& key, const StateDigest& state_digest, NodeId holder,
                     bool is_genuine = true);
  /// Returns the keys that have been added or gained a holder since the last call.
  std::vector<StolenEpochKey> take_changed_keys();
  /// Derives what `frame` discloses. The frames of each link must arrive in their original order.
  void analyze_frame(const Frame& frame);

  const std::map<NodeId, Identity>& get_identities() const { return identities_; }
  const std::map<KeyCommitment, StolenEpochKey>& get_epoch_keys() const { return epoch_keys_; }
  const std::vector<const StolenEpochKey*>& get_genuine_keys() const { return genuine_keys_; }
  bool has_stolen_end(const FrameHeader& header) const;
  /// Returns the keys whose id is `id`.
  std::vector<const StolenEpochKey*> find_epoch_keys(KeyId id) const;
  std::vector<LinkSession> list_sessions() const;

  /// Returns the session that the link established or used last.
  LinkSession* find_session(NodeId first, NodeId second);
  /// Opens a sealed unicast frame.
  std::optional<OpenedFrame> open_frame(const Frame& frame);
  /// Returns the receiver of each wrap on a link that has a stolen end, and whether it opened.
  std::vector<std::pair<ShortId, bool>> open_key_offer(const Frame& frame);

 private:
  struct Link {
    std::optional<SymmetricKey> static_secret;
    /// Both are ordered by last use, the most recent last.
    std::vector<HandshakeParty> parties;
    std::vector<LinkSession> sessions;
  };

  Link* find_link(NodeId first, NodeId second);
  void analyze_handshake(const Frame& frame);
  void derive_session(Link& link, const HandshakeParty& sender, const Frame& frame);
  void analyze_status(const Frame& frame);
  bool open_offered_wrap(NodeId sender, NodeId receiver, const KeyOffer& offer,
                         const KeyWrap& wrap);
  bool open_wrap(const LinkSession& session, const WrapContext& context, const KeyWrap& wrap);

  Crypto& crypto_;
  std::map<NodeId, Identity> identities_;
  std::map<std::pair<NodeId, NodeId>, Link> links_;  // By the lower id, then the higher.
  /// The other ends of those links, by one end and the other's short id.
  std::map<std::pair<NodeId, ShortId>, std::set<NodeId>> peers_;
  CandidateStates states_;
  std::map<KeyCommitment, StolenEpochKey> epoch_keys_;
  /// An index, because attacks add thousands of other keys.
  std::vector<const StolenEpochKey*> genuine_keys_;
  std::set<KeyCommitment> changed_commitments_;
};

}  // namespace fieldmesh::harness
