// Pumps that have only a SummaryExchange, on one FakePath.
#pragma once

#include "pump/summary_exchange.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {

/// The clocks of a host that may have been suspended.
struct SuspendableClock final : Clock, WallClock {
  explicit SuspendableClock(TestEnvironment& test_environment) : environment(test_environment) {}
  Instant get_time() override { return environment.now - lost_time; }
  WallTime get_wall_time() override { return environment.get_wall_time() - lost_wall_time; }

  TestEnvironment& environment;
  std::chrono::seconds lost_time{};
  std::chrono::seconds lost_wall_time{};
};

struct SummaryPump {
  SummaryPump(TestEnvironment& environment, NodeId id, Role role = Role::kPump)
      : clock(environment),
        identity(environment.authority.issue_identity(environment, id, role,
                                                      role == Role::kPump ? kNoNode : kPumpId)),
        revocations(flash, environment.crypto, identity.root_key, observer),
        network(environment.path, id),
        demand(environment, network),
        context({clock, environment, environment.crypto, identity, revocations, network, observer},
                clock, demand) {
    restart_exchange();
  }

  void restart_exchange() {
    const auto build_table = [this] {
      ConfirmationTable entries;
      for (const auto& [id, value] : table) entries.push_back({id, value});
      return entries;
    };
    contact_times.clear();
    exchange.emplace(
        context,
        SummarySource{build_table,
                      [this](NodeId id) {
                        return !table.contains(id) || table.at(id) != TableEntry::kConfirmed;
                      },
                      [](NodeId /*id*/) { return true; }, [this] { return status; },
                      [this](NodeId id) {
                        return contact_times.contains(id) ? std::optional(contact_times.at(id))
                                                          : std::nullopt;
                      },
                      [this] { return is_waiting; }},
        HeardDevices(stored_devices,
                     [this](NodeId id, NodeId reporter) { stored_devices[id] = reporter; }));
  }
  /// Returns an empty report if the pump has none.
  PumpReport get_report(NodeId pump_id) {
    exchange->refresh_reports();
    for (const PumpReport* report : exchange->list_reports()) {
      if (report->pump_id == pump_id) return *report;
    }
    return {};
  }

  struct : Observer {
  } observer;
  SuspendableClock clock;
  Identity identity;
  MemoryFlash flash;
  RevocationLog revocations;
  FakeNetwork network;
  DemandMeter demand;
  PumpContext context;
  std::map<NodeId, std::uint32_t> table;
  std::map<NodeId, Instant> contact_times;
  bool is_waiting = false;
  PumpStatus status;
  HeardDeviceMap stored_devices;
  std::optional<SummaryExchange> exchange;
  bool is_running = true;
};

/// The parameter is the seed.
class SummaryExchangeTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  /// The pumps stand in a row. Each has routes to the next two on either side, and to the
  /// landmarks.
  void create_pumps(std::uint32_t pump_count, std::size_t controller_count) {
    for (std::uint32_t id = 1; id <= pump_count; ++id) {
      SummaryPump& pump = pumps.try_emplace(NodeId{id}, environment, NodeId{id}).first->second;
      for (std::uint32_t other = 1; other <= pump_count; ++other) {
        if (other == id || (other > 2 && (other + 2 < id || other > id + 2))) continue;
        pump.network.other_pump_ids.push_back(NodeId{other});
        pump.network.route_costs[NodeId{other}] = std::max(id, other) - std::min(id, other);
      }
      while (pump.table.size() < controller_count)
        pump.table[static_cast<NodeId>(1000 + environment.random() % 3'000 * 128 + id)];
    }
  }
  SummaryPump& get_pump(std::uint32_t id) { return pumps.at(NodeId{id}); }

  void run_for(Duration duration) {
    auto& in_flight = environment.path.in_flight;
    for (const Instant end = environment.now + duration; environment.now < end;
         environment.now += 25ms) {
      while (!in_flight.empty() && in_flight.begin()->first <= environment.now)
        deliver_datagram(in_flight.extract(in_flight.begin()).mapped());
      for (auto& [id, pump] : pumps) {
        if (pump.is_running) pump.exchange->run_timers();
      }
    }
  }
  void deliver_datagram(const Datagram& datagram) {
    const auto pump = pumps.find(datagram.destination);
    if (pump != pumps.end() && pump->second.is_running)
      pump->second.exchange->handle_segment(datagram.origin, datagram.bytes);
  }
  void revoke_device(NodeId id) {
    const auto order = environment.authority.sign_revocation(std::array{id});
    for (auto& [pump_id, pump] : pumps) {
      ASSERT_TRUE(pump.revocations.add_order(order->bytes));
      for (auto& [controller, value] : pump.table) {
        value = TableEntry::make_unconfirmed(controller, environment.get_wall_time()).value;
        pump.contact_times[controller] = environment.now;
      }
      pump.exchange->handle_state_change();
    }
  }
  /// Gives the pumps a new state, which all but `silent_count` controllers of each confirm within
  /// 2 s. Expects that no pump counts a controller too early.
  void run_rotation(std::size_t silent_count) {
    revoke_device(NodeId{900'000 + get_pump(1).revocations.get_state().revoked_count});
    for (std::size_t step = 0; step < 4; ++step) {
      run_for(500ms);
      expect_no_false_confirmation();
      for (auto& [id, pump] : pumps) {
        for (std::size_t index = 0; auto& [controller, value] : pump.table) {
          if (index >= silent_count && index % 4 == step) value = TableEntry::kConfirmed;
          ++index;
        }
      }
    }
  }
  bool is_copy_current(SummaryPump& holder, SummaryPump& source) {
    const PumpReport report = holder.get_report(source.identity.get_id());
    return report.table_digest == source.revocations.get_state().digest &&
           std::ranges::equal(report.controllers, source.table,
                              [](TableEntry entry, auto expected) {
                                return entry == TableEntry{expected.first, expected.second};
                              });
  }
  std::size_t count_outdated_copies() {
    std::size_t count = 0;
    for (auto& [holder_id, holder] : pumps) {
      for (auto& [source_id, source] : pumps) {
        if (holder.is_running && source.is_running && holder_id != source_id)
          count += is_copy_current(holder, source) ? 0 : 1;
      }
    }
    return count;
  }
  void expect_no_false_confirmation() {
    const PumpReport report = get_pump(2).get_report(kPumpId);
    if (report.table_digest != get_pump(1).revocations.get_state().digest) return;
    for (const TableEntry& entry : report.controllers) {
      ASSERT_TRUE(!entry.is_confirmed() || get_pump(1).table.at(entry.id) == entry.value);
    }
  }
  /// Passes `summary` from `sender` to `receiver` with a valid tag, as a stolen pump can.
  void send_summary(SummaryPump& sender, SummaryPump& receiver, const SignedSummary& summary) {
    const auto codec = SummaryCodec::create_codec(environment.crypto, sender.identity,
                                                  receiver.identity.certificate);
    SummaryFragment fragment{{summary.summary.pump_id}, summary.summary.version};
    fragment.content.assign(summary.bytes);
    receiver.exchange->handle_segment(sender.identity.get_id(),
                                      codec->seal_message({1, FragmentList{fragment}}));
  }
  std::size_t count_segments(SegmentType type) const {
    return environment.path.count_segments(type);
  }

  TestEnvironment environment{GetParam()};
  std::map<NodeId, SummaryPump> pumps;
};

}  // namespace fieldmesh::test
