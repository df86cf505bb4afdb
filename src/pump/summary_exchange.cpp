#include "pump/summary_exchange.h"

#include <utility>

#include "pump/silence_limits.h"

namespace fieldmesh {
namespace {

/// `signed_at` is on this pump's wall clock. The clock of a table stands apart from its pump's if
/// that has stepped since the order.
WallTime::duration compute_table_offset(const std::optional<OrderEvidence>& evidence,
                                        WallTime signed_at, WallTime::duration clock_offset) {
  if (!evidence || !evidence->age) return clock_offset;
  const auto offset =
      signed_at - std::chrono::floor<WallTime::duration>(*evidence->age) - evidence->ordered_at;
  return std::chrono::abs(offset - clock_offset) < 2s ? clock_offset : offset;
}

/// Applies each list of changes in turn to the empty table.
std::optional<ConfirmationTable> decode_table(std::initializer_list<const ByteVector*> changes) {
  std::optional<ConfirmationTable> table{std::in_place};
  for (const ByteVector* bytes : changes) {
    if (table) table = apply_table_changes(*table, *bytes);
  }
  return table;
}

}  // namespace

SummaryExchange::SummaryExchange(const PumpContext& context, SummarySource source,
                                 HeardDevices heard_devices)
    : context_(context),
      source_(std::move(source)),
      heard_devices_(std::move(heard_devices)),
      census_(context.identity.get_id(), context.revocations, heard_devices_),
      signer_(context.identity.private_key),
      overlay_(context, signer_.get_verification_key(), *this),
      freshness_(context),
      contacts_(context, source_, freshness_),
      publisher_(context, source_, signer_, overlay_, freshness_, contacts_,
                 {std::bind_front(&SummaryExchange::complete_census, this),
                  std::bind_front(&SummaryExchange::is_confirmed_elsewhere, this)}) {
  own_report_.pump_id = context.identity.get_id();
  own_report_.has_checked_table = own_report_.has_same_devices = true;
  own_report_.clock_offset = WallTime::duration{};
  heard_devices_.get_reporters().visit_entries(kNoNode, [this](NodeId id, NodeId reporter) {
    if (id == reporter && !context_.is_either_revoked(id)) SummaryExchange::handle_pump(id);
    return true;
  });
}

void SummaryExchange::set_listed_pumps(const std::map<NodeId, NodeId>& pump_ids) {
  std::map<NodeId, ConfirmationTable> tables;
  std::vector<NodeId> ids;
  for (const auto& [id, pump_id] : pump_ids) {
    if (pump_id == kNoNode) continue;
    tables[pump_id].push_back({id});
    ids.push_back(id);
  }
  census_.set_expected_ids(std::move(ids));
  std::vector<ByteVector> contents;
  contents.reserve(tables.size());
  for (const auto& [pump_id, table] : tables) contents.push_back(encode_table_changes({}, table));
  overlay_.get_attachments().pin_contents(std::move(contents));
  freshness_.set_listed_pump_count(static_cast<int>(tables.size()));
  publisher_.set_listed_table(std::move(tables[own_report_.pump_id]));
  handle_attachment();
}

void SummaryExchange::set_site_list(std::set<NodeId> listed_ids, std::set<NodeId> replaced_ids,
                                    std::set<NodeId> pump_ids) {
  census_.set_site_list(std::move(listed_ids), std::move(replaced_ids));
  listed_pump_ids_ = std::move(pump_ids);
  add_missing_pumps();
  ++revision_;
}

void SummaryExchange::add_missing_pumps() {
  for (const NodeId id : listed_pump_ids_) {
    if (id != own_report_.pump_id && !peers_.contains(id) &&
        heard_devices_.get_reporters().find_pump(id) && !context_.is_either_revoked(id))
      handle_pump(id);
  }
}

void SummaryExchange::handle_segment(NodeId origin, ByteView segment) {
  detect_suspension();
  overlay_.handle_segment(origin, segment);
}

void SummaryExchange::handle_state_change() {
  const bool is_new = contacts_.handle_state_change(publisher_.get_table());
  update_reporters(publisher_.get_table_digest());
  std::erase_if(peers_, [this](const auto& entry) {
    if (!context_.is_either_revoked(entry.first)) return false;
    freshness_.remove_pump(entry.first);
    return has_new_ids_ = true;
  });
  overlay_.handle_state_change();
  if (is_new) {
    publisher_.handle_state_change();
    snapshot_at_ = get_time();
    wake_at_ = get_time() + kPathWakeInterval;
    for (const auto& [id, peer] : peers_) {
      // It has overtaken the order, so its time of arrival is the present one at the latest.
      if (peer.latest && peer.report.digest == context_.revocations.get_state().digest)
        contacts_.handle_summary(*peer.latest);
    }
  }
  state_changed_at_ = get_time();
  ++revision_;
}

void SummaryExchange::update_reporters(const StateDigest& previous_digest) {
  const RevocationLog& revocations = context_.revocations;
  std::set<NodeId> former_ids;
  for (const NodeId id : heard_devices_.list_reporters()) {
    if (!peers_.contains(id) && revocations.is_revoked(id)) former_ids.insert(id);
  }
  const auto take_over_controllers = [&](NodeId pump_id, const ConfirmationTable& table) {
    for (const TableEntry& entry : table) {
      const auto reporter = heard_devices_.get_reporters().find_pump(entry.id);
      if (entry.is_confirmed() && reporter && former_ids.contains(*reporter))
        heard_devices_.add_controller(entry.id, pump_id, /*is_confirmed=*/true);
    }
  };
  if (!former_ids.empty()) {
    take_over_controllers(own_report_.pump_id, publisher_.get_table());
    for (const auto& [id, peer] : peers_) {
      if (peer.report.table_digest == previous_digest)
        take_over_controllers(id, peer.report.controllers);
    }
  }
  const Duration silence_time = compute_unobserved_silence_time(freshness_.get_pump_count());
  for (auto& [id, peer] : peers_) {
    if (!revocations.is_revoked(id)) continue;
    heard_devices_.attribute_missing_devices(id);
    read_latest_summary(peer);
    const std::optional<WallTime::duration>& offset = peer.report.table_clock_offset;
    for (const TableEntry& entry : peer.report.controllers) {
      const bool is_recent = entry.is_confirmed() || !offset ||
                             entry.get_last_seen_time() + *offset + silence_time >= get_wall_time();
      if (is_recent && entry.id != own_report_.pump_id)
        heard_devices_.add_controller(entry.id, id, /*is_confirmed=*/true);
    }
  }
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
  // An overtaking statement goes first, so that the summary's older fields are never applied.
  take_statement(peers_.at(summary.pump_id));
  handle_record(summary, signed_summary.bytes.size());
}

void SummaryExchange::handle_statement(const SignedStatement& statement) {
  if (statement.pump_id == own_report_.pump_id) return publisher_.skip_version(statement.version);
  Peer& peer = peers_.at(statement.pump_id);
  peer.waiting_statement = statement;
  take_statement(peer);
}

void SummaryExchange::take_statement(Peer& peer) {
  if (!peer.waiting_statement) return;
  const auto summary =
      parse_statement(*peer.waiting_statement, overlay_.find_summary(peer.report.pump_id));
  if (!summary) return;
  handle_record(*summary, std::exchange(peer.waiting_statement, std::nullopt)->bytes.size());
}

void SummaryExchange::handle_record(const Summary& summary, std::size_t size) {
  const std::vector<NodeId> bounded_ids = freshness_.handle_summary(summary, size);
  if (Peer& peer = peers_.at(summary.pump_id);
      !peer.latest || summary.version > peer.latest->version)
    take_latest_record(peer, summary);
  for (const NodeId id : bounded_ids) {
    Peer& peer = peers_.at(id);
    copy_contact(peer.report);
    contacts_.handle_summary(peer.latest.value());
    apply_status(peer, peer.latest.value());
  }
  ++revision_;
}

void SummaryExchange::take_latest_record(Peer& peer, const Summary& summary) {
  if (!peer.latest || peer.latest->clock_id != summary.clock_id) {
    peer.has_table_of_boot = false;
    has_new_ids_ = true;
  }
  peer.latest = summary;
  overlay_.require_attachments(summary.pump_id, summary.list_attachments());
  peer.report.digest = summary.digest;
  peer.report.is_unconfirmed = summary.is_unconfirmed;
  if (summary.is_complete && std::exchange(peer.completed_digest, summary.digest) != summary.digest)
    context_.observer.on_rotation_completed(summary.pump_id);
  // A summary of another state cannot name every revoked reporter.
  if (summary.digest == context_.revocations.get_state().digest) {
    for (const auto& [id, value] : summary.missing_devices) {
      const NodeId reporter{value};
      const bool is_revoked = reporter != id && context_.revocations.is_revoked(reporter);
      if (id != own_report_.pump_id)
        heard_devices_.add_missing_device(id, is_revoked ? reporter : kNoNode);
    }
    if (!summary.missing_devices.empty()) add_missing_pumps();
  }
  apply_table(peer, summary);
}

void SummaryExchange::handle_attachment() {
  for (auto& [id, peer] : peers_) {
    if (!peer.latest) continue;
    apply_table(peer, *peer.latest);
    apply_status(peer, *peer.latest);
  }
  ++revision_;
}

void SummaryExchange::handle_link_loss(NodeId /*pump_id*/) { freshness_.start_roll_call(); }

void SummaryExchange::apply_table(Peer& peer, const Summary& summary) {
  const ByteVector* content = overlay_.get_attachments().find_content(summary.table);
  const ByteVector* patch = overlay_.get_attachments().find_content(summary.table_patch);
  if (!summary.has_table || peer.table_version == summary.version) return;
  if (content == nullptr || patch == nullptr) return apply_subset(peer, summary);
  peer.table_version = summary.version;
  if (peer.table != summary.table || peer.table_patch != summary.table_patch ||
      peer.table_changes != summary.table_changes) {
    auto table = decode_table({content, patch, &summary.table_changes});
    if (!table) return;
    store_table(peer, *std::move(table));
    peer.table = summary.table;
    peer.table_patch = summary.table_patch;
    peer.table_changes = summary.table_changes;
  }
  has_new_ids_ |= !std::exchange(peer.has_table_of_boot, true);
  peer.table_snapshot_id.reset();
  if (summary.evidence) peer.table_snapshot_id = summary.evidence->ordered_at;
  record_table_arrival(peer, summary);
}

void SummaryExchange::apply_subset(Peer& peer, const Summary& summary) {
  const std::optional<ConfirmedSubset>& subset = summary.confirmed_subset;
  const ByteVector* base = subset ? overlay_.get_attachments().find_content(subset->base) : nullptr;
  if (base == nullptr || std::exchange(peer.subset_version, summary.version) == summary.version)
    return;
  const auto confirmed = decode_table({base, &subset->changes});
  if (!confirmed) return;
  const PumpReport& report = peer.report;
  ConfirmationTable table =
      merge_confirmed_subset(*confirmed, report.controllers, report.table_digest == summary.digest,
                             summary.get_wall_time());
  if (table.size() > kMaxSummaryEntryCount) return;
  store_table(peer, std::move(table));
  peer.table_changes.reset();
  // The table may lack contacts, so it proves no silence.
  peer.table_snapshot_id.reset();
  record_table_arrival(peer, summary);
}

void SummaryExchange::store_table(Peer& peer, ConfirmationTable table) {
  PumpReport& report = peer.report;
  has_new_ids_ |=
      !std::ranges::equal(table, report.controllers, {}, &TableEntry::id, &TableEntry::id);
  for (const TableEntry& entry : table) {
    if (entry.id != report.pump_id && entry.id != own_report_.pump_id)
      heard_devices_.add_controller(entry.id, report.pump_id,
                                    entry.value == TableEntry::kConfirmed);
  }
  report.controllers = std::move(table);
}

void SummaryExchange::record_table_arrival(Peer& peer, const Summary& summary) {
  const bool has_new_state =
      std::exchange(peer.report.table_digest, summary.digest) != summary.digest;
  const bool was_complete = std::exchange(peer.is_table_complete, summary.is_complete);
  if (has_new_state || (summary.is_complete && !was_complete))
    peer.report.table_received_at = get_time();
}

void SummaryExchange::apply_status(Peer& peer, const Summary& summary) {
  const ByteVector* content = overlay_.get_attachments().find_content(summary.status);
  if (content == nullptr) return;
  if (std::exchange(peer.status, summary.status) != summary.status)
    peer.report.status = parse_pump_status(*content);
  if (peer.report.heard_at && !summary.is_status_outdated)
    peer.report.status_at = peer.report.heard_at;
}

bool SummaryExchange::is_confirmed_elsewhere(NodeId id) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const PumpReport& report = entry.second.report;
    const TableEntry* controller = find_table_entry(report.controllers, id);
    return controller != nullptr && controller->is_confirmed() && !report.unreachable_since &&
           report.table_digest == context_.revocations.get_state().digest;
  });
}

