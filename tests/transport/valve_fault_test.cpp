// Seeded random commands, moves and faults. Every command state and valve position that either
// pump reports is compared with what the controller did.
// For a longer campaign, run with --gtest_shuffle --gtest_repeat=N: each iteration has new seeds.
#include <gmock/gmock.h>
#include <sstream>

#include "pump/valve_position.h"
#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kBorrowerId{9};
/// The interval of the comparisons, and the least latency of the path.
constexpr Duration kStepDuration = 50ms;
/// The longest validity of an open's transmission.
constexpr Duration kRollbackDuration = 30s;
/// A pump that lacks a move notices its controller's silence after this time.
constexpr Duration kSilenceTimeout = 130s;
/// Far fewer than the request ids that a controller remembers.
constexpr std::size_t kRetriedRequestCount = 3;

using Pump = TestNode<PumpTransport>;

/// A client's open. Each retry that a pump's disk does not recognize becomes a command.
struct OpenRequest {
  ValveCommand command;
  /// On the controller's present disk.
  unsigned run_count = 0;
};

/// What a client knows about a command that a pump has accepted.
struct AcceptedCommand {
  Pump* pump = nullptr;
  /// Its position in the order of acceptance.
  std::size_t number = 0;
  /// Empty for a close.
  std::optional<std::size_t> request_index;
  Instant expires_at{};
  /// The last status on the pump's present disk.
  std::optional<ValveCommandStatus> status;
  /// A pump has ruled out that it runs from now on.
  bool is_ruled_out = false;
  /// Another pump has applied a later close.
  bool has_foreign_close = false;
  bool is_stored = false;
  /// The controller has restarted too soon after its write to tell whether it ran.
  bool is_unconfirmed = false;
  /// The valve was open during the step that stored it.
  bool has_open_valve = false;
  unsigned run_count = 0;
};

bool is_final(ValveCommandState state) {
  return state != ValveCommandState::kQueued && state != ValveCommandState::kStored;
}

class ValveCampaign : Testbed {
 public:
  explicit ValveCampaign(std::uint64_t seed)
      : Testbed(seed), has_controller_images_(seed % 2 == 0) {
    second_pump.emplace(environment, kBorrowerId).get_network().other_pump_ids.push_back(kPumpId);
    pump.get_network().other_pump_ids.push_back(kBorrowerId);
  }

