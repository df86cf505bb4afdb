// Checks every final lockout answer against the truth, in random histories of 2 to 20 pumps.
// For a longer campaign, run with --gtest_shuffle --gtest_repeat=N: each iteration has new seeds.
#include <fmt/format.h>

#include "support/transport/lockout_farm.h"

namespace fieldmesh::test {
namespace {

constexpr std::uint64_t kLockoutSeedCount = 100;
constexpr Duration kPromisedControllerSilence = 65s;
constexpr Duration kPromisedPumpSilence = 50s;
/// The longest time that the overlay takes to use a new route.
constexpr int kReconnectionSeconds = 40;

class LockoutHistory {
 public:
  explicit LockoutHistory(std::uint64_t seed)
      : farm_(seed, seed % 8 == 0 ? 7 + seed / 8 % 14 : 2 + seed / 8 % 5) {
    for (auto& [id, pump] : farm_.pumps) {
      // The controllers of a lost pump may fill more than one list of missing devices.
      const std::uint32_t count = draw_number(12) == 0 ? 18 + draw_number(20) : 1 + draw_number(3);
      for (std::uint32_t index = 0; index < count; ++index)
        farm_.add_controller(to_underlying(id)).is_added_later = draw_number(6) == 0;
    }
    // Most histories have only some kinds of fault, which do not mask each other.
    for (std::uint32_t count = 2 + draw_number(5); count > 0; --count)
      fault_kinds_.push_back(draw_number(kFaultKindCount));
  }

  void run_faults() {
    run_for(draw_number(4) == 0 ? 75s + 250s : 75s);
    for (std::uint32_t step = 0; step < 16 && !testing::Test::HasFailure(); ++step) {
      if (draw_number(4) == 0) {
        submit_order();
      } else {
        inject_fault(fault_kinds_.at(draw_number(fault_kinds_.size())));
      }
      constexpr std::array<Duration, 8> kGaps{0s, 0s, 1s, 3s, 8s, 25s, 70s, 135s};
      for (std::uint32_t count = draw_number(3); count > 0; --count) start_question();
      run_for(kGaps.at(draw_number(kGaps.size())) + draw_number(10) * LockoutFarm::kTick);
    }
    heal_partitions();
    for (int count = 0; count < 3; ++count) start_question();
    run_for(30s);
  }

  /// After all faults have ended, every pump excuses exactly one flat battery, and perhaps a dead
  /// pump.
  void expect_final_answers() {
    questions_.clear();
    std::vector<ModelPump*> honest_pumps;
    for (auto& [id, pump] : farm_.pumps) {
      if (stolen_ids_.contains(id)) continue;
      honest_pumps.push_back(&pump);
      pump.paused_until = pump.waiting_until = {};
      if (!pump.is_running) pump.start_daemon();
    }
    ModelController& flat_controller = farm_.add_controller(to_underlying(honest_pumps[0]->id));
    for (auto& [id, controller] : farm_.controllers) {
      controller.is_running = !stolen_ids_.contains(id);
      controller.home_id = kNoNode;
      if (stolen_ids_.contains(controller.owner_id)) controller.owner_id = honest_pumps[0]->id;
    }
    // An order that only a stolen pump or a lost disk had is submitted again.
    flat_controller.orders = (1U << farm_.orders.size()) - 1;
    run_for(75s);
    flat_controller.is_running = false;
    std::set expected_ids{flat_controller.id};
    if (honest_pumps.size() > 1 && draw_number(3) == 0) {
      ModelPump& dead_pump = *honest_pumps.back();
      honest_pumps.pop_back();
      dead_pump.stop_daemon();
      expected_ids.insert(dead_pump.id);
      for (auto& [id, controller] : farm_.controllers) controller.standby_id = honest_pumps[0]->id;
      run_for(3min);
    }
    run_for(80s);
    const NodeId thief_id{999};
    farm_.submit_revocation(thief_id, *honest_pumps[0]);
    for (ModelPump* pump : honest_pumps)
      questions_.emplace_back(*pump, farm_.list_sites(), std::vector{thief_id}, get_time());
    for (const Instant end = get_time() + 60s; !questions_.empty() && get_time() < end;)
      run_for(1s);
    for (Question& question : questions_)
      ADD_FAILURE() << "no final answer: " << client::encode_lockout(*question.poll_answer());
    EXPECT_EQ(last_excused_ids_, expected_ids);
  }

  std::string log;
  std::size_t final_count = 0;
  std::size_t excuse_count = 0;

 private:
  static constexpr std::uint32_t kFaultKindCount = 13;

