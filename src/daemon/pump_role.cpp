#include "daemon/pump_role.h"

#include <spdlog/spdlog.h>

#include "daemon/command_order.h"
#include "daemon/database_origin.h"
#include "daemon/farm_records.h"
#include "daemon/host_clock.h"
#include "daemon/summary_methods.h"
#include "host/assignment_map.h"
#include "station/reading_cursor.h"
#include "station/schema.h"
#include "station/sqlite_pump_store.h"
#include "station/system_wall_clock.h"
#include "station/uptime_record.h"
#include "station/valve_json.h"

namespace fieldmesh::daemon {
namespace {

using std::chrono::seconds;

constexpr std::size_t kMaxRequestIdBytes = 128;
constexpr std::size_t kListedValveCommandCount = 10;
/// Fits in one line of the local socket.
constexpr std::size_t kControllerPageSize = 8192;
/// The node handles no frame while it deletes one batch (journal/station.md).
constexpr std::uint32_t kPruneBatchSize = 50;

/// Returns an empty string if the request has no `request_id`.
std::string take_request_id(Request& request) {
  const auto id = request.take_optional<std::string>("request_id");
  if (id && (id->empty() || id->size() > kMaxRequestIdBytes)) {
    throw RequestFailure(kBadRequest,
                         fmt::format("a request id must have 1 to {} bytes", kMaxRequestIdBytes));
  }
  return id.value_or("");
}

RequestFailure make_id_conflict(const std::string& request_id) {
  return {"id_conflict",
          fmt::format("request id {:?} was already used for a different command", request_id)};
}

void check_retry(const Command& first, NodeId destination, MessageKind kind,
                 bool has_same_content) {
  if (first.destination == destination && first.kind == kind && has_same_content) return;
  throw make_id_conflict(first.request_id);
}

Json mark_duplicate(Json result) {
  result["duplicate"] = true;
  return result;
}

/// The system's clock, which also converts an absolute expiry. Of two readings of a clock that was
/// set back, the later one counts.
class ExpiryConverter final : public WallClock {
 public:
  WallTime get_wall_time() override {
    update_latest_time();
    return station::get_system_time();
  }

  seconds convert_expiry(std::uint64_t expires_us) {
    const std::uint64_t now_us = client::to_microseconds(update_latest_time());
    const seconds expiry{(std::max(expires_us, now_us) - now_us) / std::micro::den};
    if (expiry > 0s) return expiry;
    throw RequestFailure(
        "expired", fmt::format("expires_us is {}, and the pump's time is {}; if its clock was "
                               "ahead, correct it and restart fieldmeshd",
                               expires_us, now_us));
  }

 private:
  /// Returns the time that the clock would show without its steps back.
  client::Timestamp update_latest_time() {
    const client::Timestamp now = get_timestamp();
    const Duration uptime = uptime_.get_time().time_since_epoch();
    started_at_ = std::max(started_at_, now - uptime);
    return started_at_ + uptime;
  }

  client::Timestamp started_at_ = get_timestamp();
  HostClock uptime_;
};

class PumpRole final : public NodeRole {
 public:
  PumpRole(const RoleContext& context, station::Database database, bool is_replaced,
           FarmRecords records, SiteListWatcher site_list, SteadyTime started_at)
      : id_(context.identity.get_id()),
        directory_(context.directory),
        site_list_(std::move(site_list)),
        command_mark_(directory_),
        order_(started_at),
        store_(std::move(database), wall_clock_),
        node_(context.platform, context.identity, context.settings, store_, wall_clock_,
              context.observer) {
    node_.set_listed_pumps(records.provisioned_pumps);
    WallTime last_contact_at{};
    for (const ControllerStatus& controller : node_.list_controllers())
      last_contact_at = std::max(last_contact_at, controller.last_seen_at);
    const RevocationLog& revocations = node_.get_revocation_log();
    const bool is_flash_outdated =
        revocations.is_flash_outdated() || revocations.get_floor().epoch < directory_.get_epoch();
    const Result<> result = is_flash_outdated && !directory_.is_restored()
                                ? directory_.record_outdated_flash()
                                : directory_.detect_unanchored_restore(last_contact_at);
    if (!result) throw std::runtime_error(result.error().message);
    store_.load_unfinished_refills();
    for (const BootRecord& boot : directory_.get_boots())
      store_.add_boot_cursor(boot.initial_cursor);
    try_store_access(
        [&] { is_replaced |= !store_.contains_command_mark(command_mark_.get_mark()); });
    is_replaced |= directory_.is_new_copy();
    is_replacement_pending_ = is_replaced;
    if (is_replaced) store_.start_cursor_range();
    node_.get_quarantine().start_quarantine(directory_.is_restored(), std::move(records));
    if (!is_replaced) return;
    node_.handle_restore();
    close_valves_in_doubt();
  }

