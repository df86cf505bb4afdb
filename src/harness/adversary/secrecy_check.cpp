#include "harness/adversary/secrecy_check.h"

#include "core/routing/beacon.h"

namespace fieldmesh::harness {
namespace {

/// Beyond this many pairs of a secret and a frame, each frame gets a rotating share of the secrets.
constexpr std::size_t kMaxTrialCount = 2'000'000;
constexpr std::size_t kMaxTrafficKeyCount = 100'000;

struct ControlCounts {
  std::size_t tried = 0;
  std::size_t opened = 0;

  void add_result(bool is_opened) {
    ++tried;
    opened += is_opened ? 1 : 0;
  }
};

bool verify_beacon_with_stolen_key(Knowledge& knowledge, const Frame& frame) {
  return parse_beacon(frame) &&
         std::ranges::any_of(knowledge.secrets.find_epoch_keys(frame.header.key_id),
                             [&](const StolenEpochKey* stolen) {
                               return verify_beacon(knowledge.crypto, stolen->key, frame);
                             });
}

/// Returns every recorded frame that carries a wrap, and the samples of the other protected frames.
std::deque<ByteView> list_protected_frames(const Recording& recording) {
  std::deque<ByteView> frames;
  for (const Recording::KeyFrame& recorded : recording.get_key_frames()) {
    const Frame frame = parse_frame(recorded.get_bytes()).value();
    if (frame.header.type == FrameType::kStatus) frames.push_back(frame.bytes);
  }
  for (const auto& [type_and_key_id, sample] : recording.get_samples()) {
    if (is_handshake(type_and_key_id.first) || carries_wraps(type_and_key_id.first)) continue;
    for (const FrameBuffer& bytes : sample.get_frames()) frames.emplace_back(bytes);
  }
  return frames;
}

/// Opens the frames that stolen nodes were entitled to, and removes them from `frames`.
nlohmann::ordered_json run_control(Knowledge& knowledge, const Field& field,
                                   std::deque<ByteView>& frames, ScenarioTime time,
                                   ViolationList& log) {
  std::map<std::string, ControlCounts> counts{{"beacon", {}}, {"unicast", {}}, {"wrap", {}}};
  StolenSecrets& secrets = knowledge.secrets;
  // Offers come first: one may open only now that its state is known, and yield another key.
  for (const Recording::KeyFrame& recorded : knowledge.recording.get_key_frames()) {
    const Frame frame = parse_frame(recorded.get_bytes()).value();
    // A thief's own offer may be for a state that it has invented.
    if (frame.header.type != FrameType::kKeyOffer || secrets.has_stolen_end(frame.header)) continue;
    for (const auto& [receiver, is_opened] : secrets.open_key_offer(frame)) {
      // The wrap may be for an honest node that has the same short id as a stolen one.
      const auto is_honest_receiver = [&, short_id = receiver](const FieldNode& node) {
        return get_short_id(node.id) == short_id && !secrets.get_identities().contains(node.id);
      };
      if (is_opened || std::ranges::none_of(field.get_nodes(), is_honest_receiver)) {
        counts["key_offer"].add_result(is_opened);
      }
    }
  }
  std::erase_if(frames, [&](ByteView bytes) {
    const Frame frame = parse_frame(bytes).value();
    const FrameHeader& header = frame.header;
    const bool has_epoch_key = !secrets.find_epoch_keys(header.key_id).empty();
    if (header.type == FrameType::kBeacon && has_epoch_key) {
      const bool is_opened = verify_beacon_with_stolen_key(knowledge, frame);
      counts["beacon"].add_result(is_opened);
      return is_opened;
    }
    if (!secrets.has_stolen_end(header)) return false;
    if (header.type == FrameType::kStatus || (uses_traffic_key(header.type) && has_epoch_key)) {
      counts[header.type == FrameType::kStatus ? "wrap" : "unicast"].add_result(
          secrets.open_frame(frame).has_value());
    }
    return true;
  });

  nlohmann::ordered_json report;
  for (const auto& [kind, count] : counts) {
    report[kind + "_frames"] = {{"tried", count.tried}, {"opened", count.opened}};
    if (count.tried == 0 || count.opened > 0) continue;
    log.add_violation("secrecy_control", time, kNoNode,
                      "the adversary opened none of the {} {} frames whose keys it has stolen",
                      count.tried, kind);
  }
  return report;
}

std::vector<SymmetricKey> list_candidate_keys(Knowledge& knowledge) {
  std::vector<SymmetricKey> keys;
  std::vector<SymmetricKey> epoch_keys;
  for (const auto& [commitment, stolen] : knowledge.secrets.get_epoch_keys()) {
    if (!stolen.is_genuine) continue;
    epoch_keys.push_back(stolen.key.key);
    keys.push_back(stolen.key.key);
    keys.push_back(take_prefix<SymmetricKey>(knowledge.crypto.compute_hash({stolen.key.key})));
  }
  for (const LinkSession& session : knowledge.secrets.list_sessions()) {
    keys.push_back(session.control_key);
    keys.push_back(session.pairwise_key);
    if (keys.size() >= kMaxTrafficKeyCount) continue;
    for (const SymmetricKey& epoch_key : epoch_keys) {
      keys.push_back(derive_traffic_key(knowledge.crypto, session.pairwise_key, epoch_key));
    }
  }
  return keys;
}

bool try_key(Crypto& crypto, const SymmetricKey& key, const Frame& frame) {
  if (frame.header.type == FrameType::kWake) return false;  // It has no tag.
  if (frame.header.type != FrameType::kBeacon) {
    LinkPayload payload;
    return open_link_frame(crypto, key, frame, payload).has_value();
  }
  EpochKey epoch_key{.key = key};
  std::ranges::copy(encode_integer<sizeof(KeyId)>(to_underlying(frame.header.key_id)),
                    epoch_key.commitment.begin());
  return parse_beacon(frame) && verify_beacon(crypto, epoch_key, frame);
}

/// Tries the stolen secrets on `frames`, none of which they may open.
nlohmann::ordered_json run_trials(Knowledge& knowledge, const std::deque<ByteView>& frames,
                                  ScenarioTime time, ViolationList& log) {
  const std::vector<SymmetricKey> keys = list_candidate_keys(knowledge);
  const std::size_t keys_per_frame =
      std::min(keys.size(), kMaxTrialCount / (frames.size() + 1) + 1);
  std::size_t trial_count = 0;
  std::size_t opened_count = 0;
  for (const ByteView bytes : frames) {
    const Frame frame = parse_frame(bytes).value();
    for (std::size_t count = 0; count < keys_per_frame; ++count) {
      if (!try_key(knowledge.crypto, keys[trial_count++ % keys.size()], frame)) continue;
      ++opened_count;
      log.add_violation("secrecy", time, frame.header.source, "a stolen secret opens its {} frame",
                        get_frame_type_name(frame.header.type));
    }
  }
  return {{"secret_count", keys.size()},
          {"frame_count", frames.size()},
          {"tried", trial_count},
          {"opened", opened_count}};
}

/// Adds the final keys whose seals a stolen pump opens.
void open_stolen_seals(Knowledge& knowledge) {
  std::map<NodeId, SealSecret> seal_secrets;
  for (const auto& [id, identity] : knowledge.secrets.get_identities()) {
    if (const auto secret = compute_seal_secret(knowledge.crypto, identity))
      seal_secrets[id] = *secret;
  }
  if (seal_secrets.empty()) return;
  MemoryFlash flash;
  NullObserver observer;
  RevocationLog log(flash, knowledge.crypto, knowledge.root_key, observer);
  for (const ByteVector& order : knowledge.signed_orders) {
    if (!log.add_order(order)) continue;
    for (const auto& [id, secret] : seal_secrets) {
      const RevocationState& state = log.get_state();
      if (const auto key =
              open_final_key(knowledge.crypto, secret, state, parse_order(order).value()))
        knowledge.secrets.add_epoch_key(*key, state.digest, id);
    }
  }
}

/// A node whose key store is corrupt reports the provisioned key at its boot, and retires it at
/// once. Returns those reports, which are no adoptions.
std::set<const HistoryEvent*> find_unused_initial_keys(const History& history) {
  std::set<const HistoryEvent*> reports;
  std::map<NodeIndex, const HistoryEvent*> last_events;
  for (const HistoryEvent& event : history.get_events()) {
    if (event.type == EventType::kFault) continue;
    const HistoryEvent* last = std::exchange(last_events[event.node], &event);
    if (last != nullptr && last->type == EventType::kEpoch && last->value == 0 &&
        event.type == EventType::kRetire && event.value == 0)
      reports.insert(last);
  }
  return reports;
}

/// A key is bound to one state: the one that its first honest adopter had at that moment. Returns
/// the number of adopted keys that the adversary holds.
std::size_t check_adopted_keys(const StolenSecrets& secrets, ScenarioRun& run, ViolationList& log) {
  std::map<std::uint64_t, const StolenEpochKey*> unadopted_keys;
  for (const auto& [commitment, stolen] : secrets.get_epoch_keys()) {
    unadopted_keys[Reader(commitment).read_u64()] = &stolen;
  }
  History& history = run.get_history();
  history.sort_events();
  const std::set<const HistoryEvent*> unused_keys = find_unused_initial_keys(history);
  std::vector<std::vector<const HistoryEvent*>> revocations(run.get_field().get_node_count());
  std::vector<bool> is_stolen(revocations.size());
  for (const HistoryEvent& event : history.get_events()) {
    if (event.type == EventType::kRevocation) revocations[event.node].push_back(&event);
    if (event.type == EventType::kFault) {
      const Step& step = run.get_steps()[event.value];
      for (const NodeIndex node : step.nodes) {
        if (step.action == Action::kSteal) is_stolen[node] = true;
        // Each start restates the revocations that the disk holds.
        if (step.action == Action::kRestart) revocations[node].clear();
      }
    }
    if (event.type != EventType::kEpoch || is_stolen[event.node] || unused_keys.contains(&event))
      continue;
    const auto entry = unadopted_keys.extract(event.detail);
    if (!entry) continue;
    for (const HistoryEvent* revocation : revocations[event.node]) {
      for (const NodeId id : history.get_revoked_ids(*revocation)) {
        if (!entry.mapped()->holders.contains(id)) continue;
        log.add_violation("secrecy", event.time, run.get_field().get_id(event.node),
                          "adopted key {:016x} of epoch {}, which revoked node {} can obtain",
                          event.detail, event.value, id);
      }
    }
  }
  return secrets.get_epoch_keys().size() - unadopted_keys.size();
}

}  // namespace

nlohmann::ordered_json check_secrecy(Knowledge& knowledge, ScenarioRun& run, ScenarioTime end_time,
                                     ViolationList& log) {
  open_stolen_seals(knowledge);
  std::deque<ByteView> frames = list_protected_frames(knowledge.recording);
  nlohmann::ordered_json report;
  report["stolen_node_count"] = knowledge.secrets.get_identities().size();
  report["control"] = run_control(knowledge, run.get_field(), frames, end_time, log);
  report["obtained_epoch_key_count"] = check_adopted_keys(knowledge.secrets, run, log);
  report["trials"] = run_trials(knowledge, frames, end_time, log);
  return report;
}

}  // namespace fieldmesh::harness
