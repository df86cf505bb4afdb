// A farm of real summary exchanges, whose controllers, orders and partitions are a model. It
// records the truth that the lockout answer is checked against.
#pragma once

#include <bitset>

#include "client/lockout.h"
#include "daemon/summary_methods.h"
#include "harness/sim/memoizing_crypto.h"
#include "host/assignment_map.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {

/// Bit N is set if the state includes LockoutFarm::orders[N].
using OrderMask = std::uint32_t;

struct ModelDevice {
  NodeId id{};
  bool is_running = true;
  /// Devices reach each other if this is equal.
  unsigned partition = 0;
  OrderMask orders = 0;
  /// The states that it has shown to a pump, or has stored as one.
  std::set<OrderMask> confirmed_states;
};

struct ModelController : ModelDevice {
  NodeId owner_id{};
  NodeId standby_id{};
  /// If set, the site list gives this pump, and `owner_id` is a temporary one.
  NodeId home_id{};
  /// Outdated site lists lack it.
  bool is_added_later = false;
  Instant contact_due_at{};
  Instant owner_heard_at{};
  /// Each segment that has reached a pump, whether that recorded it or not.
  std::vector<std::pair<Instant, NodeId>> contacts;
};

class ModelPump final : public ModelDevice, public Clock, public WallClock, private Observer {
 public:
  struct Record {
    WallTime last_seen_at{};
    OrderMask orders = 0;
    bool is_guest = false;
  };
  struct Storage {
    std::map<NodeId, Record> records;
    HeardDeviceMap heard_devices;
    std::optional<ContactSnapshot> snapshot;
  };

  ModelPump(TestEnvironment& environment, Crypto& crypto, NodeId pump_id)
      : ModelDevice{pump_id},
        network(environment.path, pump_id),
        environment_(environment),
        crypto_(crypto),
        identity_(
            environment.authority.issue_identity(environment, pump_id, Role::kPump, kNoNode)) {
    erase_disk();
    start_daemon();
  }

  Instant get_time() override { return Instant{environment_.now - started_at_}; }
  WallTime get_wall_time() override { return environment_.get_wall_time() + clock_offset; }
  bool is_active() const { return is_running && environment_.now >= paused_until; }
  bool is_waiting() const { return environment_.now < waiting_until; }

  /// Requires start_daemon() before any other call.
  void erase_disk() {
    exchange.reset();
    flash_ = std::make_unique<MemoryFlash>();
    storage = {};
    orders = 0;
    state_times.clear();
  }
  void stop_daemon() {
    if (std::exchange(is_running, false))
      storage.snapshot = exchange->get_contacts().get_snapshot();
  }
  void start_daemon() {
    is_running = true;
    started_at_ = environment_.now;
    ++boot_count;
    contact_times_.clear();
    exchange.reset();
    revocations.emplace(*flash_, crypto_, identity_.root_key, static_cast<Observer&>(*this));
    demand_.emplace(*this, network);
    context_.emplace(
        TransportContext{*this, environment_, crypto_, identity_, *revocations, network, *this},
        *this, *demand_);
    exchange.emplace(*context_, make_source(),
                     HeardDevices(storage.heard_devices, [this](NodeId device, NodeId reporter) {
                       storage.heard_devices[device] = reporter;
                     }));
    if (storage.snapshot) exchange->get_contacts().restore_snapshot(*storage.snapshot);
  }
  void record_contact(const ModelController& controller) {
    storage.records[controller.id] = {get_wall_time(), orders, controller.owner_id != id};
    contact_times_[controller.id] = get_time();
  }
  Result<client::Json> execute_request(client::Json fields) {
    const std::string method = fields.at("method");
    if (method == "revocations") {
      std::vector<NodeId> ids;
      for (auto next = revocations->find_next_revoked(kNoNode); next;
           next = revocations->find_next_revoked(*next))
        ids.push_back(*next);
      return client::Json{{"epoch", revocations->get_state().epoch},
                          {"revoked", ids},
                          {"assignments", encode_assignments({})}};
    }
    fields.erase("method");
    client::Request request(fields.dump());
    return daemon::execute_summary_method({*exchange, *revocations, is_waiting()}, method, request)
        .value();
  }

  FakeNetwork network;
  Storage storage;
  std::optional<RevocationLog> revocations;
  std::optional<SummaryExchange> exchange;
  WallTime::duration clock_offset{};
  Instant paused_until{};
  /// Until then it waits for witnesses, and drops the controllers' segments.
  Instant waiting_until{};
  unsigned boot_count = 0;
  /// When its present disk stored each state.
  std::map<OrderMask, Instant> state_times;