  Node& get_node() override { return node_; }
  std::optional<std::string> get_storage_error() const override {
    if (!node_.has_storage_failure()) return store_.find_damage();
    return store_.get_commit_error();
  }
  void archive_inbox() override {
    order_.record_table(node_.get_revocation_log().get_state().assignments.get_table_in_force());
    detect_succession();
    if (!unstored_close_ids_.empty() && !node_.has_storage_failure() &&
        std::chrono::steady_clock::now() >= close_retry_at_) {
      store_restore_closes();
    }
    if (is_replacement_pending_ && unstored_close_ids_.empty() && store_.has_cursor_range() &&
        !node_.has_storage_failure() &&
        (store_.has_written_controllers() || node_.list_controllers().empty())) {
      // After a failure, the next start handles the restore again.
      if (directory_.is_new_copy()) std::ignore = directory_.mark_restore_handled();
      clear_database_replacement(directory_);
      is_replacement_pending_ = false;
    }
    save_command_mark();
    uptime_.update_record();
    update_listed_pumps();  // The next summary can fail a command that is already queued.
  }
  bool is_quarantined() override { return node_.get_quarantine().is_active(); }

  bool is_batched_method(const std::string& method) const override {
    return method == "send" || method == "valve_open" || method == "valve_close" ||
           method == "valve_cancel";
  }
  void commit_batch() override { node_.commit_commands(); }
  void await_commit(const CommitHandler& handler) override {
    node_.get_staged_commands().await_commit(
        [this, handler, uncertain_count = store_.get_uncertain_batch_count()](bool is_stored) {
          save_command_mark();  // Before the reply.
          if (is_stored) return handler(std::nullopt);
          handler(store_.get_uncertain_batch_count() == uncertain_count
                      ? SendError::kStorageFailure
                      : SendError::kOutcomeUnknown);
        });
  }
  bool is_undelivered(NodeId destination, MessageId id) const override {
    std::optional<Command> command;
    try_store_access([&] { command = store_.find_command(destination, id); });
    return command && command->kind == MessageKind::kApplication &&
           command->valve_outcome == ValveOutcome::kRefused;
  }
  Json complete_result(const std::string& method, const Json& result) const override {
    if (method != "valve_cancel") return result;
    const Json valve = encode_valve(result.at("controller"), std::nullopt);
    return result.contains("duplicate") ? mark_duplicate(valve) : valve;
  }

  std::optional<Json> execute_method(const std::string& method, Request& request) override {
    if (is_batched_method(method)) update_listed_pumps();
    if (method == "send") return send_message(request);
    if (method == "valve_open") return open_valve(request);
    // Commands keep their order, so a late close cannot cancel a newer open.
    if (method == "valve_close") return send_valve_command(request, kCloseCommand);
    if (method == "valve_cancel") return cancel_valve_commands(request);
    if (method == "valve_status") return get_valve_status(request);
    if (method == "controllers") return list_controllers(request);
    if (method == "summaries") return list_summaries(node_, request);
    if (method == "summary") return read_summary_page(node_, request);
    if (method == "heard_devices") return list_heard_devices(request);
    if (method == "confirm_restore") return confirm_restore(request);
    if (method == "cursor_ranges") return list_cursor_ranges(request);
    if (method == "request_status") return check_request_id(request);
    if (method == "prune") return prune_inbox(request);
    return std::nullopt;
  }

 private:
  void update_listed_pumps() {
    FarmRecords records = site_list_.load_changed_records();
    if (!records.provisioned_pumps.empty())
      node_.update_listed_pumps(std::move(records.provisioned_pumps));
  }

  void save_command_mark() {
    if (!is_replacement_pending_ && store_.take_command_change())
      try_store_access([this] { command_mark_.save_mark(store_.query_command_mark()); });
  }

  Json send_message(Request& request) {
    const auto destination = request.take_required<NodeId>("destination");
    const auto payload = request.take_required<ByteVector>("payload");
    const std::string request_id = take_request_id(request);
    request.reject_unknown_fields();
    if (const auto first = find_request(request_id)) {
      check_retry(*first, destination, MessageKind::kApplication,
                  std::ranges::equal(first->payload, payload));
      return mark_duplicate(client::SendResult{destination, first->id, first->created_at});
    }
    const client::Timestamp time = get_timestamp();
    const auto id = node_.stage_message(destination, payload, request_id);
    if (!id) throw RequestFailure(id.error());
    return client::SendResult{destination, *id, time};
  }