bool SummaryExchange::is_listed(NodeId id, bool includes_unreachable) const {
  return find_table_entry(publisher_.get_table(), id) != nullptr ||
         std::ranges::any_of(peers_, [&](const auto& entry) {
           return (includes_unreachable || !entry.second.unreachable_since) &&
                  entry.second.lists_id(id);
         });
}

bool SummaryExchange::is_missing(NodeId id, NodeId reporter, bool includes_unreachable) const {
  const auto entry = peers_.find(reporter);
  if (entry != peers_.end() && !(includes_unreachable && entry->second.unreachable_since)) {
    const Peer& peer = entry->second;
    const bool has_summary = peer.report.digest.has_value();
    // The overlay passes on every pump that has a summary. Without one, the reporter itself is
    // missing, which withholds the answer until its table can be compared.
    if (id == reporter ? has_summary : !has_summary || peer.lists_id(id)) return false;
  }
  return !is_listed(id, !includes_unreachable);
}

ConfirmationTable SummaryExchange::select_missing_devices(bool includes_unreachable) const {
  return census_.select_missing_devices(
      [&](NodeId id, NodeId reporter) { return is_missing(id, reporter, includes_unreachable); });
}

bool SummaryExchange::has_other_devices(const Peer& peer) {
  const std::optional<Summary>& latest = peer.latest;
  if (!latest || latest->digest != context_.revocations.get_state().digest) return false;
  const std::uint32_t hash = census_.get_hash(publisher_.get_table());
  return hash != latest->device_hash && hash != latest->device_hash + latest->unheard_hash;
}

