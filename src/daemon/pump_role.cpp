#include "daemon/pump_role.h"

#include <spdlog/spdlog.h>

#include "daemon/command_methods.h"
#include "daemon/cursor_range_file.h"
#include "daemon/farm_records.h"
#include "daemon/firmware_methods.h"
#include "daemon/host_reporter.h"
#include "daemon/restore_handler.h"
#include "daemon/settings_methods.h"
#include "daemon/summary_methods.h"
#include "daemon/withheld_update_marker.h"
#include "pump_store/reading_cursor.h"
#include "pump_store/schema.h"
#include "pump_store/sqlite_pump_store.h"
#include "pump_store/system_wall_clock.h"
#include "pump_store/uptime_record.h"

namespace fieldmesh::daemon {
namespace {

/// Fits in one line of the local socket.
constexpr std::size_t kControllerPageSize = 8192;
/// The node handles no frame while it deletes one batch (journal/station.md).
constexpr std::uint32_t kPruneBatchSize = 50;

class PumpRole final : public NodeRole {
 public:
  PumpRole(const RoleContext& context, Database database, bool is_replaced, FarmRecords records,
           SiteListWatcher site_list, SteadyTime started_at,
           std::optional<std::size_t> max_open_count)
      : pump_id_(context.identity.get_id()),
        directory_(context.directory),
        site_list_(std::move(site_list)),
        store_(std::move(database), wall_clock_),
        node_(context.platform, context.identity, context.settings, store_, wall_clock_,
              context.observer),
        host_reporter_(node_, directory_.get_database_path().parent_path(), records),
        commands_(node_, store_, wall_clock_, started_at, max_open_count),
        restore_(directory_, store_, node_, commands_, is_replaced, std::move(records)) {}

  Node& get_node() override { return node_; }
  std::optional<std::string> get_storage_error() const override {
    if (node_.has_storage_failure()) return store_.get_commit_error();
    if (auto damage = store_.find_damage()) return damage;
    return host_reporter_.get_storage_error();
  }
  void archive_inbox() override {
    commands_.run_timers();
    restore_.run_timers();
    update_marker_.update_file();
    uptime_.update_record();
    update_listed_pumps();  // The next summary can fail a command that is already queued.
    host_reporter_.update_status(site_list_.get_revision());
  }
  bool has_detected_restore() const override { return restore_.has_detected_restore(); }
  QuarantineStatus get_quarantine_status() override { return node_.get_quarantine().get_status(); }

