// Random sequences of every command of the authority, against the nodes' own code.
#include <gtest/gtest.h>

#include <random>
#include <utility>

#include "authority_commands/operated_farm.h"
#include "core/epoch/standbys.h"

namespace fieldmesh::test {
namespace {

constexpr std::uint32_t kFirstBulkId = 1000;
constexpr std::uint32_t kBulkControllerCount = 8100;
constexpr std::uint32_t kFirstUnknownId = 20'000;
/// Every seed that is a multiple of this fills the nodes' logs.
constexpr std::uint64_t kLargeSeedInterval = 100;

class RandomOperator {
 public:
  explicit RandomOperator(std::uint64_t seed)
      : random_(seed), is_large_(seed % kLargeSeedInterval == 0) {}

  void run_commands() {
    provision_farm();
    using Action = void (RandomOperator::*)();
    std::vector<Action> actions{
        &RandomOperator::revoke_device,    &RandomOperator::revoke_unknown_ids,
        &RandomOperator::rotate_key,       &RandomOperator::move_devices,
        &RandomOperator::return_devices,   &RandomOperator::choose_standbys,
        &RandomOperator::replace_device,   &RandomOperator::replace_device,
        &RandomOperator::add_device,       &RandomOperator::withdraw_mistake,
        &RandomOperator::change_duty_key,  &RandomOperator::use_duty_key,
        &RandomOperator::take_over_ids,    &RandomOperator::restore_authority,
        &RandomOperator::withdraw_mistake, &RandomOperator::void_without_orders};
    if (is_large_) {
      actions.insert(actions.end(), 4, &RandomOperator::revoke_unknown_ids);
      actions.insert(actions.end(), 3, &RandomOperator::move_many_controllers);
    }
    for (int step = 0; step < 25; ++step) (this->*draw_element(actions))();
    if (is_large_ && draw_below(2) == 0) {
      while (revoke_batch(kMaxOrderIdCount)) {
      }
      withdraw_mistake();
      rotate_key();
    }
    farm.check_catch_up();
  }

  OperatedFarm farm;

 private:
  std::size_t draw_below(std::size_t limit) { return random_() % limit; }
  template <typename T>
  T draw_element(const std::vector<T>& values) {
    return values.at(draw_below(values.size()));
  }
  Role draw_role() { return draw_below(2) == 0 ? Role::kPump : Role::kController; }
  std::string format_row(NodeId id, Role role, bool is_spare) {
    return fmt::format("{},{},{},{},0\n", id, get_role_name(role), draw_below(1600),
                       is_spare ? "yes" : "");
  }
  std::size_t count_revoked_ids() const { return farm.get_log().get_state().revoked_count; }

  /// Sometimes loses the output, and repeats the command. Returns nullopt if it is refused.
  std::optional<Json> sign_command(const std::string& command) {
    std::optional<Json> result = farm.try_command(command + " --yes");
    while (result && draw_below(4) == 0) result = farm.run_command(command + " --yes");
    return result;
  }

  void provision_farm() {
    const std::size_t pump_count = 1 + draw_below(draw_below(4) == 0 ? 12 : 4);
    std::string rows;
    const auto get_role = [&](std::size_t id) {
      return id <= pump_count ? Role::kPump : Role::kController;
    };
    for (std::uint32_t id = 1; id <= pump_count + 6; ++id)
      rows += format_row(NodeId{id}, get_role(id), false);
    farm.provision_rows(rows);
    for (std::uint32_t id = 1; id <= pump_count + 6; ++id)
      farm.install_device(NodeId{id}, get_role(id));
    farm.run_command("authority backup backup.json");
    max_unknown_id_ = draw_below(6) == 0 ? kMaxNodeId : kIndexedIdLimit - 1;
  }

  void add_device() {
    const NodeId id{next_id_++};
    const Role role = draw_role();
    const bool is_spare = draw_below(3) == 0;
    farm.provision_rows(format_row(id, role, is_spare));
    farm.install_device(id, role, is_spare);
  }