 private:
  SummarySource make_source() {
    return {
        .build_table =
            [this] {
              ConfirmationTable table;
              for (const auto& [device, record] : storage.records) {
                if (revocations->is_revoked(device)) continue;
                table.push_back(record.orders == orders
                                    ? TableEntry{device, record.is_guest ? 1U : 0U}
                                    : TableEntry::make_unconfirmed(device, record.last_seen_at));
              }
              return table;
            },
        .is_confirmation_due =
            [this](NodeId device) {
              return !storage.records.contains(device) ||
                     storage.records.at(device).orders != orders;
            },
        .solicit_confirmation = [](NodeId /*device*/) { return true; },
        .build_status = [] { return PumpStatus{}; },
        .find_contact_time = [this](NodeId device) -> std::optional<Instant> {
          if (!contact_times_.contains(device)) return std::nullopt;
          return contact_times_.at(device);
        },
        .is_waiting = [this] { return is_waiting(); }};
  }

  TestEnvironment& environment_;
  Crypto& crypto_;
  Identity identity_;
  std::unique_ptr<MemoryFlash> flash_;
  std::optional<DemandMeter> demand_;
  std::optional<PumpContext> context_;
  Instant started_at_{};
  std::map<NodeId, Instant> contact_times_;
};

class LockoutFarm {
 public:
  static constexpr Duration kTick = 100ms;
  static constexpr Duration kFailoverTime = 50s;

  struct Order {
    NodeId revoked_id{};
    ByteVector bytes;
  };

  /// The pumps stand in a row, and each is the standby of the previous one. Controllers have the
  /// ids from 101 on.
  LockoutFarm(std::uint64_t seed, std::size_t pump_count) : environment(seed) {
    for (std::uint32_t id = 1; id <= pump_count; ++id)
      pumps.try_emplace(NodeId{id}, environment, crypto_, NodeId{id});
    update_routes();
  }

  std::uint32_t draw_number(std::size_t end) {
    return static_cast<std::uint32_t>(environment.random() % end);
  }
  ModelPump& get_pump(std::uint32_t id) { return pumps.at(NodeId{id}); }
  ModelController& add_controller(std::uint32_t owner_id) {
    const NodeId id{static_cast<std::uint32_t>(101 + controllers.size())};
    ModelController& controller = controllers[id];
    controller.id = id;
    controller.owner_id = NodeId{owner_id};
    controller.standby_id = NodeId{static_cast<std::uint32_t>(owner_id % pumps.size() + 1)};
    controller.owner_heard_at = environment.now;
    return controller;
  }
  bool is_revoked(NodeId id, OrderMask state) const {
    for (std::size_t index = 0; index < orders.size(); ++index) {
      if ((state >> index & 1U) != 0 && orders[index].revoked_id == id) return true;
    }
    return false;
  }
  /// Hands the order to `device`, which must be running.
  void submit_revocation(NodeId revoked_id, ModelDevice& device) {
    const auto order = environment.authority.sign_revocation(std::array{revoked_id});
    orders.push_back({revoked_id, {order->bytes.begin(), order->bytes.end()}});
    store_orders(device, 1U << (orders.size() - 1));
  }
  /// An outdated list lacks the controllers that were added later.
  std::vector<Site> list_sites(bool is_outdated = false) const {
    std::vector<Site> sites;
    for (const auto& [id, pump] : pumps) sites.push_back({.id = id, .role = Role::kPump});
    for (const auto& [id, controller] : controllers) {
      if (!is_outdated || !controller.is_added_later)
        sites.push_back(
            {.id = id,
             .pump_id = controller.home_id != kNoNode ? controller.home_id : controller.owner_id});
    }
    return sites;
  }
  bool are_connected(const ModelPump& first, const ModelPump& second) const {
    return first.is_active() && second.is_active() && can_exchange_traffic(first, second);
  }