  struct Question {
    Question(ModelPump& asked_pump, std::vector<Site> site_list, std::vector<NodeId> named_ids,
             Instant now)
        : pump(asked_pump),
          sites(std::move(site_list)),
          ids(std::move(named_ids)),
          started_at(now) {}
    client::RequestSender make_sender() {
      return [this](const client::Json& request) { return pump.execute_request(request); };
    }
    Result<client::Lockout> poll_answer() { return watcher.poll_answer(make_sender()); }

    ModelPump& pump;
    std::vector<Site> sites;
    std::vector<NodeId> ids;
    Instant started_at;
    unsigned boot_count = pump.boot_count;
    bool waits = true;
    client::LockoutWatcher watcher{sites, {ids}};
    /// At the start of the question, by pump.
    std::map<NodeId, std::set<NodeId>> known_ids;
    std::map<NodeId, OrderMask> states;
    std::map<NodeId, unsigned> boot_counts;
  };

  std::uint32_t draw_number(std::size_t end) { return farm_.draw_number(end); }
  Instant get_time() const { return farm_.environment.now; }
  ModelPump& draw_pump() { return farm_.get_pump(1 + draw_number(farm_.pumps.size())); }
  ModelController& draw_controller() {
    return farm_.controllers.at(NodeId{101 + draw_number(farm_.controllers.size())});
  }
  void write_log(std::string_view text, NodeId id = kNoNode) {
    log +=
        fmt::format("{} ms: {} {}\n", get_time().time_since_epoch() / 1ms, text, to_underlying(id));
  }

  /// Cuts off `pump`, and most of the controllers that it serves.
  void cut_region(ModelPump& pump) {
    pump.partition = ++partition_count_;
    const bool includes_guests = draw_number(2) == 0;
    for (auto& [id, controller] : farm_.controllers) {
      const bool is_near =
          controller.owner_id == pump.id || (includes_guests && controller.standby_id == pump.id);
      if (is_near && draw_number(5) != 0) controller.partition = pump.partition;
    }
    write_log("cut off pump", pump.id);
  }
  void heal_partitions() {
    for (auto& [id, pump] : farm_.pumps)
      pump.partition = stolen_ids_.contains(id) ? pump.partition : 0;
    for (auto& [id, controller] : farm_.controllers) controller.partition = 0;
    write_log("heal");
  }
  void restart_pump(ModelPump& pump) {
    pump.stop_daemon();
    switch (draw_number(5)) {
      case 0:
        pump.erase_disk();
        write_log("erase the disk of pump", pump.id);
        break;
      case 1:
        if (backups_.contains(pump.id)) pump.storage = backups_.at(pump.id);
        write_log("restore pump", pump.id);
        break;
      default:
        backups_[pump.id] = pump.storage;
    }
    pump.start_daemon();
    if (draw_number(4) == 0) pump.waiting_until = get_time() + draw_number(100) * 1s;
    write_log("restart pump", pump.id);
  }
  void inject_fault(std::uint32_t kind) {
    ModelPump& pump = draw_pump();
    ModelController& controller = draw_controller();
    switch (kind) {
      case 0:
      case 1:
        return draw_number(3) == 0 ? heal_partitions() : cut_region(pump);
      case 2:
      case 3:
        controller.is_running = !controller.is_running;
        return write_log("switch controller", controller.id);
      case 4:
        controller.partition = ++partition_count_;
        return write_log("cut off controller", controller.id);
      case 5:
        pump.paused_until = get_time() + draw_number(100) * 1s;
        return write_log("pause pump", pump.id);
      case 6:
        pump.clock_offset += (static_cast<int>(draw_number(1201)) - 600) * 1s;
        return write_log("step the clock of pump", pump.id);
      case 7:
      case 8:
        return restart_pump(pump);
      case 9:
        pump.stop_daemon();
        return write_log("stop pump", pump.id);
      case 10:
        farm_.add_controller(to_underlying(pump.id)).is_added_later = true;
        return write_log("add a controller to pump", pump.id);
      case 11:
        if (controller.home_id == kNoNode) controller.home_id = controller.owner_id;
        controller.owner_id = pump.id;
        return write_log(fmt::format("lend to pump {} controller", to_underlying(pump.id)),
                         controller.id);
      default:
        for (auto& [id, other] : farm_.controllers) {
          if (other.owner_id == pump.id) out_of_service_ids_.insert(id);
        }
        if (draw_number(2) == 0) out_of_service_ids_.insert(pump.id);
        return write_log("mark out of service at pump", pump.id);
    }
  }
  void submit_order() {
    ModelPump& pump = draw_pump();
    const bool is_pump_stolen = draw_number(3) == 0 && pump.id != NodeId{1};
    const NodeId id = is_pump_stolen ? pump.id : draw_controller().id;
    ModelPump& receiver = draw_pump();
    if (stolen_ids_.contains(id) || stolen_ids_.contains(receiver.id) || receiver.id == id ||
        !receiver.is_active())
      return;
    if (is_pump_stolen) {
      cut_region(pump);
    } else if (draw_number(2) == 0) {
      inject_fault(draw_number(2) == 0 ? 0 : 4);
    }
    stolen_ids_.insert(id);
    if (draw_number(2) == 0) start_question();
    run_for(draw_number(40) * LockoutFarm::kTick);
    farm_.submit_revocation(id, receiver);
    write_log(fmt::format("pump {} gets the revocation of", to_underlying(receiver.id)), id);
    start_question();
  }