  /// Returns nullopt if the refusal is within the documented limits.
  std::optional<Json> sign_revocation(const std::string& command, std::size_t new_id_count) {
    const Json status = farm.run_command("authority status");
    const bool has_high_ids = max_unknown_id_ == kMaxNodeId;
    const bool has_room = new_id_count * (has_high_ids ? 2 : 1) <= status.at("remaining_id_count");
    std::optional<Json> result = sign_command(command);
    const bool has_retired_keys =
        !status.at("duty_key").is_null() && !status.at("duty_key").at("retired").empty();
    const bool exceeds_limit = count_revoked_ids() + new_id_count > kMaxRevokedCount;
    OperatedFarm::require(
        result || exceeds_limit || (!has_room && (has_high_ids || has_retired_keys)),
        "a revocation below the limit was refused");
    OperatedFarm::require(
        !result || !result->contains("ended_move_ids") || !has_room || new_id_count == 0,
        "a revocation has ended moves although the status shows room");
    return result;
  }

  void revoke_device() {
    const Role role = draw_below(4) == 0 ? Role::kPump : Role::kController;
    const std::vector<NodeId> ids = farm.list_ids(role);
    if (ids.size() < 2) return;
    if (const auto result = sign_revocation(fmt::format("revoke {}", draw_element(ids)), 1))
      farm.submit_orders(*result);
  }

  NodeIdSet draw_unknown_ids(std::size_t id_count) {
    NodeIdSet ids;
    while (ids.size() < id_count) {
      const auto id =
          static_cast<NodeId>(kFirstUnknownId + draw_below(max_unknown_id_ - kFirstUnknownId));
      if (!farm.get_log().is_revoked(id)) ids.insert(id);
    }
    return ids;
  }

  bool revoke_batch(std::size_t id_count) {
    id_count = std::clamp<std::size_t>(kMaxRevokedCount - count_revoked_ids(), 1, id_count);
    const auto result = sign_revocation(
        "revoke --allow-unknown " + OperatedFarm::write_id_file(draw_unknown_ids(id_count)),
        id_count);
    if (result) farm.submit_orders(*result);
    return result.has_value();
  }

  void revoke_unknown_ids() {
    // The number of orders, and the most ids in each. The first large pattern resists compaction.
    std::vector<std::pair<int, std::size_t>> patterns{{1, 3}, {3, 14}, {1, 100}};
    if (is_large_) patterns = {{40, 30}, {10, 400}, {3, 4097}, {3, 8192}, {5, 8192}};
    const auto [order_count, max_id_count] = draw_element(patterns);
    for (int index = 0; index < order_count; ++index) {
      if (!revoke_batch(max_id_count - draw_below(2) * draw_below(max_id_count / 2))) return;
    }
  }

  void rotate_key() {
    const auto result = sign_command(draw_below(3) == 0 ? "rotate --cumulative" : "rotate");
    OperatedFarm::require(result.has_value(), "a rotation was refused");
    farm.submit_orders(result.value_or(Json()));
  }

  void submit_if_signed(const std::string& command) {
    if (const auto result = sign_command(command)) farm.submit_orders(*result);
  }

  void move_devices() {
    const std::vector<NodeId> ids = farm.list_ids(draw_role());
    if (ids.empty()) return;
    const NodeId id = draw_element(ids);
    submit_if_signed(fmt::format("move {} --to {}", id, draw_element(farm.list_ids(Role::kPump))));
  }

  void move_many_controllers() {
    std::string rows;
    for (std::uint32_t index = 0; !has_bulk_controllers_ && index < kBulkControllerCount; ++index)
      rows += format_row(NodeId{kFirstBulkId + index}, Role::kController, false);
    if (!std::exchange(has_bulk_controllers_, true)) farm.provision_rows(rows);
    NodeIdSet ids;
    for (std::size_t count = draw_element<std::size_t>({500, 3000, 4500, 8000}); count > 0; --count)
      ids.insert(static_cast<NodeId>(kFirstBulkId + count));
    submit_if_signed(fmt::format("move {} --to {}", OperatedFarm::write_id_file(ids),
                                 draw_element(farm.list_ids(Role::kPump))));
  }

  void return_devices() {
    NodeIdSet ids;
    for (const auto& [id, pump_id] :
         parse_assignments(farm.run_command("authority status").at("assignments"))) {
      if (!farm.get_log().is_revoked(id) && draw_below(2) == 0) ids.insert(id);
    }
    if (!ids.empty()) submit_if_signed("move --back " + OperatedFarm::write_id_file(ids));
  }

