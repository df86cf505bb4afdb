#include "authority_commands/operated_farm.h"

#include <fstream>

#include "authority/order_list.h"
#include "client/request.h"
#include "core/epoch/standbys.h"
#include "daemon/duty_checks.h"
#include "host/credential.h"
#include "host/identity_file.h"
#include "host/json_document.h"

namespace fieldmesh::test {
namespace {

std::vector<ByteVector> read_stored_orders(const RevocationLog& log) {
  std::vector<ByteVector> orders(log.get_order_count());
  for (std::size_t order_index = 0; order_index < orders.size(); ++order_index) {
    for (std::size_t index = 0; const auto chunk = log.read_chunk(order_index, index); ++index)
      orders[order_index].insert(orders[order_index].end(), chunk->begin(), chunk->end());
  }
  return orders;
}

}  // namespace

OperatedFarm::OperatedFarm() {
  std::filesystem::current_path(directory_.get_path());
  Json state = run_command("authority init");
  root_key_ = parse_hex_field<RootPublicKey>(state, "root_key");
  Observer& observer = *this;
  local_log_ = std::make_unique<RevocationLog>(local_flash_, crypto_, root_key_, observer);
  remote_log_ = std::make_unique<RevocationLog>(remote_flash_, crypto_, root_key_, observer);
}

OperatedFarm::~OperatedFarm() {
  std::error_code ignored;
  std::filesystem::current_path(previous_directory_, ignored);
}

void OperatedFarm::require(bool condition, const std::string& message) {
  if (!condition) throw std::runtime_error(message);
}

std::optional<Json> OperatedFarm::try_command(const std::string& command) {
  CommandResult result = run_authority_command(command);
  transcript_ += fmt::format("{}  # {}\n", command, result.json.value("error", "ok"));
  require(result.exit_code == 0 || result.exit_code == kExitBadInput, "the command has failed");
  return result.exit_code == 0 ? std::optional(std::move(result.json)) : std::nullopt;
}

Json OperatedFarm::run_command(const std::string& command) {
  std::optional<Json> result = try_command(command);
  require(result.has_value(), "the command was refused");
  return std::move(result).value_or(Json());
}

Json OperatedFarm::submit_command(const std::string& command) {
  Json result = run_command(command + " --yes");
  submit_orders(result);
  return result;
}

void OperatedFarm::store_order(ByteView order) {
  const RevocationLog::Result result = local_log_->add_order(order);
  if (!result) require(false, std::string(describe_order_error(result.error())));
  if (result == OrderOutcome::kApplied)
    require(remote_log_->add_order(order) == result, "the remote node has refused an order");
}

bool OperatedFarm::try_store_orders(const Json& result) {
  const std::vector<ByteVector> orders = read_orders(result.at("order")).value();
  try {
    for (const ByteVector& order : orders) {
      daemon::check_delegation(*local_log_, root_key_, order);
      store_order(order);
    }
  } catch (const client::RequestFailure& failure) {
    transcript_ += fmt::format("# refused: {}\n", failure.what());
    return false;
  }
  return true;
}

void OperatedFarm::store_orders(const Json& result) {
  require(try_store_orders(result), "the node has refused a delegation");
}

void OperatedFarm::submit_orders(const Json& result) {
  store_orders(result);
  if (!has_unknown_duty_order) {
    require(result.at("epoch") == to_underlying(get_log().get_state().epoch),
            fmt::format("the order is for epoch {}, but nodes have epoch {}",
                        result.at("epoch").dump(), to_underlying(get_log().get_state().epoch)));
    check_final_key();
    check_standbys();
  }
  check_state();
}

void OperatedFarm::submit_duty_order(const Json& result) {
  const Epoch epoch = get_log().get_state().epoch;
  store_orders(result);
  has_unknown_duty_order |= epoch != get_log().get_state().epoch;
}

void OperatedFarm::check_state() {
  const Json status = run_authority_command("authority status").json;
  const RevocationState& state = get_log().get_state();
  require(!get_log().is_missing_orders(), "nodes lack an order");
  require(status.at("revoked_ids").size() == state.revoked_count &&
              std::ranges::all_of(status.at("revoked_ids"),
                                  [&](const Json& id) { return get_log().is_revoked(id); }),
          "nodes have other revoked ids");
  require(status.at("rotation_count") == state.rotation_count, "nodes have another rotation count");
  const std::optional<StoredOrder> order = get_log().find_assignment_order();
  require(parse_assignments(status.at("assignments")) ==
              (order ? read_assignments(*order) : AssignmentMap{}),
          "nodes have other moves");
}

void OperatedFarm::check_final_key() {
  const FinalKeyIndex& index = get_log().get_final_key_index();
  require(index.has_final_key(), "no order names the final key");
  const OrderChunk head = get_log().read_chunk(index.get_order_index(), 0).value_or(OrderChunk{});
  const auto opens_seal = [&](NodeId id) {
    const auto secret = compute_seal_secret(crypto_, devices.at(id).identity);
    return secret &&
           open_final_key(crypto_, *secret, get_log().get_state(), parse_order_head(head).value());
  };
  require(std::ranges::any_of(list_ids(Role::kPump), opens_seal), "no pump has the final key");
}

void OperatedFarm::check_standbys() {
  const Json report = run_authority_command("standby").json;
  const StandbyMap standbys = parse_standbys(report.at("standbys"));
  const Json exceptions = report.value("exceptions", Json::array());
  for (const NodeId id : list_ids(Role::kController)) {
    const Identity& identity = devices.at(id).identity;
    // The pump in the roster is the one that has taken the site of that in the identity.
    NodeId pump_id = identity.pump_id;
    while (!devices.contains(pump_id))
      pump_id = read_assignments(get_log().find_assignment_order().value()).at(pump_id);
    std::optional<std::vector<NodeId>> shown_ids;
    if (standbys.contains(pump_id)) shown_ids = standbys.at(pump_id);
    for (const Json& exception : exceptions) {
      if (exception.at("controllers").get<NodeIdSet>().contains(id))
        shown_ids = exception.at("standbys").get<std::vector<NodeId>>();
    }
    const Standbys used_ids = resolve_standbys(get_log(), identity);
    require(shown_ids == std::vector(used_ids.begin(), used_ids.end()),
            fmt::format("controller {} uses the standbys [{}], but the authority shows {}", id,
                        fmt::join(used_ids, ", "), report.dump().substr(0, 500)));
  }
}

void OperatedFarm::check_catch_up() {
  MemoryFlash flash;
  const auto log =
      std::make_unique<RevocationLog>(flash, crypto_, root_key_, static_cast<Observer&>(*this));
  const std::vector<ByteVector> orders = read_stored_orders(get_log());
  // A duty order needs its delegation, and the order of a retired key comes only from a neighbour.
  for (const ByteVector& order : orders) {
    if (parse_order(order)->kind != OrderKind::kDuty)
      require(log->add_order(order).has_value(), "an empty node has refused an order");
  }
  for (const ByteVector& order : orders) {
    if (const auto head = parse_order(order); head->kind == OrderKind::kDuty)
      require(log->add_head(*head).has_value(), "an empty node has refused a duty order");
  }
  require(log->get_state().digest == get_log().get_state().digest,
          "an empty node has reached another state");
}

void OperatedFarm::provision_rows(const std::string& rows) {
  std::ofstream roster("roster.csv");
  roster << "id,role,x_m,spare,y_m\n";
  for (const NodeId id : list_ids(Role::kPump))
    roster << fmt::format("{},pump,{},,0\n", id, to_underlying(id) % 16 * 100);
  roster << rows << std::flush;
  run_command("provision roster.csv");
}

void OperatedFarm::install_device(NodeId id, Role role, bool is_spare) {
  devices[id] = {role, is_spare, load_identity(fmt::format("identities/{}.identity", id)).value()};
}

std::string OperatedFarm::write_id_file(const NodeIdSet& ids) {
  std::ofstream("ids.txt") << fmt::format("{}\n", fmt::join(ids, "\n"));
  return "--file ids.txt";
}

std::string OperatedFarm::write_order_list() {
  std::ofstream("orders.json") << encode_order_list(read_stored_orders(get_log()), {});
  return "--orders orders.json";
}

std::vector<NodeId> OperatedFarm::list_ids(Role role, bool is_spare) const {
  std::vector<NodeId> ids;
  for (const auto& [id, device] : devices) {
    if (device.role == role && device.is_spare == is_spare && !get_log().is_revoked(id))
      ids.push_back(id);
  }
  return ids;
}

}  // namespace fieldmesh::test
