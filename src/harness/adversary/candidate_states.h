// The revocation states that nodes may be in. A key offer omits the digest that its wraps are bound
// to, so the adversary tries each candidate of the offer's epoch.
#pragma once

#include <map>
#include <set>

#include "core/epoch/revocation_log.h"
#include "flash/memory_flash.h"

namespace fieldmesh::harness {

struct NullObserver final : Observer {};

class CandidateStates {
 public:
  /// `flash` has the orders of `state`, with which every node starts.
  void set_initial_log(const RevocationState& state, const MemoryFlash& flash) {
    if (state.epoch == Epoch{0}) return;
    logs_ = {{{state.epoch, state.digest}, flash}};
    add_state(state);
  }
  /// Adds the states that `order` produces from subsets of the earlier orders.
  void add_order(Crypto& crypto, const RootPublicKey& root_key, ByteView order);
  void add_state(const RevocationState& state) { digests_[state.epoch].insert(state.digest); }

  const std::set<StateDigest>& find_digests(Epoch epoch) { return digests_[epoch]; }

 private:
  /// The order logs of the states with the highest epochs; at first only the empty log.
  std::map<std::pair<Epoch, StateDigest>, MemoryFlash> logs_{{{}, MemoryFlash{}}};
  std::map<Epoch, std::set<StateDigest>> digests_;
};

}  // namespace fieldmesh::harness