void SummaryExchange::complete_census(Summary& summary) {
  summary.device_hash = census_.get_hash(publisher_.get_table());
  summary.unheard_hash = census_.compute_unheard_hash(publisher_.get_table());
  const bool is_disputed =
      summary.has_echo() && std::ranges::any_of(peers_, [this](const auto& entry) {
        return !entry.second.unreachable_since && has_other_devices(entry.second);
      });
  if (std::exchange(has_new_ids_, false) || is_disputed || !named_devices_.empty())
    named_devices_ = select_missing_devices(is_disputed);
  census_.advance_cursor(named_devices_);
  summary.missing_devices = named_devices_;
}

void SummaryExchange::copy_contact(PumpReport& report) {
  static_cast<PumpContact&>(report) = freshness_.get_contact(report.pump_id);
}

void SummaryExchange::refine_order_times() {
  std::optional<ContactSnapshot> snapshot = contacts_.get_snapshot();
  if (!snapshot) return;
  refresh_reports();
  const std::vector<const PumpReport*> reports = list_reports();
  const auto count_silent_devices = [&] {
    const SilenceProof proof = fieldmesh::prove_silence(*snapshot, reports, {});
    std::size_t count = proof.silent_pump_ids.size();
    for (const PumpReport* report : reports) {
      count += std::ranges::count_if(report->controllers, [&](const TableEntry& entry) {
        return proof.was_silent(report->pump_id, entry);
      });
    }
    return count;
  };
  const std::size_t proven_count = count_silent_devices();
  std::vector<NodeId> inexact_ids;
  for (auto& [id, order] : snapshot->peer_orders) {
    if (order.latest_at - order.earliest_at < 1s || !peers_.contains(id)) continue;
    order.earliest_at = order.latest_at;
    inexact_ids.push_back(id);
  }
  if (count_silent_devices() == proven_count) return;
  for (const NodeId id : inexact_ids)
    freshness_.challenge_pump(id, get_time(), /*needs_echo=*/true);
}

