#include "harness/adversary/candidate_states.h"

namespace fieldmesh::harness {
namespace {

/// Covers every subset of 6 orders. Each further order would double the count.
constexpr std::size_t kMaxLogCount = 64;

}  // namespace

void CandidateStates::add_order(Crypto& crypto, const RootPublicKey& root_key, ByteView order) {
  NullObserver observer;
  auto copies = logs_;
  for (auto& [previous_state, flash] : copies) {
    RevocationLog log(flash, crypto, root_key, observer);
    if (log.add_order(order) != OrderOutcome::kApplied) continue;
    add_state(log.get_state());
    logs_.try_emplace({log.get_state().epoch, log.get_state().digest}, flash);
  }
  while (logs_.size() > kMaxLogCount) logs_.erase(logs_.begin());
}

}  // namespace fieldmesh::harness