  void choose_standbys() {
    const std::vector<NodeId> ids = farm.list_ids(Role::kPump);
    const NodeId pump_id = draw_element(ids);
    const std::string command = draw_element<std::string>(
        {"standby --nearest", "standby --none", fmt::format("standby {} --none", pump_id),
         fmt::format("standby {} --to {}", pump_id, draw_element(ids))});
    const auto result = sign_command(command);
    if (!result) return;
    farm.submit_orders(*result);
    for (const NodeId id : farm.list_ids(Role::kController)) {
      OperatedFarm::require(
          command != "standby --none" ||
              resolve_standbys(farm.get_log(), farm.devices.at(id).identity).empty(),
          fmt::format("controller {} still has a standby", id));
    }
  }

  /// A device that `replace` can name, whether it is revoked or not.
  NodeId draw_installed_id() {
    const Role role = draw_role();
    std::vector<NodeId> ids;
    for (const auto& [id, device] : farm.devices) {
      if (device.role == role && !device.is_spare) ids.push_back(id);
    }
    return draw_element(ids);
  }

  /// Returns the new id, and the result unless the command is refused.
  std::pair<NodeId, std::optional<Json>> sign_replacement(NodeId old_id) {
    const std::vector<NodeId> spare_ids = farm.list_ids(farm.devices.at(old_id).role, true);
    const NodeId new_id = spare_ids.empty() ? NodeId{next_id_++} : draw_element(spare_ids);
    const std::string command =
        fmt::format("replace {} --with {} {}", old_id, new_id, spare_ids.empty() ? "" : "--spare");
    // A duty key that could revoke a spare pump, or a full table, is a reason to refuse it.
    return {new_id, sign_command(command)};
  }

  std::optional<std::vector<NodeId>> find_signed_standbys(NodeId pump_id) const {
    const std::optional<StoredOrder> order = farm.get_log().find_assignment_order();
    const StandbyMap standbys = order ? read_standbys(*order) : StandbyMap{};
    return standbys.contains(pump_id) ? std::optional(standbys.at(pump_id)) : std::nullopt;
  }

  void replace_device() {
    const NodeId old_id = draw_installed_id();
    const auto [new_id, result] = sign_replacement(old_id);
    if (!result) return;
    const auto standbys = find_signed_standbys(old_id);
    farm.install_device(new_id, farm.devices.extract(old_id).mapped().role);
    farm.submit_orders(*result);
    const auto new_standbys = find_signed_standbys(new_id);
    OperatedFarm::require(!standbys || (new_standbys && new_standbys->size() == standbys->size()),
                          "the new pump lacks the standbys of the old one");
  }

  /// Signs an order, never submits it, and withdraws it.
  void withdraw_mistake() {
    if (draw_below(2) == 0) {
      const NodeIdSet ids = draw_unknown_ids(1 + draw_below(3));
      const std::string list = fmt::to_string(fmt::join(ids, " "));
      if (sign_revocation("revoke --allow-unknown " + list, ids.size())) {
        farm.run_command("authority withdraw " +
                         (draw_below(2) == 0 ? list : fmt::to_string(*ids.begin())));
      }
      farm.provision_rows("");
      return;
    }
    const NodeId old_id = draw_installed_id();
    const auto [new_id, result] = sign_replacement(old_id);
    if (!result) return;
    farm.run_command(fmt::format("authority withdraw {}", old_id));
    farm.provision_rows("");
  }

  void change_duty_key() {
    const Json duty_key = farm.run_command("authority status").at("duty_key");
    const bool is_cancellation = !duty_key.is_null() && draw_below(3) == 0;
    std::string command = is_cancellation ? "authority cancel-duty-key"
                                          : fmt::format("authority delegate duty{}.key --limit {}",
                                                        key_count_ + 1, 1 + draw_below(25));
    if (!duty_key.is_null() && draw_below(2) == 0)
      command += " --void " + duty_key.at("serial").dump();
    command += " " + farm.write_order_list();
    // `delegate` needs a new file each time.
    const auto result =
        is_cancellation ? sign_command(command) : farm.try_command(command + " --yes");
    if (!result) return;
    has_duty_key_ = !is_cancellation;
    if (has_duty_key_) ++key_count_;
    farm.has_unknown_duty_order = false;
    farm.submit_orders(*result);
  }