void SummaryExchange::settle_silences() {
  const std::optional<ContactSnapshot>& snapshot = contacts_.get_snapshot();
  const Instant settled_at = contacts_.get_settle_time();
  const auto is_heard = [&](const auto& entry) {
    const PumpReport& report = entry.second.report;
    return report.digest != snapshot->digest || report.heard_at >= settled_at;
  };
  if (!snapshot || get_time() < std::max(settle_at_, settled_at) ||
      !std::ranges::all_of(peers_, is_heard))
    return;
  settle_at_ = get_time() + kSettleInterval;
  for (const ContactSnapshot::Revocation& revocation : snapshot->revocations) {
    if (revocation.ids.empty() || snapshot->find_settled_silence(revocation.ids.front()) != nullptr)
      continue;
    refresh_reports();
    if (auto silence = settle_silence(*snapshot, list_reports(), revocation,
                                      census_.list_unheard_ids(publisher_.get_table())))
      contacts_.add_settled_silence(*std::move(silence));
  }
}

void SummaryExchange::detect_suspension() {
  const WallTime origin = read_wall_origin(context_);
  if (origin - std::exchange(wall_origin_, origin) <= 1s) return;
  freshness_.invalidate_clock();
  publisher_.renew_clock_id();
}

void SummaryExchange::update_contacts() {
  freshness_.run_timers();
  const Instant overdue_before = get_time() - 2 * freshness_.get_timeout();
  const bool may_repair = !freshness_.has_backlog();
  const bool is_state_overdue =
      may_repair && state_changed_at_ && *state_changed_at_ < overdue_before;
  if (is_state_overdue) {
    state_changed_at_.reset();
    refine_order_times();
  }
  for (auto& [id, peer] : peers_) {
    // Stolen pumps may withhold the summary, or the pump may have failed. A roll call that it has
    // not answered shows the same.
    if (is_state_overdue && !freshness_.find_silence_start(id) &&
        peer.report.digest != context_.revocations.get_state().digest)
      freshness_.challenge_pump(id, get_time());
    const PumpContact& contact = freshness_.get_contact(id);
    const bool has_changed = contact.unreachable_since !=
                             std::exchange(peer.unreachable_since, contact.unreachable_since);
    if (has_changed) ++revision_;
    copy_contact(peer.report);
    const bool is_overdue =
        contact.challenged_at && contact.challenged_at < overdue_before && may_repair;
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

void SummaryExchange::check_missing_devices() {
  const std::size_t own_id_count = publisher_.get_table().size();
  has_new_ids_ |= std::exchange(own_id_count_, own_id_count) != own_id_count;
  // After a full list, the others ask for further ones if they need them.
  if (!has_new_ids_ || named_devices_.size() == kMaxMissingIdCount) return;
  has_new_ids_ =
      !std::ranges::includes(named_devices_, select_missing_devices(/*includes_unreachable=*/false),
                             {}, &TableEntry::id, &TableEntry::id);
  if (has_new_ids_) publisher_.mark_outdated();
}

void SummaryExchange::run_timers() {
  detect_suspension();
  contacts_.update_listening();
  if (get_time() >= check_at_) {
    check_at_ = get_time() + kSummaryInterval;
    if (snapshot_at_ < get_time() - kSummaryInterval) contacts_.index_revocations();
    if (!peers_.empty()) {
      update_contacts();
      check_missing_devices();
    }
    settle_silences();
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
  own_report_.evidence = contacts_.make_evidence();
  own_report_.table_clock_offset = compute_table_offset(own_report_.evidence, get_wall_time(), {});
  for (auto& [id, peer] : peers_) {
    PumpReport& report = peer.report;
    copy_contact(report);
    if (!peer.latest) continue;
    report.has_checked_table = report.heard_at.has_value();
    report.has_same_devices = report.digest == own_report_.digest && !has_other_devices(peer);
    read_latest_summary(peer);
  }
}

void SummaryExchange::read_latest_summary(Peer& peer) {
  if (!peer.latest) return;
  const Summary& summary = *peer.latest;
  PumpReport& report = peer.report;
  report.evidence = summary.evidence;
  if (report.evidence && report.evidence->ordered_at != peer.table_snapshot_id)
    report.evidence.reset();
  report.clock_offset.reset();
  report.table_clock_offset.reset();
  if (!report.heard_at) return;
  const WallTime signed_at =
      get_wall_time() - std::chrono::floor<WallTime::duration>(get_time() - *report.heard_at);
  report.clock_offset = signed_at - summary.get_wall_time();
  report.table_clock_offset =
      compute_table_offset(report.evidence, signed_at, *report.clock_offset);
}

SilenceProof SummaryExchange::prove_silence(std::span<const NodeId> revoked_ids) {
  if (!revoked_ids.empty()) contacts_.index_revocations();
  const std::optional<ContactSnapshot>& snapshot = contacts_.get_snapshot();
  return snapshot ? fieldmesh::prove_silence(*snapshot, list_reports(), revoked_ids)
                  : SilenceProof{};
}

void SummaryExchange::challenge_pumps(Instant time, std::span<const NodeId> pump_ids) {
  for (const auto& [id, peer] : peers_) {
    if (pump_ids.empty() || std::ranges::count(pump_ids, id) != 0)
      freshness_.challenge_pump(id, has_other_devices(peer) ? kNever : time);
  }
}

}  // namespace fieldmesh
