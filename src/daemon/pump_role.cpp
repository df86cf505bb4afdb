#include "daemon/pump_role.h"

#include "pump/pump_node.h"
#include "station/schema.h"
#include "station/sqlite_pump_store.h"
#include "station/system_wall_clock.h"
#include "station/valve_json.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::size_t kListedValveCommandCount = 10;
/// The node handles no frame while it deletes one batch (journal/station.md).
constexpr std::uint32_t kPruneBatchSize = 50;

class PumpRole final : public NodeRole {
 public:
  PumpRole(const RoleContext& context, station::Database database)
      : store_(std::move(database), wall_clock_),
        node_(context.platform, context.identity, context.settings, store_, wall_clock_,
              context.observer) {}

  Node& get_node() override { return node_; }
  std::optional<std::string> get_storage_error() const override {
    if (!node_.has_storage_failure()) return std::nullopt;
    return store_.get_commit_error();
  }

  std::optional<Json> execute_method(const std::string& method, Request& request) override {
    using std::chrono::seconds;
    if (method == "valve_open") {
      const auto duration = request.take_required<seconds>("duration_s");
      const auto expiry = request.take_optional<seconds>("expiry_s");
      return send_valve_command(
          request, {ValveAction::kOpen, duration, expiry.value_or(client::kDefaultValveExpiry)});
    }
    // Commands keep their order, so a late close cannot cancel a newer open.
    if (method == "valve_close") {
      return send_valve_command(request, {ValveAction::kClose, 0s, kMaxValveExpiry});
    }
    if (method == "valve_status") return get_valve_status(request);
    if (method == "prune") return prune_inbox(request);
    return std::nullopt;
  }

 private:
  Json send_valve_command(Request& request, const ValveCommand& command) {
    const auto controller = request.take_required<NodeId>("controller");
    request.reject_unknown_fields();
    const auto id = node_.send_valve_command(controller, command);
    if (!id) throw RequestFailure(id.error());
    Json result = station::encode_valve_status(store_.find_command(controller, *id).value());
    result["controller_seen"] =
        std::ranges::count(node_.list_controllers(), controller, &ControllerStatus::id) > 0;
    return result;
  }

  Json get_valve_status(Request& request) const {
    const auto controller = request.take_required<NodeId>("controller");
    const auto id = request.take_optional<MessageId>("message_id");
    request.reject_unknown_fields();
    Json commands = Json::array();
    for (const Command& command : find_valve_commands(controller, id)) {
      commands.push_back(station::encode_valve_status(command));
    }
    return {{"commands", commands}};
  }

  std::vector<Command> find_valve_commands(NodeId controller, std::optional<MessageId> id) const {
    try {
      if (!id) return store_.list_valve_commands(controller, kListedValveCommandCount);
      const std::optional<Command> command = store_.find_command(controller, *id);
      if (!command || command->kind != MessageKind::kValve) return {};
      return {*command};
    } catch (const station::DatabaseError& error) {
      throw RequestFailure(kStorageFailure, error.what());
    }
  }

  Json prune_inbox(Request& request) {
    const InboxCursor last{request.take_required<std::uint64_t>("through")};
    request.reject_unknown_fields();
    const Result<std::size_t> deleted_count = store_.prune_inbox(last, kPruneBatchSize);
    if (!deleted_count) throw RequestFailure(kStorageFailure, deleted_count.error().message);
    return {{"deleted_count", *deleted_count}};
  }

  station::SystemWallClock wall_clock_;
  station::SqlitePumpStore store_;
  PumpNode node_;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> create_pump_role(const RoleContext& context) {
  FIELDMESH_TRY_ASSIGN(station::Database database,
                       station::open_station_database(context.directory.get_database_path()));
  return std::make_unique<PumpRole>(context, std::move(database));
}

}  // namespace fieldmesh::daemon
