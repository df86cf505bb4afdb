#include "daemon/pump_role.h"

#include <spdlog/spdlog.h>

#include "daemon/command_methods.h"
#include "daemon/database_origin.h"
#include "daemon/farm_records.h"
#include "daemon/summary_methods.h"
#include "host/assignment_map.h"
#include "station/reading_cursor.h"
#include "station/schema.h"
#include "station/sqlite_pump_store.h"
#include "station/uptime_record.h"

namespace fieldmesh::daemon {
namespace {

/// Fits in one line of the local socket.
constexpr std::size_t kControllerPageSize = 8192;
/// The node handles no frame while it deletes one batch (journal/station.md).
constexpr std::uint32_t kPruneBatchSize = 50;

class PumpRole final : public NodeRole {
 public:
  PumpRole(const RoleContext& context, station::Database database, bool is_replaced,
           FarmRecords records, SiteListWatcher site_list, SteadyTime started_at)
      : id_(context.identity.get_id()),
        directory_(context.directory),
        site_list_(std::move(site_list)),
        command_mark_(directory_),
        store_(std::move(database), wall_clock_),
        node_(context.platform, context.identity, context.settings, store_, wall_clock_,
              context.observer),
        commands_(node_, store_, wall_clock_, started_at) {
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
    commands_.close_valves_in_doubt();
  }

  Node& get_node() override { return node_; }
  std::optional<std::string> get_storage_error() const override {
    if (!node_.has_storage_failure()) return store_.find_damage();
    return store_.get_commit_error();
  }
  void archive_inbox() override {
    commands_.run_timers();
    detect_succession();
    if (is_replacement_pending_ && !commands_.has_unstored_close() && store_.has_cursor_range() &&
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
    return CommandMethods::is_batched_method(method);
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
    return commands_.complete_result(method, result);
  }

  std::optional<Json> execute_method(const std::string& method, Request& request) override {
    if (is_batched_method(method)) update_listed_pumps();
    if (method == "controllers") return list_controllers(request);
    if (method == "summaries") return list_summaries(node_, request);
    if (method == "summary") return read_summary_page(node_, request);
    if (method == "heard_devices") return list_heard_devices(request);
    if (method == "confirm_restore") return confirm_restore(request);
    if (method == "cursor_ranges") return list_cursor_ranges(request);
    if (method == "prune") return prune_inbox(request);
    if (method == "prune_commands") return prune_commands(request);
    return commands_.execute_method(method, request);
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

  Json prune_commands(Request& request) {
    const auto first_position = request.take_required<std::uint64_t>("first");
    const WallTime cutoff{
        std::chrono::milliseconds(request.take_required<std::uint64_t>("before_us") / 1000)};
    request.reject_unknown_fields();
    return {{"deleted_count", store_.prune_commands({first_position, cutoff})}};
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
  CommandMarkFile command_mark_;
  station::UptimeRecorder uptime_{directory_.get_database_path().parent_path()};
  ExpiryConverter wall_clock_;
  station::SqlitePumpStore store_;
  PumpNode node_;
  CommandMethods commands_;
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