  bool is_batched_method(const std::string& method) const override {
    return CommandMethods::is_batched_method(method);
  }
  void commit_batch() override { node_.commit_commands(); }
  void await_commit(const CommitHandler& handler) override {
    node_.get_staged_commands().await_commit(
        [this, handler, uncertain_count = store_.get_uncertain_batch_count()](bool is_stored) {
          restore_.save_command_mark();  // Before the reply.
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
    if (is_batched_method(method) || method == "config_set") update_listed_pumps();
    if (method == "controllers") return list_controllers(request);
    if (method == "firmware_progress") return get_firmware_progress(node_, request);
    if (method == "config_show") return show_settings(node_, request);
    if (method == "config_set") return change_settings(pump_id_, node_, store_, request);
    if (method == "heard_devices") check_heard_devices();
    if (auto result = execute_summary_method(SummarizedPump::from_node(node_), method, request))
      return result;
    if (method == "report_alarms") return host_reporter_.report_alarms(request);
    if (method == "confirm_restore") return confirm_restore(request);
    if (method == "cursor_ranges") return list_cursor_ranges(store_.list_cursor_ranges(), request);
    if (method == "prune") return prune_inbox(request);
    if (method == "prune_commands") return prune_commands(request);
    return commands_.execute_method(method, request);
  }

 private:
  Json confirm_restore(const Request& request) {
    Json result = restore_.confirm_restore(request);
    update_marker_.update_file();
    return result;
  }

  void update_listed_pumps() {
    FarmRecords records = site_list_.load_changed_records();
    if (records.provisioned_pumps.empty()) return;
    node_.update_listed_pumps(records.provisioned_pumps);
    host_reporter_.set_site_list(records);
  }

  Json list_controllers(Request& request) const {
    const NodeId after = request.take_optional<NodeId>("after").value_or(kNoNode);
    const auto max_silence = request.take_optional<std::chrono::seconds>("heard_within_s");
    const bool has_standby_ids = request.take_optional<bool>("standby").value_or(false);
    request.reject_unknown_fields();
    std::set<NodeId> ids;
    for (const ControllerStatus& controller : node_.list_controllers()) {
      const auto silence = std::chrono::abs(get_system_time() - controller.last_seen_at);
      if ((!controller.is_moved_away || (has_standby_ids && controller.is_on_standby)) &&
          (!max_silence || silence < *max_silence))
        ids.insert(controller.id);
    }
    try {
      for (const Command& command : store_.load_queued_commands()) {
        // A close of all valves must withdraw every open, even one for a controller never heard.
        if (!max_silence && command.kind == MessageKind::kValve &&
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
  void check_heard_devices() const {
    if (store_.has_lost_heard_devices())
      throw RequestFailure(kStorageFailure,
                           "the table heard_devices of station.db is damaged; ask another pump");
  }

  /// Returns the inbox cursor that `through` names. A restore reuses inbox cursors, so one of those
  /// needs its boot, or a read on this connection.
  InboxCursor take_prune_cursor(Request& request) const {
    const InboxCursor through{request.take_required<std::uint64_t>("through")};
    const auto boot = request.take_optional<client::BootId>("boot");
    if (through <= request.get_read_cursor() && !boot) return through;
    const InboxCursor end = store_.get_last_inbox_cursor();
    if (boot && to_underlying(through) < kMinCursorOffset) {
      const InboxCursor shared = find_shared_cursor(directory_.get_boots(), *boot, through);
      if (shared <= end) return shared;
    } else if (const auto translation = translate_reading_cursor(
                   store_.list_cursor_ranges(), client::ReadingCursor{to_underlying(through)});
               translation.is_exact && translation.cursor <= end) {
      return translation.cursor;
    }
    if (through > end) {
      throw RequestFailure("cursor_ahead", fmt::format("through={} names no message of this inbox",
                                                       to_underlying(through)));
    }
    throw RequestFailure("cursor_ambiguous",
                         fmt::format("a restore may have reused through={}; pass the boot in which "
                                     "it was read",
                                     to_underlying(through)));
  }

  Json prune_commands(Request& request) {
    const auto first_position = request.take_required<std::uint64_t>("first");
    const WallTime cutoff{
        std::chrono::milliseconds(request.take_required<std::uint64_t>("before_us") / 1000)};
    const auto end_position = request.take_optional<std::uint64_t>("end").value_or(INT64_MAX);
    request.reject_unknown_fields();
    return {{"deleted_count", store_.prune_commands({first_position, cutoff, end_position})}};
  }

  Json prune_inbox(Request& request) {
    const InboxCursor last = take_prune_cursor(request);
    request.reject_unknown_fields();
    const Result<std::size_t> deleted_count = store_.prune_inbox(last, kPruneBatchSize);
    if (!deleted_count) throw RequestFailure(kStorageFailure, deleted_count.error().message);
    return {{"deleted_count", *deleted_count}};
  }

  NodeId pump_id_;
  DataDirectory& directory_;
  SiteListWatcher site_list_;
  UptimeRecorder uptime_{directory_.get_database_path().parent_path()};
  ExpiryConverter wall_clock_;
  SqlitePumpStore store_;
  PumpNode node_;
  HostReporter host_reporter_;
  CommandMethods commands_;
  RestoreHandler restore_;
  WithheldUpdateMarker update_marker_{directory_.get_database_path().replace_extension("withheld"),
                                      node_};
};

}  // namespace

Result<std::unique_ptr<NodeRole>> create_pump_role(const RoleContext& context,
                                                   const std::filesystem::path& site_list_path,
                                                   std::optional<std::size_t> max_open_count) {
  const SteadyTime started_at = find_daemon_start_time();
  const bool is_replaced = detect_database_replacement(context.directory);
  FIELDMESH_TRY_ASSIGN(Database database,
                       open_station_database(context.directory.get_database_path()));
  context.directory.upgrade_manifest();
  SiteListWatcher site_list(site_list_path, context.identity.root_key);
  return std::make_unique<PumpRole>(context, std::move(database), is_replaced,
                                    load_farm_records(site_list_path, context.identity.root_key),
                                    std::move(site_list), started_at, max_open_count);
}

}  // namespace fieldmesh::daemon