  void start_question() {
    ModelPump& pump = draw_pump();
    if (!pump.is_active() || stolen_ids_.contains(pump.id)) return;
    std::vector<Site> sites = farm_.list_sites(/*is_outdated=*/draw_number(2) == 0);
    for (Site& site : sites) site.is_out_of_service = out_of_service_ids_.contains(site.id);
    std::vector<NodeId> ids;
    if (!farm_.orders.empty() && draw_number(2) == 0)
      ids.push_back(farm_.orders.at(draw_number(farm_.orders.size())).revoked_id);
    Question& question = questions_.emplace_back(pump, std::move(sites), ids, get_time());
    question.waits = draw_number(3) != 0;
    for (const auto& [id, other] : farm_.pumps) {
      for (const auto& [device, record] : other.storage.records)
        question.known_ids[id].insert(device);
      for (const auto& [device, reporter] : other.storage.heard_devices)
        question.known_ids[id].insert(device);
      question.states[id] = other.orders;
      question.boot_counts[id] = other.boot_count;
    }
  }
  /// Returns true if the question has ended.
  bool poll_question(Question& question) {
    if (!question.pump.is_running || question.pump.boot_count != question.boot_count) return true;
    if (!question.pump.is_active()) return false;
    std::optional<client::Lockout> answer;
    if (question.waits) {
      answer = question.watcher.poll_final_answer(question.make_sender()).value();
    } else if (answer = question.poll_answer().value(); answer->is_pending) {
      answer.reset();
    }
    if (answer && answer->is_final()) check_answer(question, *answer);
    return answer || get_time() > question.started_at + 150s;
  }
  void run_for(Duration duration) {
    for (const Instant end = get_time() + duration; get_time() < end;) {
      farm_.run_tick();
      if (get_time().time_since_epoch() % 500ms == 0s)
        questions_.remove_if([this](Question& question) { return poll_question(question); });
    }
  }

  /// Returns when the first of `pump_ids` stored what the question is about.
  Instant find_order_time(const Question& question, const std::set<NodeId>& pump_ids) const {
    Instant time = get_time();
    for (const NodeId id : pump_ids) {
      for (const auto& [state, stored_at] : farm_.pumps.at(id).state_times) {
        if (question.ids.empty() ? state == question.pump.orders
                                 : farm_.is_revoked(question.ids.front(), state))
          time = std::min(time, stored_at);
      }
    }
    return time;
  }
  /// True if `pump_id` had a lasting connection to one of `pump_ids` shortly before `order_time`.
  bool was_pump_in_contact(NodeId pump_id, const std::set<NodeId>& pump_ids, Instant order_time) {
    int connected_seconds = 0;
    for (std::int64_t second = 0; second <= order_time.time_since_epoch() / 1s; ++second) {
      const auto& reachable_ids = farm_.connections.at(second).at(to_underlying(pump_id));
      const bool is_connected = std::ranges::any_of(
          pump_ids, [&](NodeId id) { return reachable_ids.test(to_underlying(id)); });
      connected_seconds = is_connected ? connected_seconds + 1 : 0;
      if (connected_seconds > kReconnectionSeconds &&
          Instant{second * 1s} > order_time - kPromisedPumpSilence)
        return true;
    }
    return false;
  }
  /// True if no pump had heard `controller` for 5 minutes until `pump_id` did, too late to report
  /// it to `pump_ids`. To those, that history equals a flat battery.
  bool is_return_unobservable(const ModelController& controller, NodeId pump_id,
                              const std::set<NodeId>& pump_ids, Instant order_time) const {
    const auto first = std::ranges::find_if(controller.contacts, [&](const auto& contact) {
      return contact.first > order_time - 5min;
    });
    for (auto contact = first; contact != controller.contacts.end(); ++contact) {
      if (contact->first <= order_time && contact->second != pump_id) return false;
    }
    for (Instant time = first->first + kSummaryStableTime + kSummaryInterval; time <= order_time;
         time += 1s) {
      const auto& reachable_ids =
          farm_.connections.at(time.time_since_epoch() / 1s).at(to_underlying(pump_id));
      if (std::ranges::any_of(pump_ids,
                              [&](NodeId id) { return reachable_ids.test(to_underlying(id)); }))
        return false;
    }
    return true;
  }
  void check_silent_controller(const ModelController& controller, const std::set<NodeId>& pump_ids,
                               Instant order_time) {
    for (const auto& [time, pump_id] : controller.contacts) {
      if (time <= order_time - kPromisedControllerSilence || time > order_time) continue;
      // No other pump can know what a silent one hears.
      if (!pump_ids.contains(pump_id) &&
          (!was_pump_in_contact(pump_id, pump_ids, order_time) ||
           is_return_unobservable(controller, pump_id, pump_ids, order_time)))
        continue;
      ADD_FAILURE() << fmt::format("controller {} reached pump {} at {} ms",
                                   to_underlying(controller.id), to_underlying(pump_id),
                                   time.time_since_epoch() / 1ms);
    }
  }

