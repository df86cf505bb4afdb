#include "pump/summary_exchange.h"

#include <utility>

#include "pump/pump_limits.h"

namespace fieldmesh {

bool PumpReport::has_own_confirmation(NodeId controller, const StateDigest& state) const {
  const TableEntry* entry = find_table_entry(controllers, controller);
  return table_digest == state && entry != nullptr && entry->value == TableEntry::kConfirmed;
}

SummaryExchange::SummaryExchange(const PumpContext& context, SummarySource source,
                                 HeardDevices heard_devices)
    : context_(context),
      heard_devices_(std::move(heard_devices)),
      signer_(context.identity.private_key),
      overlay_(context, signer_.get_verification_key(), *this),
      freshness_(context),
      publisher_(context, std::move(source), signer_, overlay_, freshness_) {
  own_report_.pump_id = context.identity.get_id();
  own_report_.has_checked_table = true;
  heard_devices_.get_reporters().visit_entries(kNoNode, [this](NodeId id, NodeId reporter) {
    if (id == reporter && !context_.is_either_revoked(id)) SummaryExchange::handle_pump(id);
    return true;
  });
}

void SummaryExchange::set_listed_pumps(const std::map<NodeId, NodeId>& pump_ids) {
  std::map<NodeId, ConfirmationTable> tables;
  for (const auto& [id, pump_id] : pump_ids) {
    if (pump_id != kNoNode) tables[pump_id].push_back({id});
  }
  std::vector<ByteVector> contents;
  contents.reserve(tables.size());
  for (const auto& [pump_id, table] : tables) contents.push_back(encode_table_changes({}, table));
  overlay_.get_attachments().pin_contents(std::move(contents));
  freshness_.set_listed_pump_count(static_cast<int>(tables.size()));
  publisher_.set_listed_table(std::move(tables[own_report_.pump_id]));
  handle_attachment();
}

void SummaryExchange::handle_segment(NodeId origin, ByteView segment) {
  overlay_.handle_segment(origin, segment);
}

void SummaryExchange::handle_state_change() {
  std::erase_if(peers_, [this](const auto& entry) {
    if (!context_.is_either_revoked(entry.first)) return false;
    freshness_.remove_pump(entry.first);
    return has_new_ids_ = true;
  });
  overlay_.handle_state_change();
  if (publisher_.handle_state_change()) {
    snapshot_at_ = get_time();
    for (const auto& [id, peer] : peers_) adopt_order_time(peer);
    wake_at_ = get_time() + kPathWakeInterval;
  }
  state_changed_at_ = get_time();
  ++revision_;
}

void SummaryExchange::handle_pump(NodeId pump_id) {
  heard_devices_.add_pump(pump_id);
  freshness_.add_pump(pump_id);
  peers_[pump_id].report.pump_id = pump_id;
  ++revision_;
}

void SummaryExchange::handle_summary(const SignedSummary& signed_summary) {
  const Summary& summary = signed_summary.summary;
  if (summary.pump_id == own_report_.pump_id) return publisher_.skip_version(summary.version);
  freshness_.handle_summary(signed_summary);
  Peer& peer = peers_.at(summary.pump_id);
  PumpReport& report = peer.report;
  copy_contact(report);
  if (std::exchange(peer.clock_id, summary.clock_id) != summary.clock_id || !report.digest) {
    peer.has_table_of_boot = false;
    has_new_ids_ = true;
  }
  report.digest = summary.digest;
  if (summary.is_urgent) {
    peer.completed_digest = summary.digest;
    context_.observer.on_rotation_completed(summary.pump_id);
  }
  report.is_unconfirmed = summary.is_unconfirmed;
  const Duration age = get_time() - report.heard_at.value_or(get_time());
  report.clock_offset =
      get_wall_time() - std::chrono::floor<WallTime::duration>(age) - summary.signed_at;
  const bool has_snapshot = summary.state_changed_at != WallTime{};
  report.state_changed_at = has_snapshot ? std::optional(summary.state_changed_at) : std::nullopt;
  report.listening_since = has_snapshot ? std::optional(summary.listening_since) : std::nullopt;
  peer.ordered_at.reset();
  // Both times are rounded down to a second.
  if (has_snapshot)
    peer.ordered_at = get_wall_time() - (summary.signed_at - summary.state_changed_at) + 1s;
  adopt_order_time(peer);
  for (const NodeId id : summary.missing_ids) {
    if (id != own_report_.pump_id) heard_devices_.add_missing_device(id);
  }
  apply_table(peer, summary);
  apply_status(peer, summary);
  ++revision_;
}

void SummaryExchange::handle_attachment() {
  for (auto& [id, peer] : peers_) {
    const SignedSummary* latest = overlay_.find_summary(id);
    if (latest == nullptr) continue;
    apply_table(peer, latest->summary);
    apply_status(peer, latest->summary);
  }
  ++revision_;
}

void SummaryExchange::handle_link_loss(NodeId /*pump_id*/) { freshness_.start_roll_call(); }

void SummaryExchange::apply_table(Peer& peer, const Summary& summary) {
  const ByteVector* content = overlay_.get_attachments().find_content(summary.table);
  const ByteVector* patch = overlay_.get_attachments().find_content(summary.table_patch);
  if (!summary.has_table || content == nullptr || patch == nullptr ||
      std::exchange(peer.table_version, summary.version) == summary.version)
    return;
  PumpReport& report = peer.report;
  if (peer.table != summary.table || peer.table_patch != summary.table_patch ||
      peer.table_changes != summary.table_changes) {
    std::optional<ConfirmationTable> table{std::in_place};
    for (const ByteVector* changes : {content, patch, &summary.table_changes}) {
      if (table) table = apply_table_changes(*table, *changes);
    }
    if (!table) return;
    has_new_ids_ |=
        !std::ranges::equal(*table, report.controllers, {}, &TableEntry::id, &TableEntry::id);
    for (const TableEntry& entry : *table) {
      if (entry.id != report.pump_id && entry.id != own_report_.pump_id)
        heard_devices_.add_controller(entry.id, report.pump_id,
                                      entry.value == TableEntry::kConfirmed);
    }
    report.controllers = *std::move(table);
    peer.table = summary.table;
    peer.table_patch = summary.table_patch;
    peer.table_changes = summary.table_changes;
  }
  has_new_ids_ |= !std::exchange(peer.has_table_of_boot, true);
  if (std::exchange(report.table_digest, summary.digest) != summary.digest || summary.is_urgent)
    report.table_received_at = get_time();
}

void SummaryExchange::apply_status(Peer& peer, const Summary& summary) {
  const ByteVector* content = overlay_.get_attachments().find_content(summary.status);
  if (content == nullptr) return;
  if (std::exchange(peer.status, summary.status) != summary.status)
    peer.report.status = parse_pump_status(*content);
  if (peer.report.heard_at && !summary.is_status_outdated)
    peer.report.status_at = peer.report.heard_at;
}

bool SummaryExchange::is_listed(NodeId id) const {
  return find_table_entry(publisher_.get_table(), id) != nullptr ||
         std::ranges::any_of(peers_, [id](const auto& entry) { return entry.second.lists_id(id); });
}

bool SummaryExchange::is_missing(NodeId id, NodeId reporter) const {
  if (const auto entry = peers_.find(reporter); entry != peers_.end()) {
    const Peer& peer = entry->second;
    const bool has_summary = peer.report.digest.has_value();
    // The overlay passes on every pump that has a summary. Without one, the reporter itself is
    // missing, which withholds the answer until its table can be compared.
    if (id == reporter ? has_summary : !has_summary || peer.lists_id(id)) return false;
  }
  return !is_listed(id) && !context_.revocations.is_revoked(id);
}

std::vector<NodeId> SummaryExchange::list_missing_ids() const {
  std::vector<NodeId> ids;
  heard_devices_.get_reporters().visit_entries(kNoNode, [&](NodeId id, NodeId reporter) {
    if (is_missing(id, reporter)) ids.push_back(id);
    return ids.size() < kMaxMissingIdCount;
  });
  return ids;
}

void SummaryExchange::adopt_order_time(const Peer& peer) {
  std::optional<ContactSnapshot>& snapshot = publisher_.get_snapshot();
  if (!snapshot || !peer.ordered_at || peer.report.digest != snapshot->digest) return;
  // Without this margin, the drift between two clocks would lower the time at each exchange.
  const auto drift = (get_wall_time() - *peer.ordered_at) / (1'000'000 / (2 * kMaxClockDriftPpm));
  snapshot->ordered_at = std::min(snapshot->ordered_at, *peer.ordered_at + drift);
}

void SummaryExchange::copy_contact(PumpReport& report) {
  const PumpContact& contact = freshness_.get_contact(report.pump_id);
  static_cast<PumpContact&>(report) = contact;
  std::optional<ContactSnapshot>& snapshot = publisher_.get_snapshot();
  if (!snapshot) return;
  std::map<NodeId, WallTime>& silent_pumps = snapshot->silent_pumps;
  if (!contact.unreachable_since) {
    if (contact.heard_at) silent_pumps.erase(report.pump_id);
    return;
  }
  const WallTime now = get_wall_time();
  if (const auto entry = silent_pumps.find(report.pump_id); entry != silent_pumps.end()) {
    // An earlier boot may have found it silent.
    report.unreachable_since =
        std::min(*contact.unreachable_since, get_time() - (now - entry->second));
  } else if (contact.unreachable_since < snapshot_at_) {
    silent_pumps[report.pump_id] =
        now - std::chrono::floor<WallTime::duration>(get_time() - *contact.unreachable_since);
  }
}

void SummaryExchange::update_contacts() {
  freshness_.run_timers();
  const Instant overdue_before = get_time() - 2 * freshness_.get_timeout();
  const bool is_state_overdue = state_changed_at_ && *state_changed_at_ < overdue_before;
  if (is_state_overdue) state_changed_at_.reset();
  for (auto& [id, peer] : peers_) {
    // Stolen pumps may withhold the summary, or the pump may have failed.
    if (is_state_overdue && peer.report.digest != context_.revocations.get_state().digest)
      freshness_.challenge_pump(id, get_time());
    const PumpContact& contact = freshness_.get_contact(id);
    const bool has_changed = contact.unreachable_since !=
                             std::exchange(peer.unreachable_since, contact.unreachable_since);
    if (has_changed) ++revision_;
    copy_contact(peer.report);
    const bool is_overdue = contact.challenged_at && contact.challenged_at < overdue_before;
    const bool has_route = context_.network.get_route_cost(id) > 0;
    if (has_route ? (contact.unreachable_since ? has_changed : is_overdue)
                  : contact.unreachable_since &&
                        contact.unreachable_since < get_time() - kPumpSearchDelay)
      overlay_.open_direct_link(id);
  }
}

void SummaryExchange::wake_paths() {
  std::vector<NodeId> awaited_ids;
  if (!publisher_.has_published_result()) awaited_ids.push_back(own_report_.pump_id);
  for (const auto& [id, peer] : peers_) {
    if (!peer.report.unreachable_since &&
        peer.completed_digest != context_.revocations.get_state().digest)
      awaited_ids.push_back(id);
  }
  wake_at_ = kNever;
  if (awaited_ids.empty() || snapshot_at_ < get_time() - overlay_.get_max_wake_time()) return;
  overlay_.wake_paths(awaited_ids);
  wake_at_ = get_time() + kPathWakeInterval;
}

void SummaryExchange::run_timers() {
  const bool is_check_due = !peers_.empty() && get_time() >= check_at_;
  if (is_check_due) {
    check_at_ = get_time() + kSummaryInterval;
    update_contacts();
    const std::size_t own_id_count = publisher_.get_table().size();
    has_new_ids_ |= std::exchange(own_id_count_, own_id_count) != own_id_count;
  }
  // An echo tells its pump that the missing ids take its table into account.
  if (has_new_ids_ && (freshness_.is_summary_due() || is_check_due)) {
    has_new_ids_ = false;
    publisher_.set_missing_ids(list_missing_ids());
  }
  publisher_.run_timers();
  if (get_time() >= wake_at_) wake_paths();
  overlay_.run_timers();
}

Instant SummaryExchange::get_deadline() const {
  return std::min({overlay_.get_deadline(), publisher_.get_deadline(), wake_at_});
}

std::vector<const PumpReport*> SummaryExchange::list_reports() const {
  std::vector<const PumpReport*> reports{&own_report_};
  for (const auto& [id, peer] : peers_) reports.push_back(&peer.report);
  return reports;
}

void SummaryExchange::refresh_status(NodeId pump_id) {
  if (pump_id != own_report_.pump_id) return;
  own_report_.status = publisher_.build_status();
  own_report_.status_at = get_time();
}

void SummaryExchange::refresh_reports() {
  own_report_.table_digest = publisher_.get_table_digest();
  own_report_.digest = context_.revocations.get_state().digest;
  own_report_.controllers = publisher_.get_table();
  own_report_.heard_at = get_time();
  if (const auto& snapshot = publisher_.get_snapshot()) {
    own_report_.state_changed_at = snapshot->ordered_at;
    own_report_.listening_since = snapshot->listening_since;
  }
  for (auto& [id, peer] : peers_) {
    copy_contact(peer.report);
    const SignedSummary* latest = overlay_.find_summary(id);
    if (latest == nullptr) continue;
    const std::vector<NodeId>& missing_ids = latest->summary.missing_ids;
    // Once an id of a full list has returned, that pump names the next one.
    peer.report.has_checked_table =
        peer.report.heard_at &&
        (missing_ids.size() < kMaxMissingIdCount ||
         std::ranges::none_of(missing_ids, [this](NodeId missing) { return is_listed(missing); }));
  }
}

void SummaryExchange::challenge_pumps(Instant time) {
  for (const auto& [id, peer] : peers_) freshness_.challenge_pump(id, time);
}

}  // namespace fieldmesh
