// Bounds the key replacements within one state.
//
// An insider can generate keys of ever better rank, and looks like an honest relay. Honest keys
// compete for a few seconds, so a node replaces its key freely during one short period. A later key
// must be stable: two neighbours show it, or one still does after a while. An honest key always
// gets there, so the mesh agrees, whereas an insider that keeps changing its key never does. One
// that waits each time runs into a quota, beyond which each further key must last twice as long as
// the one before. The quota may be that of an honest relay, so it must not end the replacements.
#pragma once

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

class ReplacementLimiter {
 public:
  /// `sender` has wrapped a key that is better than the adopted one. Returns true to adopt it.
  [[nodiscard]] bool admit_key(NodeId sender, const KeyCommitment& commitment, Instant now,
                               Duration reply_timeout);
  /// Returns a neighbour whose refused key would be stable by `now`, once for each such key.
  NodeId take_due_sender(Instant now);
  Instant get_deadline() const;
  /// Returns a neighbour that has shown several keys which did not become stable, or kNoNode.
  NodeId get_suspect() const;

 private:
  struct Sender {
    NodeId id{};
    KeyCommitment commitment{};  // Of the last better key that it has shown.
    Instant stable_at{};
    bool needs_query = false;
    std::uint8_t unstable_count = 0;
    std::uint8_t admitted_count = 0;
  };

  Sender& find_or_add_sender(NodeId id);

  Instant free_until_ = kNever;
  int free_count_ = 0;
  /// By id, so that a new session brings no new quota.
  StaticVector<Sender, kNeighborCapacity> senders_;
};

}  // namespace fieldmesh
