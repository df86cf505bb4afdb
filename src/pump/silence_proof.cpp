#include "pump/silence_proof.h"

#include "pump/silence_limits.h"

namespace fieldmesh {
namespace {

/// A pump that has the state.
struct Listener {
  NodeId id{};
  const OrderEvidence* evidence = nullptr;
  /// The longest time by which it may have got the order after the first pump.
  Duration lag{};
};

std::optional<WallTime> find_order_time(const ContactSnapshot& snapshot,
                                        std::span<const NodeId> revoked_ids) {
  WallTime time = snapshot.find_first_order_time();
  for (const NodeId id : revoked_ids) {
    const auto revocation = std::ranges::find_if(snapshot.revocations, [id](const auto& entry) {
      return std::ranges::binary_search(entry.ids, id);
    });
    if (revocation == snapshot.revocations.end()) return std::nullopt;
    time = std::min(time, revocation->earliest_at);
  }
  return time;
}

/// Returns nothing if a pump with the state lacks evidence, or if the time of that is unknown.
std::vector<Listener> list_listeners(const ContactSnapshot& snapshot,
                                     std::span<const PumpReport* const> reports,
                                     WallTime order_time) {
  std::vector<Listener> listeners;
  for (const PumpReport* report : reports) {
    if (report->digest != snapshot.digest && report->table_digest != snapshot.digest) continue;
    if (report->digest != report->table_digest || !report->evidence) return {};
    WallTime stored_at = snapshot.ordered_at;
    if (report != reports.front()) {
      const auto order = snapshot.peer_orders.find(report->pump_id);
      if (order == snapshot.peer_orders.end() ||
          order->second.snapshot_id != report->evidence->ordered_at)
        return {};
      stored_at = order->second.latest_at;
    }
    listeners.push_back({report->pump_id, &*report->evidence, stored_at - order_time});
  }
  return listeners;
}

bool is_silent_for_all(std::span<const Listener> listeners, NodeId pump_id) {
  return std::ranges::all_of(listeners, [pump_id](const Listener& listener) {
    const TableEntry* entry = find_table_entry(listener.evidence->silent_pumps, pump_id);
    return entry != nullptr &&
           std::chrono::seconds{entry->value} >= kMinPumpSilenceTime + listener.lag;
  });
}

SilenceProof prove_from_snapshots(const ContactSnapshot& snapshot,
                                  std::span<const PumpReport* const> reports,
                                  std::span<const NodeId> revoked_ids) {
  const std::optional<WallTime> order_time = find_order_time(snapshot, revoked_ids);
  if (!order_time) return {};
  const std::vector<Listener> listeners = list_listeners(snapshot, reports, *order_time);
  const auto has_listened = [&listeners](Duration time) {
    return std::ranges::all_of(listeners, [time](const Listener& listener) {
      return listener.evidence->listening_time >= time + listener.lag;
    });
  };
  if (listeners.empty() || !has_listened(kControllerSilenceTime)) return {};

  SilenceProof proof{.is_complete = true};
  // This pump's copy of the table of a pump that only others have heard may be of any age.
  bool has_outdated_table = false;
  const auto add_absent_pump = [&](NodeId id, bool was_silent_here) {
    const bool is_silent = is_silent_for_all(listeners, id);
    if (is_silent && std::ranges::count(snapshot.unreachable_pump_ids, id) != 0) {
      proof.silent_pump_ids.insert(id);
    } else {
      proof.is_complete = false;
      has_outdated_table |= was_silent_here && !is_silent;
    }
  };
  for (const PumpReport* report : reports) {
    if (report->digest != snapshot.digest) {
      add_absent_pump(report->pump_id,
                      find_table_entry(snapshot.silent_pumps, report->pump_id) != nullptr);
    }
  }
  for (const auto& [id, pump] : snapshot.revoked_pumps) {
    if (pump.revoked_at + kControllerSilenceTime >= *order_time)
      add_absent_pump(id, pump.was_silent);
  }

  const Duration silence_time =
      proof.is_complete ? kControllerSilenceTime
                        : compute_unobserved_silence_time(
                              static_cast<int>(reports.size() + snapshot.revoked_pumps.size()));
  if (has_outdated_table || !has_listened(silence_time)) return proof;
  for (const Listener& listener : listeners) {
    const Duration age = silence_time + listener.lag;
    proof.silence_limits[listener.id] =
        listener.evidence->ordered_at -
        std::chrono::ceil<WallTime::duration>(age + compute_time_tolerance(age));
  }
  return proof;
}

}  // namespace

bool SilenceProof::was_silent(NodeId pump_id, const TableEntry& entry) const {
  if (settled_ids && !std::ranges::binary_search(*settled_ids, entry.id)) return false;
  const auto limit = silence_limits.find(pump_id);
  if (limit == silence_limits.end()) return is_informed(pump_id);
  return !entry.is_confirmed() && entry.get_last_seen_time() < limit->second;
}

SilenceProof prove_silence(const ContactSnapshot& snapshot,
                           std::span<const PumpReport* const> reports,
                           std::span<const NodeId> revoked_ids) {
  SilenceProof direct_proof = prove_from_snapshots(snapshot, reports, revoked_ids);
  if (revoked_ids.empty() || !direct_proof.silence_limits.empty()) return direct_proof;
  SilenceProof proof = prove_from_snapshots(snapshot, reports, {});
  for (const NodeId id : revoked_ids) {
    const ContactSnapshot::SettledSilence* silence = snapshot.find_settled_silence(id);
    const auto has_listened = [silence](const auto& limit) {
      return std::ranges::binary_search(silence->listener_ids, limit.first);
    };
    if (silence == nullptr || proof.silence_limits.empty() ||
        !std::ranges::all_of(proof.silence_limits, has_listened))
      return direct_proof;
    if (!proof.settled_ids) proof.settled_ids = silence->silent_ids;
    std::erase_if(*proof.settled_ids, [silence](NodeId device) {
      return !std::ranges::binary_search(silence->silent_ids, device);
    });
  }
  return proof;
}

std::optional<ContactSnapshot::SettledSilence> settle_silence(
    const ContactSnapshot& snapshot, std::span<const PumpReport* const> reports,
    const ContactSnapshot::Revocation& revocation, std::span<const NodeId> unheard_ids) {
  const SilenceProof proof = prove_from_snapshots(snapshot, reports, revocation.ids);
  if (!proof.is_complete || proof.silence_limits.empty()) return std::nullopt;
  std::set<NodeId> ids = proof.silent_pump_ids;
  ids.insert(unheard_ids.begin(), unheard_ids.end());
  for (const bool is_adding : {true, false}) {
    for (const PumpReport* report : reports) {
      for (const TableEntry& entry : report->controllers) {
        const bool was_silent = proof.was_silent(report->pump_id, entry);
        if (is_adding && was_silent) ids.insert(entry.id);
        if (!is_adding && !was_silent) ids.erase(entry.id);
      }
    }
  }
  ContactSnapshot::SettledSilence silence{revocation.ids, {ids.begin(), ids.end()}};
  silence.silent_ids.resize(std::min(ids.size(), kMaxSettledIdCount));
  for (const auto& [id, limit] : proof.silence_limits) silence.listener_ids.push_back(id);
  return silence;
}

}  // namespace fieldmesh
