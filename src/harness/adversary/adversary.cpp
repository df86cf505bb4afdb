#include "harness/adversary/adversary.h"

#include "core/epoch/key_store.h"
#include "core/storage/page_map.h"
#include "harness/adversary/secrecy_check.h"
#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

bool steals_nodes(const ScenarioEvent& event) {
  return event.action == Action::kSteal || event.action == Action::kRevoke;
}

}  // namespace

Adversary::Adversary(ScenarioRun& run)
    : run_(run),
      is_recording_(std::ranges::any_of(run.get_scenario().events, steals_nodes)),
      knowledge_(std::make_unique<Knowledge>(
          run.get_field().get_node_count(), run.issue_identity(0).root_key,
          create_random(run.get_scenario().seed, RandomStream::kAdversary))) {
  knowledge_->has_attacks = std::ranges::any_of(
      run.get_scenario().events, [](const ScenarioEvent& event) { return !event.attacks.empty(); });
  for (const ByteVector& order : run.get_past_revocations().get_orders()) {
    std::ignore = knowledge_->public_orders.add_order(order);
    knowledge_->signed_orders.push_back(order);
  }
  knowledge_->secrets.set_initial_log(knowledge_->public_orders.get_state(),
                                      knowledge_->order_flash);
}

Adversary::Adversary(const Adversary& source, radio::Random random)
    : run_(source.run_),
      is_recording_(source.is_recording_),
      knowledge_(std::make_unique<Knowledge>(*source.knowledge_, random)),
      attacks_(source.attacks_) {}

Adversary::~Adversary() = default;

Adversary& Adversary::create_replica() {
  return *replicas_.emplace_back(
      new Adversary(*this, radio::Random(knowledge_->random.draw_bits())));
}

void Adversary::synchronize_replicas() {
  const auto copy_keys = [](const std::vector<StolenEpochKey>& keys, Adversary& destination) {
    for (const auto& [key, state_digest, holders, is_genuine] : keys) {
      for (const NodeId holder : holders)
        destination.knowledge_->secrets.add_epoch_key(key, state_digest, holder, is_genuine);
    }
  };
  if (replicas_.empty()) return;
  for (const auto& replica : replicas_)
    copy_keys(replica->knowledge_->secrets.take_changed_keys(), *this);
  const std::vector<StolenEpochKey> keys = knowledge_->secrets.take_changed_keys();
  for (const auto& replica : replicas_) copy_keys(keys, *replica);
}

bool Adversary::has_attacks() const { return knowledge_->has_attacks; }

void Adversary::record_transmission(const radio::Transmission& transmission) {
  if (!is_recording_) return;
  const auto frame = parse_frame(transmission.bytes);
  // A frame with a false source is a thief's own forgery or replay.
  if (!frame || frame->header.source != run_.get_field().get_id(transmission.sender)) return;
  if (!knowledge_->recording.add_frame(transmission.sender, *frame)) return;
  knowledge_->secrets.analyze_frame(*frame);
  if (!is_handshake(frame->header.type) && !carries_wraps(frame->header.type)) return;
  for (const auto& replica : replicas_) replica->knowledge_->secrets.analyze_frame(*frame);
}

void Adversary::handle_step(const Step& step) {
  for (const auto& replica : replicas_) replica->handle_step(step);
  if (step.action == Action::kSteal) steal_nodes(step);
  if (step.move_to) knowledge_->moved_nodes.insert(step.nodes.begin(), step.nodes.end());
  if (step.action == Action::kPartition) knowledge_->is_field_partitioned = true;
  if (step.action == Action::kHeal) knowledge_->is_field_partitioned = false;
  if (step.has_order()) {
    // An order that this log refuses is refused by every node too.
    std::ignore = knowledge_->public_orders.add_order(step.order.bytes);
    knowledge_->signed_orders.push_back(step.order.bytes);
    if (is_recording_) knowledge_->secrets.add_order(knowledge_->root_key, step.order.bytes);
  }
}

void Adversary::steal_nodes(const Step& step) {
  StolenSecrets& secrets = knowledge_->secrets;
  const StateDigest& digest = knowledge_->initial_state.digest;
  std::set<NodeId> new_ids;
  for (const NodeIndex node : step.nodes) {
    if (!attacks_.insert_or_assign(node, step.attacks).second) continue;
    const Identity identity = run_.issue_identity(node);
    new_ids.insert(identity.get_id());
    secrets.add_identity(identity);
    secrets.add_epoch_key(
        bind_key(knowledge_->crypto, Epoch{0}, digest, identity.initial_epoch_key), digest,
        identity.get_id());
  }
  for (const Recording::KeyFrame& recorded : knowledge_->recording.get_key_frames()) {
    const Frame frame = parse_frame(recorded.get_bytes()).value();
    if (is_broadcast(frame.header.type) || new_ids.contains(frame.header.source) ||
        new_ids.contains(frame.header.destination)) {
      secrets.analyze_frame(frame);
    }
  }
}

void Adversary::read_flash(NodeIndex node, Flash& flash) {
  PageMap pages(flash);
  const std::optional<StoredKey> stored = KeyStore(pages).load_key();
  if (!stored) return;
  knowledge_->secrets.add_epoch_key(
      bind_key(knowledge_->crypto, stored->epoch, stored->state_digest, stored->key),
      stored->state_digest, run_.get_field().get_id(node));
}

std::optional<Epoch> Adversary::find_key_epoch(const Frame& frame) {
  const auto opened = knowledge_->secrets.open_frame(frame);
  return opened ? opened->epoch : std::nullopt;
}

void Adversary::add_results(Measurements& measurements) {
  synchronize_replicas();
  measurements.attack_attempts = attempt_counts_;
  for (const auto& replica : replicas_) {
    std::ranges::transform(measurements.attack_attempts, replica->attempt_counts_,
                           measurements.attack_attempts.begin(), std::plus{});
  }
  if (attacks_.empty()) return;
  ViolationList log;
  measurements.extra["secrecy"] = check_secrecy(*knowledge_, run_, measurements.end_time, log);
  std::ranges::copy(log.get_violations(), std::back_inserter(measurements.violations));
}

}  // namespace fieldmesh::harness