  void run_tick() {
    environment.now += kTick;
    spread_orders();
    for (auto& [id, controller] : controllers) run_controller(controller);
    auto& in_flight = environment.path.in_flight;
    while (!in_flight.empty() && in_flight.begin()->first <= environment.now) {
      const Datagram datagram = in_flight.extract(in_flight.begin()).mapped();
      ModelPump& receiver = pumps.at(datagram.destination);
      if (receiver.is_active() && can_exchange_traffic(pumps.at(datagram.origin), receiver))
        receiver.exchange->handle_segment(datagram.origin, datagram.bytes);
    }
    environment.path.history.clear();
    for (auto& [id, pump] : pumps) {
      if (pump.is_active()) pump.exchange->run_timers();
    }
    if (environment.now.time_since_epoch() % 1s == 0s) update_routes();
  }
  void run_for(Duration duration) {
    for (const Instant end = environment.now + duration; environment.now < end;) run_tick();
  }

  TestEnvironment environment;
  std::map<NodeId, ModelPump> pumps;
  std::map<NodeId, ModelController> controllers;
  std::vector<Order> orders;
  /// For each second, and each pump by id: the pumps that it could reach.
  std::vector<std::vector<std::bitset<kMaxPumpCount + 1>>> connections;

 private:
  bool can_exchange_traffic(const ModelDevice& first, const ModelDevice& second) const {
    return first.partition == second.partition && first.orders == second.orders &&
           !is_revoked(first.id, first.orders) && !is_revoked(second.id, second.orders);
  }
  void store_orders(ModelDevice& device, OrderMask state) {
    const auto pump = pumps.find(device.id);
    for (std::size_t index = 0; index < orders.size(); ++index) {
      const OrderMask order = state & ~device.orders & 1U << index;
      if (order == 0) continue;
      device.orders |= order;
      if (pump == pumps.end()) {
        controllers.at(device.id).contact_due_at = environment.now + draw_number(10) * kTick;
        continue;
      }
      ASSERT_TRUE(pump->second.revocations->add_order(orders[index].bytes));
      pump->second.exchange->handle_state_change();
      pump->second.state_times[device.orders] = environment.now;
      device.confirmed_states.insert(device.orders);
    }
  }
  void spread_orders() {
    std::vector<ModelDevice*> devices;
    for (auto& [id, pump] : pumps) {
      if (pump.is_active()) devices.push_back(&pump);
    }
    for (auto& [id, controller] : controllers) {
      if (controller.is_running) devices.push_back(&controller);
    }
    std::map<unsigned, OrderMask> states;
    for (const ModelDevice* device : devices) states[device->partition] |= device->orders;
    for (ModelDevice* device : devices) {
      const OrderMask state = states.at(device->partition);
      if (state != device->orders && !is_revoked(device->id, state) && draw_number(3) == 0)
        store_orders(*device, state);
    }
  }
  void run_controller(ModelController& controller) {
    const Instant now = environment.now;
    if (!controller.is_running) controller.owner_heard_at = now;
    if (!controller.is_running || now < controller.contact_due_at) return;
    const auto send_segment = [&](NodeId pump_id) {
      ModelPump& pump = pumps.at(pump_id);
      if (!pump.is_running || !can_exchange_traffic(controller, pump)) return false;
      controller.contacts.emplace_back(now, pump_id);
      if (!pump.is_active()) return false;
      if (pump.is_waiting()) {
        pump.exchange->get_contacts().record_discarded_segment(controller.id);
        return false;
      }
      pump.record_contact(controller);
      controller.confirmed_states.insert(controller.orders);
      return true;
    };
    bool is_heard = send_segment(controller.owner_id);
    if (is_heard) {
      controller.owner_heard_at = now;
    } else if (now > controller.owner_heard_at + kFailoverTime) {
      is_heard = send_segment(controller.standby_id);
    }
    controller.contact_due_at = now + (is_heard ? 20s + draw_number(29) * 1s : 3s);
  }
  /// Each pump has routes to those that it can reach.
  void update_routes() {
    auto& reachable_ids = connections.emplace_back(pumps.size() + 1);
    for (auto& [id, pump] : pumps) {
      pump.network.other_pump_ids.clear();
      for (const auto& [other_id, other] : pumps) {
        const bool is_reachable = other_id != id && are_connected(pump, other);
        reachable_ids.at(to_underlying(id)).set(to_underlying(other_id), is_reachable);
        const auto [low_id, high_id] = std::minmax({to_underlying(id), to_underlying(other_id)});
        pump.network.route_costs[other_id] = is_reachable ? high_id - low_id : 0;
        if (is_reachable && !pump.network.other_pump_ids.full())
          pump.network.other_pump_ids.push_back(other_id);
      }
    }
  }

  /// Every pump checks the same signatures.
  harness::MemoizingCrypto crypto_{environment.crypto};
};

}  // namespace fieldmesh::test
