#include "pump/settings_sender.h"

#include "pump/store_error.h"

namespace fieldmesh {
namespace {

constexpr Duration kMinRequestInterval = 4s;
constexpr Duration kMaxRequestInterval = 5min;
/// A request is sent only this soon after a contact or a change, so a dead controller costs no
/// airtime.
constexpr Duration kRequestWindow = 30s;
constexpr Duration kReportCommitDelay = 1s;
constexpr Duration kReportRetryDelay = 10s;

ByteVector encode_copy(const Settings& settings) {
  const Payload bytes = encode_settings(settings);
  return {bytes.begin(), bytes.end()};
}

/// The controller's report replaces a damaged copy.
Settings parse_copy(ByteView bytes) { return parse_settings(bytes).value_or(Settings{}); }

Settings parse_report(const SettingsRow& row) {
  return row.reported ? parse_copy(*row.reported) : Settings{};
}

}  // namespace

SettingsSender::SettingsSender(const PumpContext& context, PumpStore& store,
                               std::function<const SessionKeys*(NodeId)> find_keys,
                               std::function<bool(NodeId)> was_ever_moved)
    : context_(context),
      store_(store),
      find_keys_(std::move(find_keys)),
      was_ever_moved_(std::move(was_ever_moved)) {}

SettingsSender::Controller& SettingsSender::load_controller(NodeId id) const {
  if (const auto entry = controllers_.find(id); entry != controllers_.end()) return entry->second;
  return controllers_.emplace(id, Controller{store_.load_settings(id)}).first->second;
}

tl::expected<void, SettingsError> SettingsSender::change_settings(
    const std::set<NodeId>& controllers, const SettingChanges& changes) {
  PumpBatch batch;
  for (const NodeId id : controllers) {
    const Controller& controller = load_controller(id);
    SettingsRow row = controller.row;
    const Settings previous = parse_copy(row.desired);
    const auto desired = apply_setting_changes(previous, changes, context_.get_pump_time());
    if (!desired) return tl::unexpected(SettingsError{id});
    // A higher floor would unset the names that this pump does not know. Another pump can set one
    // below the revision of any tombstone that the controller has not reported.
    const bool evicts_undelivered = desired->floor > get_highest_revision(parse_report(row)) &&
                                    desired->floor <= get_highest_revision(previous);
    if (desired->floor > previous.floor && (!controller.is_report_current || evicts_undelivered))
      return tl::unexpected(SettingsError{id});
    row.has_dropped_values = false;
    row.desired = encode_copy(*desired);
    batch.settings.emplace(id, std::move(row));
  }
  batch.has_settings_request = true;
  if (!store_.commit_batch(batch)) return tl::unexpected(SettingsError{});
  for (auto& [id, row] : batch.settings) {
    Controller& controller = controllers_[id];
    controller.row = std::move(row);
    for (const auto& [name, value] : changes)
      controller.changed_names[name] = controller.is_report_current;
    controller.request_count = 0;
    controller.next_request_at = controller.contact_at = context_.clock.get_time();
    schedule_request(id, controller);
  }
  return {};
}

SettingsStatus SettingsSender::get_status(NodeId controller) const {
  const Controller& state = load_controller(controller);
  const SettingsRow& row = state.row;
  SettingsStatus status{.desired = parse_copy(row.desired), .reported_at = row.reported_at};
  if (row.reported) status.reported = parse_copy(*row.reported);
  if (row.has_dropped_values) {
    status.state = SettingsState::kRefused;
  } else if (state.is_applied()) {
    status.state = SettingsState::kApplied;
  } else if (!row.desired.empty() && row.reported != row.desired) {
    status.state = SettingsState::kPending;
  }
  return status;
}

void SettingsSender::handle_digest(NodeId id, Controller& controller, SettingsDigest digest) {
  const SettingsRow& row = controller.row;
  // The first two cases save a request in each session.
  for (const Settings& settings : {parse_copy(row.desired), parse_report(row), Settings{}}) {
    if (compute_settings_digest(settings) == digest) return record_report(id, controller, settings);
  }
  controller.is_report_current = false;
  controller.has_unknown_digest = true;
}

std::set<std::string> SettingsSender::list_preferred_names(NodeId id,
                                                           const Controller& controller) const {
  std::set<std::string> names;
  for (const auto& [name, was_report_current] : controller.changed_names) {
    if (was_report_current || !was_ever_moved_(id)) names.insert(name);
  }
  return names;
}

void SettingsSender::record_report(NodeId id, Controller& controller, const Settings& settings) {
  SettingsRow& row = controller.row;
  const ByteVector reported = encode_copy(settings);
  // The desired settings already cover a report that the pump has seen.
  const bool is_new = row.reported != reported;
  if (is_new) {
    const MergedSettings merged = merge_settings(
        parse_copy(row.desired), settings, parse_report(row), list_preferred_names(id, controller));
    row.desired = encode_copy(merged.settings);
    row.has_dropped_values |= merged.has_dropped_values;
  }
  if (row.desired == reported) controller.changed_names.clear();
  if (is_new || !controller.is_report_current) {
    controller.request_count = 0;
    controller.next_request_at = context_.clock.get_time();
  }
  row.reported = reported;
  row.reported_at = context_.wall_clock.get_wall_time();
  controller.is_report_current = true;
  controller.has_unknown_digest = false;
  if (!is_new || !controller.has_settings()) return;
  unstored_ids_.insert(id);
  commit_at_ = std::min(commit_at_, context_.clock.get_time() + kReportCommitDelay);
}

void SettingsSender::handle_contact(NodeId controller, const SettingsNews& news) {
  Controller* state = nullptr;
  if (!try_store_access([&] { state = &load_controller(controller); })) return;
  if (const auto* digest = std::get_if<SettingsDigest>(&news))
    handle_digest(controller, *state, *digest);
  if (const auto* report = std::get_if<ByteVector>(&news)) {
    if (const auto settings = parse_settings(*report)) record_report(controller, *state, *settings);
  }
  state->contact_at = context_.clock.get_time();
  schedule_request(controller, *state);
}

void SettingsSender::record_doubt(NodeId controller) {
  const auto entry = controllers_.find(controller);
  if (entry == controllers_.end()) return;
  entry->second.is_report_current = false;
  entry->second.changed_names.clear();
}

void SettingsSender::schedule_request(NodeId id, const Controller& controller) {
  if (controller.has_settings() && !controller.is_applied() &&
      controller.next_request_at < controller.contact_at + kRequestWindow) {
    schedule_.emplace(controller.next_request_at, id);
  }
}

Instant SettingsSender::get_deadline() const {
  if (schedule_.empty() || !context_.network.has_segment_capacity()) return commit_at_;
  return std::min(commit_at_, std::max(schedule_.begin()->first, requests_.get_available_time()));
}

void SettingsSender::run_timers() {
  const Instant now = context_.clock.get_time();
  if (commit_at_ <= now) commit_reports();
  while (get_deadline() <= now) {
    const auto [request_at, id] = schedule_.extract(schedule_.begin()).value();
    Controller& controller = controllers_.at(id);
    if (request_at == controller.next_request_at && !controller.is_applied())
      send_request(id, controller);
  }
}

void SettingsSender::send_request(NodeId id, Controller& controller) {
  const SessionKeys* keys = find_keys_(id);
  if (keys == nullptr) return;  // The next contact schedules it again.
  const Instant now = context_.clock.get_time();
  const SettingsRow& row = controller.row;
  Payload payload;
  if (row.reported != row.desired && !controller.has_unknown_digest) {
    payload = encode_settings_replacement(
        {compute_settings_digest(parse_report(row)), parse_copy(row.desired)});
  }
  requests_.consume_token(now);
  // A refusal is handled like a loss.
  std::ignore = context_.network.is_reachable(id) &&
                context_.network.send_segment(
                    id, context_.seal_unnumbered(*keys, SegmentType::kSettingsRequest, payload),
                    SegmentPriority::kNormal);
  controller.next_request_at =
      now + compute_backoff(kMinRequestInterval, controller.request_count++, kMaxRequestInterval);
  schedule_request(id, controller);
}

void SettingsSender::commit_reports() {
  PumpBatch batch;
  for (const NodeId id : unstored_ids_) batch.settings.emplace(id, controllers_.at(id).row);
  if (store_.commit_batch(batch)) unstored_ids_.clear();
  commit_at_ = unstored_ids_.empty() ? kNever : context_.clock.get_time() + kReportRetryDelay;
}

}  // namespace fieldmesh