  Json open_valve(Request& request) {
    const auto duration = request.take_required<seconds>("duration_s");
    const auto expiry = request.take_optional<seconds>("expiry_s");
    const auto expires_us = request.take_optional<std::uint64_t>("expires_us");
    if (expiry && expires_us) {
      throw RequestFailure(kBadRequest, "expiry_s and expires_us exclude each other");
    }
    return send_valve_command(
        request, {ValveAction::kOpen, duration, expiry.value_or(client::kDefaultValveExpiry)},
        expires_us);
  }

  /// `expires_us` overrides `command.expiry`.
  Json send_valve_command(Request& request, ValveCommand command,
                          std::optional<std::uint64_t> expires_us = {}) {
    const auto controller = request.take_required<NodeId>("controller");
    const std::string request_id = take_request_id(request);
    const CommandOrigin origin = take_command_origin(request);
    request.reject_unknown_fields();
    const bool is_close = command.action == ValveAction::kClose;
    if (const auto first = is_close ? find_close_request(request_id) : find_request(request_id)) {
      const ValveCommand stored = make_valve_status(*first).command;
      check_retry(*first, controller, MessageKind::kValve,
                  stored.action == command.action && stored.duration == command.duration);
      return mark_duplicate(encode_new_command(*first));
    }
    if (is_close) {
      // A close counts even if it cannot be stored, because it is still sent.
      order_.record_command(controller, CommandOrder::Kind::kClose, origin);
    } else {
      order_.check_command(controller, origin);
      if (expires_us) {
        command.expiry = wall_clock_.convert_expiry(*expires_us);
      } else {
        deduct_wait(origin, command);
      }
    }
    const auto id = node_.stage_valve_command(controller, command, request_id);
    if (!id) throw RequestFailure(id.error());
    if (!is_close) order_.record_command(controller, CommandOrder::Kind::kOpen, origin);
    if (!is_close && unstored_close_ids_.contains(controller)) {
      node_.get_staged_commands().await_commit([this, controller](bool is_stored) {
        if (is_stored) unstored_close_ids_.erase(controller);
      });
    }
    // Another pump may have closed the valve during the wait.
    if (origin.issued_at) {
      node_.get_staged_commands().set_last_wait_time(
          std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - *origin.issued_at));
    }
    return encode_new_command(node_.get_staged_commands().get_last_command());
  }

  /// What the first request with some id has stored.
  struct Retry {
    std::optional<Command> command;
    std::optional<NodeId> cancelled_controller;
  };

  std::optional<Command> find_request(const std::string& request_id) {
    const Retry retry = find_retry(request_id);
    if (retry.cancelled_controller) throw make_id_conflict(request_id);
    return retry.command;
  }

  Retry find_retry(const std::string& request_id) {
    if (request_id.empty()) return {};
    // The answer to a retry must not depend on the commit of other commands.
    if (!node_.get_staged_commands().contains_request(request_id) &&
        !store_.find_request(request_id) && !store_.find_cancel(request_id))
      return {};
    node_.commit_commands();
    return {store_.find_request(request_id), store_.find_cancel(request_id)};
  }

  /// A repeated close is safer than none.
  std::optional<Command> find_close_request(const std::string& request_id) {
    try {
      return find_request(request_id);
    } catch (const StoreError&) {
      return std::nullopt;
    }
  }

  Json encode_new_command(const Command& command) const {
    Json result = station::encode_valve_status(command);
    result["controller_seen"] = std::ranges::count(node_.list_controllers(), command.destination,
                                                   &ControllerStatus::id) > 0;
    return result;
  }

  Json list_controllers(Request& request) const {
    const NodeId after = request.take_optional<NodeId>("after").value_or(kNoNode);
    request.reject_unknown_fields();
    std::set<NodeId> ids;
    for (const ControllerStatus& controller : node_.list_controllers()) {
      if (!controller.is_moved_away) ids.insert(controller.id);
    }
    try {
      for (const Command& command : store_.load_queued_commands()) {
        // A close of all valves must withdraw every open, even one for a controller never heard.
        if (command.kind == MessageKind::kValve &&
            make_valve_status(command).command.action == ValveAction::kOpen) {
          ids.insert(command.destination);
        }
      }
    } catch (const StoreError& error) {
      // An unreadable disk must not prevent the close of the other valves.
      spdlog::warn("cannot list the queued opens: {}", error.what());
    }
    ids.erase(ids.begin(), ids.upper_bound(after));
    while (ids.size() > kControllerPageSize) ids.erase(std::prev(ids.end()));
    return {{"controllers", ids}};
  }