  void run_campaign() {
    const std::vector<Action> actions = make_actions();
    std::vector<double> weights(actions.size());
    for (double& weight : weights) weight = std::array{0, 1, 1, 3}[draw_index(4)];
    weights[0] = 8;
    weights[1] = 4;
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 0; step < 80 && !testing::Test::HasFailure(); ++step) {
      const auto& [name, run_action] = actions[distribution(environment.random)];
      start_trace_line() << name;
      run_action();
      run_steps(draw_duration(std::array<Duration, 3>{200ms, 2s, 20s}[draw_index(3)]),
                kStepDuration);
    }
    stop_faults();
    run_steps(10min, 1s);
    if (!testing::Test::HasFailure()) check_settlement();
  }

  /// The actions and the changes of state, one on each line.
  std::string get_trace() const { return trace_.str(); }

 private:
  using Action = std::pair<std::string_view, std::function<void()>>;

  std::vector<Action> make_actions() {
    return {
        {"open", [this] { send_new_open(); }},
        {"close", [this] { send_command(kCloseCommand, std::nullopt); }},
        {"retry", [this] { retry_open(); }},
        {"cancel", [this] { cancel_commands(); }},
        {"reading", [this] { std::ignore = resume_node(controller).send_message(); }},
        {"message",
         [this] { std::ignore = get_client_pump().transport->send_message(kControllerId, {}); }},
        {"restart controller", [this] { controller.restart_node(); }},
        {"restart", [this] { draw_pump().restart_node(); }},
        {"toggle pause of controller", [this] { controller.is_paused ^= true; }},
        {"toggle pause of", [this] { draw_pump().is_paused ^= true; }},
        {"back up controller", [this] { controller_backup_ = copy_disk(controller.disk); }},
        {"restore controller", [this] { restore_controller_disk(); }},
        {"erase controller", [this] { replace_controller_disk({}); }},
        {"back up", [this] { save_pump_disk(draw_pump()); }},
        {"restore", [this] { replace_pump_disk(draw_pump(), /*is_empty=*/false); }},
        {"erase", [this] { replace_pump_disk(draw_pump(), /*is_empty=*/true); }},
        {"roll back image of", [this] { roll_back_pump_image(draw_pump()); }},
        {"stall write of controller", [this] { controller.stall_next_write(draw_duration(8s)); }},
        {"schedule power loss of controller",
         [this] { controller.disk.flash.schedule_power_loss(draw_index(60)); }},
        {"fail writes of controller", [this] { fail_controller_writes(); }},
        {"set disk space of", [this] { set_disk_full(draw_pump(), draw_index(3) == 0); }},
        {"move", [this] { move_controller(); }},
        {"deliver order", [this] { apply_last_order(controller); }},
        {"deliver order to", [this] { apply_last_order(draw_pump()); }},
        {"close at former pump", [this] { send_former_pump_close(); }},
        {"change path", [this] { randomize_path(); }},
        {"replay", [this] { replay_datagrams(); }},
    };
  }

  std::ostream& start_trace_line() {
    return trace_ << '\n' << environment.now.time_since_epoch() / 1ms << " ms: ";
  }
  std::size_t draw_index(std::size_t count) { return environment.random() % count; }
  Duration draw_duration(Duration limit) { return Duration{draw_index(limit.count())}; }
  Pump& get_current_pump() { return is_lent_ ? *second_pump : pump; }
  Pump& get_client_pump() { return resume_node(get_current_pump()); }
  Pump& draw_pump() {
    Pump& node = draw_index(4) == 0 ? *second_pump : pump;
    trace_ << " pump " << to_underlying(node.identity.get_id());
    return node;
  }
  /// A paused node takes no request and no order.
  template <typename Node>
  static Node& resume_node(Node& node) {
    node.is_paused = false;
    return node;
  }

  void send_new_open() {
    requests_.push_back({{ValveAction::kOpen, draw_index(4) == 0 ? 5s : 10h,
                          std::chrono::seconds{1 + draw_index(60)}}});
    send_command(requests_.back().command, requests_.size() - 1);
  }

  void retry_open() {
    if (requests_.empty()) return;
    const std::size_t index =
        requests_.size() - 1 - draw_index(std::min(requests_.size(), kRetriedRequestCount));
    const bool is_recognized = std::ranges::any_of(commands_, [&](const auto& entry) {
      return entry.second.request_index == index &&
             get_current_pump().disk.pump_store.find_command(kControllerId, entry.first);
    });
    if (!is_recognized) send_command(requests_[index].command, index);
  }

  void send_command(const ValveCommand& command, std::optional<std::size_t> request_index) {
    Pump& sender = get_client_pump();
    const auto id = sender.transport->send_valve_command(
        kControllerId, command, request_index ? std::to_string(*request_index) : "");
    if (!id) return;
    trace_ << " as command " << commands_.size() << ", expiry " << command.expiry.count() << " s";
    commands_.emplace(*id, AcceptedCommand{&sender, commands_.size(), request_index,
                                           environment.now + command.expiry});
    is_close_owed_ = !request_index;
  }

  /// The pump accepts it only while it lacks the last order.
  void send_former_pump_close() {
    Pump& sender = resume_node(is_lent_ ? pump : *second_pump);
    if (!is_behind(sender)) return;
    const auto id = sender.transport->send_valve_command(kControllerId, kCloseCommand);
    if (!id) return;
    trace_ << " as command " << commands_.size();
    commands_.emplace(*id, AcceptedCommand{&sender, commands_.size()});
  }

  void cancel_commands() {
    PumpTransport& transport = *get_client_pump().transport;
    if (transport.stage_valve_cancel(kControllerId) && transport.commit_commands())
      is_close_owed_ = false;
  }

  Disk copy_disk(Disk disk) {
    disk.flash.cycle_power(environment.random());
    disk.pump_store.set_disk_full(false);
    return disk;
  }

  void restore_controller_disk() {
    replace_controller_disk(controller_backup_, has_controller_images_ && draw_index(2) == 0);
  }

  void replace_controller_disk(const Disk& disk, bool is_image = false) {
    if (is_image) {
      trace_ << " from an image";
      controller.restart_from_image(disk);
    } else {
      controller.restart_node(disk);
    }
    cursor_ = controller.transport->get_last_inbox_cursor();
    apply_last_order(controller);
    for (OpenRequest& request : requests_) request.run_count = 0;
  }

  void fail_controller_writes() {
    controller.disk.flash.inject_io_errors(draw_index(8), 1 + draw_index(3));
  }

  void save_pump_disk(Pump& node) { pump_backups_[&node] = copy_disk(node.disk); }

  void replace_pump_disk(Pump& node, bool is_empty) {
    node.restart_node(is_empty ? Disk{} : pump_backups_[&node]);
    if (!is_empty) node.transport->handle_restore();
    apply_last_order(node);
    forget_statuses(node);
  }

  /// Unlike a restore, it looks like a restart.
  void roll_back_pump_image(Pump& node) {
    node.is_paused = true;
    run_steps(kRollbackDuration, kStepDuration);
    node.restart_node(pump_backups_[&node]);
    apply_last_order(node);
    forget_statuses(node);
    is_close_owed_ = false;  // See KnownIssueRolledBackPumpImageDropsAnUndeliveredClose.
  }

  void forget_statuses(const Pump& node) {
    for (auto& [id, command] : commands_) {
      if (command.pump == &node) command.status.reset();
    }
  }

  void set_disk_full(Pump& node, bool is_full) {
    trace_ << (is_full ? ": full" : ": free");
    node.disk.pump_store.set_disk_full(is_full);
  }

  /// The controller and its former pump learn of the order now, later or never.
  void move_controller() {
    is_lent_ = !is_lent_;
    const NodeId lent_id = draw_index(2) == 0 ? kPumpId : kControllerId;
    const AssignmentMap table = is_lent_ ? AssignmentMap{{lent_id, kBorrowerId}} : AssignmentMap{};
    trace_ << " to pump " << to_underlying(get_current_pump().identity.get_id());
    last_order_ = environment.authority.sign_assignments(table, {}).value();
    for (Pump* node : list_pumps()) {
      if (node == &get_current_pump() || draw_index(2) == 0) apply_last_order(*node);
    }
    if (draw_index(2) == 0) apply_last_order(controller);
  }

  template <typename Node>
  void apply_last_order(Node& node) {
    if (last_order_) resume_node(node).apply_order(*last_order_);
  }

  template <typename Node>
  bool is_behind(const Node& node) {
    return node.revocations->get_state().digest !=
           get_current_pump().revocations->get_state().digest;
  }

  /// The mesh links no nodes whose states differ.
  bool is_blocked(const Datagram& datagram) {
    const Pump& node =
        datagram.origin == kPumpId || datagram.destination == kPumpId ? pump : *second_pump;
    return node.revocations->get_state().digest != controller.revocations->get_state().digest;
  }

  void record_contact(const Datagram& datagram, Instant arrival) {
    for (Pump* node : list_pumps()) {
      if (datagram.destination == node->identity.get_id() || node->is_paused)
        contact_times_[node] = std::max(contact_times_[node], arrival);
    }
  }

  void randomize_path() {
    path.settings = {.is_reachable = draw_index(8) != 0,
                     .latency = kStepDuration + draw_duration(300ms),
                     .jitter = draw_duration(draw_index(4) == 0 ? 10s : 1s),
                     .loss_probability = std::array{0.0, 0.05, 0.4}[draw_index(3)],
                     .duplicate_probability = std::array{0.0, 0.3}[draw_index(2)]};
    if (draw_index(4) == 0) path.settings.drop_filter = draw_index(2) ? drop_upward : drop_downward;
  }

  void replay_datagrams() {
    for (int count = 0; count < 10 && !path.history.empty(); ++count) {
      const std::size_t max_age = std::min<std::size_t>(path.history.size(), 30);
      // A copy, because an answer extends the history.
      const Datagram datagram = path.history[path.history.size() - 1 - draw_index(max_age)];
      record_contact(datagram, environment.now);
      deliver_datagram(datagram);
    }
  }

  void stop_faults() {
    start_trace_line() << "stop faults";
    path.settings = {};
    // A flash without power would refuse the last delivery of the order.
    if (controller.disk.flash.has_lost_power()) controller.restart_node();
    resume_node(controller).disk.flash.inject_io_errors(0, 0);
    controller.stall_next_write({});
    controller.disk.flash.schedule_power_loss(UINT32_MAX);
    for (Pump* node : list_pumps()) {
      resume_node(*node).disk.pump_store.set_disk_full(false);
      apply_last_order(*node);
    }
    apply_last_order(controller);
  }

  void run_steps(Duration duration, Duration step_duration) {
    const Instant end = environment.now + duration;
    while (environment.now <= end && !testing::Test::HasFailure()) {
      std::erase_if(path.in_flight, [this](const auto& entry) { return is_blocked(entry.second); });
      const Instant step_start = environment.now;
      const bool was_open = controller.is_valve_open;
      const std::size_t open_count = controller.valve_open_count;
      run_for({});  // What the timers send now can arrive within this step.
      for (const auto& [arrival, datagram] : path.in_flight) record_contact(datagram, arrival);
      run_for(step_start + step_duration - environment.now);
      record_controller_actions(step_start, was_open || controller.valve_open_count > open_count);
      for (auto& [id, command] : commands_) compare_command(id, command);
      for (Pump* node : list_pumps()) compare_position(*node);
    }
  }

  void record_controller_actions(Instant step_start, bool has_open_valve) {
    while (const auto message = controller.transport->read_inbox(cursor_)) {
      cursor_ = message->cursor;
      if (message->kind != MessageKind::kValve) continue;
      const ValveReport report = parse_valve_report(message->payload).value();
      const auto entry = commands_.find(message->id);
      if (entry == commands_.end()) {
        EXPECT_EQ(report.action, ValveAction::kClose) << "a refused open was delivered";
        start_trace_line() << "controller stores a close from the pump itself";
        continue;
      }
      AcceptedCommand& command = entry->second;
      if (!std::exchange(command.is_stored, true)) command.has_open_valve = has_open_valve;
      command.is_unconfirmed |= report.outcome == ValveOutcome::kUnreportedClosed;
      start_trace_line() << "controller stores command " << command.number << " with outcome "
                         << +to_underlying(report.outcome);
      if (!command.request_index || report.outcome != ValveOutcome::kApplied) continue;
      EXPECT_EQ(++command.run_count, 1U);
      EXPECT_EQ(++requests_[*command.request_index].run_count, 1U);
      EXPECT_FALSE(command.is_ruled_out);
      EXPECT_FALSE(command.has_foreign_close);
      EXPECT_LT(step_start, command.expires_at);
    }
  }

  void compare_command(MessageId id, AcceptedCommand& command) {
    const auto row = command.pump->disk.pump_store.find_command(kControllerId, id);
    if (!row) return;
    const ValveCommandStatus status = make_valve_status(*row);
    const auto previous = std::exchange(command.status, status);
    EXPECT_TRUE(row->state != MessageState::kAcknowledged || command.is_stored);
    if (previous && previous->state == status.state && previous->outcome == status.outcome) return;
    start_trace_line() << "command " << command.number << " is "
                       << get_valve_command_state_name(status.state) << " with outcome "
                       << +to_underlying(status.outcome);
    if (previous && is_final(previous->state)) {
      EXPECT_EQ(status.state, previous->state);
      EXPECT_THAT(previous->outcome,
                  testing::AnyOf(ValveOutcome::kApplied, ValveOutcome::kUnreported));
    } else if (is_final(status.state) && status.state != ValveCommandState::kUnknown) {
      check_final_state(command, status.state);
    }
  }

  void check_final_state(AcceptedCommand& command, ValveCommandState state) {
    if (command.request_index) {
      EXPECT_EQ(command.run_count > 0 || command.is_unconfirmed,
                state == ValveCommandState::kApplied);
      EXPECT_TRUE(state != ValveCommandState::kApplied || command.run_count > 0 ||
                  command.has_open_valve);
      command.is_ruled_out = true;
    } else if (state == ValveCommandState::kApplied) {
      for (auto& [id, earlier] : commands_) {
        (earlier.pump == command.pump ? earlier.is_ruled_out : earlier.has_foreign_close) |=
            earlier.number < command.number;
      }
    }
  }

  /// A pump learns late that an opening has ended, so only the other direction is an error.
  void compare_position(Pump& node) {
    const auto closes_at = controller.transport->get_valve().get_close_time();
    if (!closes_at || *closes_at <= controller.get_time()) return;
    // See KnownIssueValveIsClosedUntilTheSilenceIsNoticed.
    if (is_behind(node) && environment.now < contact_times_[&node] + kSilenceTimeout) return;
    const ValveState state = node.transport->get_valve_state(kControllerId);
    EXPECT_NE(state.position, ValvePosition::kClosed)
        << "pump " << to_underlying(node.identity.get_id());
    if (state.position == ValvePosition::kOpen || (state.closes_at && !is_behind(node))) {
      EXPECT_LE(*closes_at - controller.get_time(),
                state.closes_at.value() - environment.get_wall_time() + 1ms);
    }
  }

  void check_settlement() {
    for (const auto& [id, command] : commands_) {
      EXPECT_TRUE(!command.status || is_final(command.status->state))
          << "command " << command.number;
    }
    EXPECT_FALSE(is_close_owed_ && controller.is_valve_open);
    EXPECT_EQ(get_current_pump().transport->get_valve_state(kControllerId).position,
              controller.is_valve_open ? ValvePosition::kOpen : ValvePosition::kClosed);
  }

  bool has_controller_images_;
  std::vector<OpenRequest> requests_;
  std::map<MessageId, AcceptedCommand> commands_;
  /// The last accepted command is a close, and no cancel has followed it.
  bool is_close_owed_ = false;
  bool is_lent_ = false;
  std::optional<SignedOrder> last_order_;
  InboxCursor cursor_{};
  Disk controller_backup_;
  std::map<Pump*, Disk> pump_backups_;
  /// When each pump could last have heard the controller.
  std::map<Pump*, Instant> contact_times_;
  std::ostringstream trace_;
};

TEST(ValveFaultTest, PumpsReportWhatTheControllerDid) {
  constexpr std::uint64_t kSeedCount = 100;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    ValveCampaign campaign(seed);
    campaign.run_campaign();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << campaign.get_trace();
  }
}

TEST(ValveFaultTest, SessionWithoutAStatusDoesNotLeaveThePositionUnknown) {
  ValveCampaign campaign(4300103);
  campaign.run_campaign();
  EXPECT_FALSE(HasFailure()) << campaign.get_trace();
}

}  // namespace
}  // namespace fieldmesh::test
