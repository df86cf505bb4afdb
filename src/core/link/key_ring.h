// The epoch keys that the node holds in RAM.
#pragma once

#include "core/wire/frame.h"

namespace fieldmesh {

struct EpochKey {
  Epoch epoch{};
  KeyCommitment commitment{};
  SymmetricKey key;

  KeyId get_id() const { return get_key_id(commitment); }
};

using EpochKeys = StaticVector<EpochKey, kKeysPerState>;

/// KeyManager maintains the ring; every other layer only reads it.
struct KeyRing {
  /// The keys of the node's state. The first is the adopted key and the others are its competitors.
  EpochKeys current;
  /// The keys of the previous state, accepted until the overlap ends and never sent under.
  EpochKeys previous;

  bool has_key() const { return !current.empty(); }
  const EpochKey& get_adopted_key() const { return current[0]; }

  const EpochKey* find_key(const KeyCommitment& commitment) const {
    const EpochKey* key = std::ranges::find(current, commitment, &EpochKey::commitment);
    return key == current.end() ? nullptr : key;
  }
  bool has_id(KeyId id) const {
    return std::ranges::count(current, id, &EpochKey::get_id) > 0 ||
           std::ranges::count(previous, id, &EpochKey::get_id) > 0;
  }
  /// Adds `key` unless it is present. A full ring drops its oldest competitor.
  EpochKey& insert_key(const EpochKey& key) {
    EpochKey* present = std::ranges::find(current, key.commitment, &EpochKey::commitment);
    if (present != current.end()) return *present;
    if (current.full()) current.erase(&current[1]);
    return current.push_back(key);
  }
};

}  // namespace fieldmesh