  /// The disk that a backup replaces may have held a close that was never delivered.
  void close_valves_in_doubt() {
    for (const ControllerStatus& controller : node_.list_controllers()) {
      if (!is_known_closed(controller.id)) unstored_close_ids_.insert(controller.id);
    }
    store_restore_closes();
  }

  void store_restore_closes() {
    node_.commit_commands();  // A staged open replaces its controller's close.
    for (const NodeId id : std::exchange(unstored_close_ids_, {})) {
      // A close is sent even if it cannot be stored, and a revoked controller needs none.
      if (!node_.stage_valve_command(id, kCloseCommand)) continue;
      node_.get_staged_commands().await_commit([this, id](bool is_stored) {
        if (!is_stored) unstored_close_ids_.insert(id);
      });
    }
    node_.commit_commands();
    // Each attempt leaves another close in the queue.
    close_retry_at_ =
        std::chrono::steady_clock::now() + compute_backoff(1s, close_attempt_count_++, 24h);
  }

  bool is_known_closed(NodeId controller) const {
    try {
      return infer_commanded_state(store_, controller, station::get_system_time()).position ==
             ValvePosition::kClosed;
    } catch (const StoreError&) {
      return false;
    }
  }

  Json cancel_valve_commands(Request& request) {
    const auto controller = request.take_required<NodeId>("controller");
    const std::string request_id = take_request_id(request);
    const CommandOrigin origin = take_command_origin(request);
    request.reject_unknown_fields();
    const Retry retry = find_retry(request_id);
    if (retry.cancelled_controller == controller)
      return mark_duplicate({{"controller", controller}});
    if (retry.command || retry.cancelled_controller) throw make_id_conflict(request_id);
    order_.check_cancel(controller, origin);
    const bool may_withdraw_later_close =
        origin.issued_at &&
        order_.has_later_command(controller, CommandOrder::Kind::kClose, origin) &&
        may_have_queued_valve_command(controller);
    order_.record_command(controller, CommandOrder::Kind::kCancel, origin);
    if (const auto result = node_.stage_valve_cancel(controller, request_id); !result) {
      throw RequestFailure(result.error());
    }
    if (may_withdraw_later_close) {
      if (const auto id = node_.stage_valve_command(controller, kCloseCommand); !id)
        throw RequestFailure(id.error());
    }
    return {{"controller", controller}};
  }

  bool may_have_queued_valve_command(NodeId controller) {
    node_.commit_commands();
    std::vector<Command> newest;
    return !try_store_access([&] { newest = store_.list_valve_commands(controller, 1); }) ||
           (!newest.empty() && newest.front().state == MessageState::kQueued);
  }

  Json get_valve_status(Request& request) const {
    const auto controller = request.take_required<NodeId>("controller");
    const auto id = request.take_optional<MessageId>("message_id");
    request.reject_unknown_fields();
    return encode_valve(controller, id);
  }

  /// Lists the command `id`, or else the latest commands.
  Json encode_valve(NodeId controller, std::optional<MessageId> id) const {
    try {
      Json commands = Json::array();
      if (!id) {
        for (const Command& command :
             store_.list_valve_commands(controller, kListedValveCommandCount)) {
          commands.push_back(station::encode_valve_status(command));
        }
      } else if (const auto command = store_.find_command(controller, *id);
                 command && command->kind == MessageKind::kValve) {
        commands.push_back(station::encode_valve_status(*command));
      }
      return {{"valve_state", station::encode_valve_state(node_.get_valve_state(controller))},
              {"commands", commands}};
    } catch (const station::DatabaseError& error) {
      throw RequestFailure(kStorageFailure, error.what());
    }
  }

  /// The lockout answer must not rest on a part of them.
  Json list_heard_devices(Request& request) {
    if (store_.has_lost_heard_devices())
      throw RequestFailure(kStorageFailure,
                           "the table heard_devices of station.db is damaged; ask another pump");
    return read_heard_devices(node_, request);
  }