  /// A node refuses this if the root has not taken over the key's ids.
  void void_without_orders() {
    const Json duty_key = farm.run_command("authority status").at("duty_key");
    if (duty_key.is_null()) return;
    const auto result =
        sign_command("authority cancel-duty-key --void " + duty_key.at("serial").dump());
    if (!result) return;
    has_duty_key_ = false;
    if (farm.try_store_orders(*result)) return;
    const auto repeated = sign_command(
        draw_element<std::string>({"authority take-over ", "authority cancel-duty-key "}) +
        farm.write_order_list());
    OperatedFarm::require(repeated.has_value(), "the advice of a refusal has failed");
    farm.has_unknown_duty_order = false;
    farm.submit_orders(repeated.value_or(Json()));
  }

  /// The backup may lack serials of the farm, so a node may refuse this.
  void cancel_before_recovery() {
    const Json duty_key = farm.run_command("authority status").at("duty_key");
    if (duty_key.is_null()) return;
    const std::string command = "authority cancel-duty-key ";
    auto result = sign_command(
        command + (draw_below(2) == 0 ? "--void " + duty_key.at("serial").dump() : ""));
    if (!result) return;
    has_duty_key_ = false;
    if (farm.try_store_orders(*result)) return;
    if (draw_below(2) == 0 && (result = sign_command(command + farm.write_order_list())))
      farm.store_orders(*result);
  }

  void use_duty_key() {
    const std::vector<NodeId> ids = farm.list_ids(Role::kController);
    if (!has_duty_key_ || ids.empty()) return;
    const auto result = farm.try_command(
        fmt::format("revoke --duty-key duty{}.key {} --yes", key_count_, draw_element(ids)));
    if (result) farm.submit_duty_order(*result);
  }

  void take_over_ids() {
    const auto result = sign_command("authority take-over " + farm.write_order_list());
    if (!result) return;
    farm.has_unknown_duty_order = false;
    farm.submit_orders(*result);
  }

  bool has_pending_delegation() {
    return farm.run_command("authority status").at("duty_key").value("pending", false);
  }

  /// Either makes a backup, or loses the authority and recovers it from the last one.
  void restore_authority() {
    if (draw_below(2) == 0) {
      std::filesystem::remove("backup.json");
      farm.run_command("authority backup backup.json");
      return;
    }
    // `recover` leaves the decision on an id that no node has to the operator.
    if (farm.run_command("authority status").at("revoked_ids").size() != count_revoked_ids())
      rotate_key();
    std::filesystem::remove_all("authority");
    farm.run_command("authority restore backup.json");
    if (draw_below(2) == 0) cancel_before_recovery();
    farm.run_command("authority recover --yes --sites identities/sites.json " +
                     farm.write_order_list());
    farm.has_unknown_duty_order = false;
    // The next order repeats a refused one that voids a key, and so needs the key's ids.
    if (!farm.get_log().get_duty_log().get_ids().empty() && has_pending_delegation())
      take_over_ids();
    rotate_key();
  }

  std::mt19937_64 random_;
  bool is_large_;
  std::uint32_t next_id_ = 10'000;
  std::uint32_t max_unknown_id_ = 0;
  int key_count_ = 0;
  bool has_duty_key_ = false;
  bool has_bulk_controllers_ = false;
};

std::uint64_t read_number(const char* variable_name, std::uint64_t default_value) {
  const char* const text = std::getenv(variable_name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(RandomCommandHeavyTest, NodesDoWhatTheAuthorityShows) {
  const std::uint64_t first_seed = read_number("FIELDMESH_FIRST_SEED", 0);
  const std::uint64_t end_seed = first_seed + read_number("FIELDMESH_SEED_COUNT", 30);
  for (std::uint64_t seed = first_seed; seed < end_seed; ++seed) {
    RandomOperator random_operator(seed);
    try {
      random_operator.run_commands();
    } catch (const std::exception& error) {
      ADD_FAILURE() << fmt::format("FIELDMESH_FIRST_SEED={} FIELDMESH_SEED_COUNT=1: {}, after\n{}",
                                   seed, error.what(), random_operator.farm.get_transcript());
    }
  }
}

}  // namespace
}  // namespace fieldmesh::test