  void check_answer(const Question& question, const client::Lockout& answer) {
    const OrderMask state = question.pump.orders;
    std::map<NodeId, client::UnconfirmedDevice> named;
    for (const auto* devices : {&answer.unconfirmed_pumps, &answer.unconfirmed_controllers}) {
      for (const client::UnconfirmedDevice& device : *devices) named[device.id] = device;
    }
    std::set<NodeId> pump_ids;
    std::set<NodeId> known_ids;
    for (const Site& site : question.sites) known_ids.insert(site.id);
    for (const auto& [id, pump] : farm_.pumps) {
      if (named.contains(id) || farm_.is_revoked(id, state)) continue;
      pump_ids.insert(id);
      // A pump that has restarted may have lost what it knew.
      if (!question.states.contains(id) || question.boot_counts.at(id) != pump.boot_count) continue;
      if (question.known_ids.contains(id))
        known_ids.insert(question.known_ids.at(id).begin(), question.known_ids.at(id).end());
      if (question.ids.empty()) {
        EXPECT_EQ(question.states.at(id) & ~state, 0U)
            << "later order at pump " << to_underlying(id);
      }
    }
    const Instant order_time = find_order_time(question, pump_ids);
    SCOPED_TRACE(fmt::format("pump {} answers at {} ms about the order of {} ms, naming {} ids: {}",
                             to_underlying(question.pump.id), get_time().time_since_epoch() / 1ms,
                             order_time.time_since_epoch() / 1ms, question.ids.size(),
                             client::encode_lockout(answer).dump()));
    for (const NodeId id : question.ids) EXPECT_TRUE(farm_.is_revoked(id, state));
    for (const NodeId id : known_ids) {
      if (named.contains(id) || farm_.is_revoked(id, state)) continue;
      const ModelDevice& device = farm_.pumps.contains(id)
                                      ? static_cast<const ModelDevice&>(farm_.pumps.at(id))
                                      : farm_.controllers.at(id);
      EXPECT_TRUE(device.confirmed_states.contains(state) ||
                  (state == 0 && farm_.pumps.contains(id)))
          << "device " << to_underlying(id) << " has neither confirmed nor is named";
    }
    EXPECT_EQ(answer.is_complete(), named.empty());
    last_excused_ids_.clear();
    for (const auto& [id, device] : named) {
      last_excused_ids_.insert(id);
      if (!device.was_silent) {
        EXPECT_TRUE(out_of_service_ids_.contains(id)) << "device " << to_underlying(id);
      } else if (farm_.pumps.contains(id)) {
        EXPECT_FALSE(was_pump_in_contact(id, pump_ids, order_time)) << "pump " << to_underlying(id);
      } else {
        check_silent_controller(farm_.controllers.at(id), pump_ids, order_time);
      }
      excuse_count += device.was_silent ? 1 : 0;
    }
    ++final_count;
  }

  LockoutFarm farm_;
  std::vector<std::uint32_t> fault_kinds_;
  std::list<Question> questions_;
  std::map<NodeId, ModelPump::Storage> backups_;
  std::set<NodeId> stolen_ids_;
  std::set<NodeId> out_of_service_ids_;
  std::set<NodeId> last_excused_ids_;
  unsigned partition_count_ = 0;
};

TEST(RandomLockoutHeavyTest, EveryFinalAnswerIsTrue) {
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kLockoutSeedCount
                              : 0;
  std::size_t final_count = 0;
  std::size_t excuse_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kLockoutSeedCount; ++seed) {
    LockoutHistory history(seed);
    history.run_faults();
    final_count += history.final_count;
    excuse_count += history.excuse_count;
    if (!HasFailure()) history.expect_final_answers();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << "\n" << history.log;
  }
  // The answers during the faults must not all be withheld.
  EXPECT_GE(final_count, 2 * kLockoutSeedCount);
  EXPECT_GE(excuse_count, kLockoutSeedCount / 5);
  RecordProperty("final_count", static_cast<int>(final_count));
  RecordProperty("excuse_count", static_cast<int>(excuse_count));
}

}  // namespace
}  // namespace fieldmesh::test