  Json confirm_restore(const Request& request) {
    request.reject_unknown_fields();
    const RevocationLog& revocations = node_.get_revocation_log();
    if (revocations.has_lost_orders())
      throw RequestFailure("orders_missing", client::kMissingOrdersNotice);
    if (const Result<> result = directory_.mark_current(); !result)
      throw RequestFailure(kStorageFailure, result.error().message);
    node_.get_quarantine().end_quarantine();
    return {{"epoch", revocations.get_state().epoch}};
  }

  /// A revoked pump's successor may get that pump's clients, and so must not reuse its cursors.
  void detect_succession() {
    const RevocationLog& log = node_.get_revocation_log();
    if (store_.get_last_inbox_cursor() != InboxCursor{} || store_.has_cursor_range() ||
        std::exchange(checked_epoch_, log.get_state().epoch) == log.get_state().epoch) {
      return;
    }
    const auto order = log.find_assignment_order();
    if (!order) return;
    const AssignmentMap table = read_assignments(*order);
    if (std::ranges::any_of(table, [&](const auto& entry) {
          return log.is_revoked(entry.first) && resolve_pump(table, kNoNode, entry.first) == id_;
        })) {
      store_.start_cursor_range();
    }
  }

  Json check_request_id(Request& request) {
    const Retry retry = find_retry(take_request_id(request));
    request.reject_unknown_fields();
    return {{"stored", retry.command || retry.cancelled_controller}};
  }

  Json list_cursor_ranges(const Request& request) const {
    request.reject_unknown_fields();
    return client::encode_cursor_ranges(store_.list_cursor_ranges());
  }

  /// Returns the inbox cursor that `through` names. A restore reuses inbox cursors, so one of those
  /// needs its boot, or a read on this connection.
  InboxCursor take_prune_cursor(Request& request) const {
    const InboxCursor through{request.take_required<std::uint64_t>("through")};
    const auto boot = request.take_optional<client::BootId>("boot");
    if (through <= request.get_read_cursor() && !boot) return through;
    const InboxCursor end = store_.get_last_inbox_cursor();
    if (boot && to_underlying(through) < station::kMinCursorOffset) {
      const InboxCursor shared = find_shared_cursor(directory_.get_boots(), *boot, through);
      if (shared <= end) return shared;
    } else if (const auto translation = translate_reading_cursor(
                   store_.list_cursor_ranges(), client::ReadingCursor{to_underlying(through)});
               translation && translation->is_exact && translation->cursor <= end) {
      return translation->cursor;
    }
    if (through > end) {
      throw RequestFailure("cursor_ahead", fmt::format("through={} names no message of this inbox",
                                                       to_underlying(through)));
    }
    throw RequestFailure("cursor_ambiguous",
                         fmt::format("a restore has reused through={}; pass the boot in which it "
                                     "was read",
                                     to_underlying(through)));
  }

  Json prune_inbox(Request& request) {
    const InboxCursor last = take_prune_cursor(request);
    request.reject_unknown_fields();
    const Result<std::size_t> deleted_count = store_.prune_inbox(last, kPruneBatchSize);
    if (!deleted_count) throw RequestFailure(kStorageFailure, deleted_count.error().message);
    return {{"deleted_count", *deleted_count}};
  }

  NodeId id_;
  DataDirectory& directory_;
  SiteListWatcher site_list_;
  /// That of the last detect_succession().
  Epoch checked_epoch_{};
  /// The database is replaced, and what follows from that is not committed yet.
  bool is_replacement_pending_ = false;
  /// The disk has refused the restore's close for these, and no stored open has replaced it.
  std::set<NodeId> unstored_close_ids_;
  SteadyTime close_retry_at_;
  unsigned close_attempt_count_ = 0;
  CommandMarkFile command_mark_;
  station::UptimeRecorder uptime_{directory_.get_database_path().parent_path()};
  CommandOrder order_;
  ExpiryConverter wall_clock_;
  station::SqlitePumpStore store_;
  PumpNode node_;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> create_pump_role(const RoleContext& context,
                                                   const std::filesystem::path& site_list_path) {
  const SteadyTime started_at = find_daemon_start_time();
  const bool is_replaced = detect_database_replacement(context.directory);
  FIELDMESH_TRY_ASSIGN(station::Database database,
                       station::open_station_database(context.directory.get_database_path()));
  context.directory.upgrade_manifest();
  SiteListWatcher site_list(site_list_path, context.identity.root_key);
  return std::make_unique<PumpRole>(context, std::move(database), is_replaced,
                                    load_farm_records(site_list_path, context.identity.root_key),
                                    std::move(site_list), started_at);
}

}  // namespace fieldmesh::daemon
