// Seeded random commands, retries, moves and faults, under a ValveOracle.
// For a longer campaign, run with --gtest_shuffle --gtest_repeat=N: each iteration has new seeds.
#include <deque>

#include "support/transport/valve_oracle.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kSecondPumpId{9};
/// The interval of the comparisons.
constexpr Duration kStepDuration = 100ms;
/// Far fewer than the request ids that a controller remembers.
constexpr std::size_t kRetriedRequestCount = 4;

class ValveCampaign : Testbed {
 public:
  explicit ValveCampaign(std::uint64_t seed) : Testbed(seed) {
    second_pump.emplace(environment, kSecondPumpId);
    second_pump->get_network().other_pump_ids.push_back(kPumpId);
    pump.get_network().other_pump_ids.push_back(kSecondPumpId);
    latest_digest_ = pump.revocations->get_state().digest;
  }

  void run_campaign() {
    run_random_actions(100);
    check_end_of_faults();
  }

  /// Each pump is the other's standby. Returns the number of closes that a standby has applied.
  std::size_t run_failover_campaign() {
    enable_failover({kPumpId, kSecondPumpId});
    run_random_actions(60);
    check_end_of_faults();
    oracle_.check_standby_completion();
    return std::ranges::count_if(
        standby_closes_, [](const ClientRequest* request) { return request->run_count > 0; });
  }

  /// Ends with a close that a fault strands, which random actions seldom leave as the last command.
  void run_stranded_close_campaign() {
    run_random_actions(15);
    oracle_.start_trace_line() << "open, and strand a close";
    submit_request(resume_node(get_current_pump()),
                   requests_.emplace_back(ClientRequest{{ValveAction::kOpen, 10h, 60s}}));
    run_steps(5s);
    path.settings.is_reachable = false;
    submit_request(resume_node(get_current_pump()),
                   requests_.emplace_back(ClientRequest{kCloseCommand}));
    const std::size_t fault = draw_index(4);
    if (fault == 0) get_current_pump().restart_node();
    if (fault == 1) replace_pump_disk(get_current_pump(), {});
    if (fault == 2) restore_pump_disk(get_current_pump());
    if (fault == 3) move_controller();
    check_end_of_faults();
  }

  const ValveOracle& get_oracle() const { return oracle_; }

 private:
  using Action = std::pair<std::string_view, std::function<void()>>;

  void run_random_actions(int step_count) {
    std::vector<Action> actions = make_actions();
    const bool has_standbys = !controller.identity.standbys.empty();
    if (has_standbys)
      actions.emplace_back("toggle isolation of owner", [this] { toggle_isolation(); });
    std::vector<double> weights(actions.size());
    // With only a few kinds of fault, their rare combinations occur.
    const std::size_t enabled_percent = std::array{25, 50, 75}[draw_index(3)];
    for (double& weight : weights)
      weight = draw_index(100) < enabled_percent ? std::array{1, 1, 4}[draw_index(3)] : 0;
    weights[0] = 12;
    weights[1] = weights[2] = 5;
    weights[3] = weights[4] = std::array{0, 1, 5}[draw_index(3)];
    if (has_standbys) weights.back() = 4;
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      const auto& [name, run_action] = actions[distribution(environment.random)];
      oracle_.start_trace_line() << name;
      run_action();
      run_steps(draw_duration(std::array<Duration, 4>{200ms, 500ms, 2s, 20s}[draw_index(4)]));
    }
  }

  void check_end_of_faults() {
    stop_faults();
    run_steps(10min, 10s);
    if (!testing::Test::HasFailure()) check_recovery();
  }

  std::vector<Action> make_actions() {
    return {
        {"open at", [this] { send_new_request(ValveAction::kOpen); }},
        {"close at", [this] { send_new_request(ValveAction::kClose); }},
        {"retry at", [this] { retry_request(); }},
        {"move", [this] { move_controller(); }},
        {"deliver order", [this] { apply_last_order(controller); }},
        {"cancel at", [this] { cancel_commands(); }},
        {"read version at", [this] { saved_token_ = read_token(draw_client_pump()); }},
        {"reading", [this] { std::ignore = resume_node(controller).send_message(); }},
        {"message at",
         [this] { std::ignore = draw_client_pump().transport->send_message(kControllerId, {}); }},
        {"restart controller", [this] { controller.restart_node(); }},
        {"restart", [this] { draw_pump().restart_node(); }},
        {"toggle pause of controller", [this] { controller.is_paused ^= true; }},
        {"toggle pause of", [this] { draw_pump().is_paused ^= true; }},
        {"back up controller", [this] { controller_backup_ = copy_disk(controller.disk); }},
        {"roll back controller", [this] { replace_controller_disk(controller_backup_); }},
        {"erase controller", [this] { replace_controller_disk({}); }},
        {"back up", [this] { save_pump_disk(draw_pump()); }},
        {"restore", [this] { restore_pump_disk(draw_pump()); }},
        {"erase", [this] { replace_pump_disk(draw_pump(), {}); }},
        {"roll back", [this] { roll_back_pump_disk(draw_pump()); }},
        {"stall write of controller", [this] { controller.stall_next_write(draw_duration(8s)); }},
        {"schedule power loss of controller",
         [this] { controller.disk.flash.schedule_power_loss(draw_index(60)); }},
        {"fail writes of controller",
         [this] { controller.disk.flash.inject_io_errors(draw_index(8), 1 + draw_index(30)); }},
        {"set disk space of", [this] { set_disk_full(draw_pump(), draw_index(3) == 0); }},
        {"deliver order to", [this] { apply_last_order(draw_pump()); }},
        {"change path", [this] { randomize_path(); }},
        {"replay", [this] { replay_datagrams(); }},
    };
  }

  /// Usually for long enough that the controller fails over.
  void toggle_isolation() {
    const NodeId owner_id = get_current_pump().identity.get_id();
    const bool was_isolated = path.is_isolated(owner_id);
    path.unreachable_ids = path.silent_ids = {};
    if (was_isolated) return;
    (draw_index(2) == 0 ? path.unreachable_ids : path.silent_ids).insert(owner_id);
    std::ignore = resume_node(controller).send_message();
    run_steps(40s + draw_duration(80s), 1s);
  }

  std::size_t draw_index(std::size_t count) { return environment.random() % count; }
  Duration draw_duration(Duration limit) { return Duration{draw_index(limit.count())}; }
  PumpTestNode& get_current_pump() { return is_lent_ ? *second_pump : pump; }
  PumpTestNode& draw_pump() {
    PumpTestNode& node =
        is_lent_ == (draw_index(has_last_order(controller) ? 4 : 2) != 0) ? *second_pump : pump;
    oracle_.get_trace_line() << " pump " << to_underlying(node.identity.get_id());
    return node;
  }
  PumpTestNode& draw_client_pump() { return resume_node(draw_pump()); }
  /// A paused node takes no request and no order.
  template <typename Node>
  static Node& resume_node(Node& node) {
    node.is_paused = false;
    return node;
  }

  static ValveToken read_token(PumpTestNode& node) {
    ValveToken token = node.transport->make_valve_token();
    token.version = node.transport->get_valve_state(kControllerId).version;
    return token;
  }

  static bool has_queued_open(const PumpTestNode& node) {
    return std::ranges::any_of(
        node.disk.pump_store.load_queued_commands(), [](const Command& command) {
          return command.kind == MessageKind::kValve &&
                 make_valve_status(command).command.action == ValveAction::kOpen;
        });
  }

  void send_new_request(ValveAction action) {
    PumpTestNode& node = draw_client_pump();
    ClientRequest& request = requests_.emplace_back(ClientRequest{kCloseCommand});
    if (action == ValveAction::kOpen) {
      request.command = {action, draw_index(4) == 0 ? 5s : 10h,
                         std::chrono::seconds{1 + draw_index(120)}};
    }
    if (draw_index(3) == 0) request.request_id = std::to_string(requests_.size());
    const ValveToken token = draw_index(4) == 0 ? saved_token_ : read_token(node);
    const std::size_t condition = draw_index(4);
    if (condition == 0) request.command.if_version = token.version;
    if (condition == 1 && request.is_open()) request.token = token;
    submit_request(node, request);
    if (draw_index(12) == 0) save_pump_disk(node);
  }

  void retry_request() {
    PumpTestNode& node = draw_client_pump();
    if (requests_.empty()) return;
    ClientRequest& request =
        requests_[requests_.size() - 1 -
                  draw_index(std::min(requests_.size(), kRetriedRequestCount))];
    // The daemon answers a request id that the pump's disk has.
    if (request.request_id.empty() || !oracle_.has_command(node, request))
      submit_request(node, request);
  }

  std::optional<MessageId> submit_request(PumpTestNode& node, ClientRequest& request) {
    oracle_.get_trace_line() << (request.is_open() ? " (open" : " (close")
                             << (request.token ? ", token" : "")
                             << (request.command.if_version ? ", version" : "") << ", id '"
                             << request.request_id << "')";
    const auto id = node.transport->stage_valve_command(
        kControllerId, request.command, request.request_id, {.token = request.token});
    if (!id) return std::nullopt;
    const bool is_stored = node.transport->commit_commands();
    const bool is_retry = request.first_number.has_value();
    oracle_.record_command(node, *id, request, is_stored, &node == &get_current_pump());
    last_command_id_ = *id;
    if (node.identity.get_id() == controller.transport->get_standby_id() && !request.is_open()) {
      standby_closes_.push_back(&request);
      oracle_.record_standby_close(*id);
    }
    const bool is_certain_close =
        !request.is_open() && !request.is_conditional() && !is_retry && request.run_count == 0;
    closing_pump_ = is_stored && is_certain_close ? &node : nullptr;
    if (request.is_open()) is_close_owed_ = false;
    // An earlier open at the other pump may run if a move prevents the close.
    is_close_owed_ |=
        closing_pump_ == &get_current_pump() && !has_queued_open(is_lent_ ? pump : *second_pump);
    return *id;
  }

  void cancel_commands() {
    PumpTransport& transport = *draw_client_pump().transport;
    const auto id = draw_index(2) == 0 ? last_command_id_ : std::nullopt;
    if (transport.stage_valve_cancel(kControllerId, {}, id) && transport.commit_commands())
      is_close_owed_ = false;
  }

  Disk copy_disk(Disk disk) {
    disk.flash.cycle_power(environment.random());
    disk.pump_store.set_disk_full(false);
    return disk;
  }

  /// The old disk looks like the one of the previous boot, and may lack the last order.
  void replace_controller_disk(const Disk& disk) {
    controller.restart_node(disk);
    if (draw_index(3) != 0) apply_last_order(controller);
    may_have_lost_order_ = true;
    for (ClientRequest& request : requests_) request.run_count_on_this_disk = 0;
  }

  void save_pump_disk(PumpTestNode& node) { pump_backups_[&node] = copy_disk(node.disk); }

  void replace_pump_disk(PumpTestNode& node, const Disk& disk, bool is_restore = false) {
    node.restart_node(disk);
    if (is_restore) node.transport->handle_restore();
    if (draw_index(3) != 0) apply_last_order(node);
    oracle_.forget_states(node);
  }
  void restore_pump_disk(PumpTestNode& node) {
    replace_pump_disk(node, pump_backups_[&node], /*is_restore=*/true);
  }
  /// Unlike a restore, it looks like a restart.
  void roll_back_pump_disk(PumpTestNode& node) {
    replace_pump_disk(node, pump_backups_[&node]);
    is_close_owed_ = false;  // The image may lack it (docs/limits.md).
  }

  void set_disk_full(PumpTestNode& node, bool is_full) {
    oracle_.get_trace_line() << (is_full ? ": full" : ": free");
    node.disk.pump_store.set_disk_full(is_full);
  }

  /// The controller and its former pump learn of the order now, later or never.
  void move_controller() {
    is_lent_ = !is_lent_;
    const NodeId lent_id = draw_index(2) == 0 ? kPumpId : kControllerId;
    const auto table = is_lent_ ? AssignmentMap{{lent_id, kSecondPumpId}} : AssignmentMap{};
    oracle_.get_trace_line() << " to pump " << to_underlying(get_current_pump().identity.get_id());
    last_order_ = environment.authority.sign_assignments(table, {}).value();
    for (PumpTestNode* node : list_pumps()) {
      if (node == &get_current_pump() || draw_index(2) == 0) apply_last_order(*node);
    }
    latest_digest_ = get_current_pump().revocations->get_state().digest;
    if (draw_index(2) == 0) apply_last_order(controller);
  }

  template <typename Node>
  void apply_last_order(Node& node) {
    if (last_order_) resume_node(node).apply_order(*last_order_);
  }

  template <typename Node>
  bool has_last_order(const Node& node) const {
    return node.revocations->get_state().digest == latest_digest_;
  }

  void randomize_path() {
    path.settings = {.is_reachable = draw_index(8) != 0,
                     .latency = 10ms + draw_duration(300ms),
                     .jitter = draw_duration(draw_index(4) == 0 ? 10s : 1s),
                     .loss_probability = std::array{0.0, 0.05, 0.4}[draw_index(3)],
                     .duplicate_probability = std::array{0.0, 0.3}[draw_index(2)]};
    // Everything is lost in one direction, or only the answers of an open valve.
    const std::size_t filter = draw_index(8);
    if (filter < 2) path.settings.drop_filter = filter == 0 ? drop_upward : drop_downward;
    if (filter == 2) {
      path.settings.drop_filter = [this](const Datagram& datagram) {
        return drop_upward(datagram) && controller.is_valve_open;
      };
    }
  }

  /// The history also has what was dropped, so this delays datagrams as well.
  void replay_datagrams() {
    for (int count = 0; count < 10 && !path.history.empty(); ++count) {
      const std::size_t max_age = std::min<std::size_t>(path.history.size(), count < 7 ? 20 : 500);
      // A copy, because an answer extends the history.
      deliver_datagram(Datagram(path.history[path.history.size() - 1 - draw_index(max_age)]));
    }
  }

  void stop_faults() {
    oracle_.start_trace_line() << "stop faults";
    path.settings = {};
    path.unreachable_ids = path.silent_ids = {};
    // A flash without power would refuse the last delivery of the order.
    if (controller.disk.flash.has_lost_power()) controller.restart_node();
    resume_node(controller).disk.flash.inject_io_errors(0, 0);
    controller.stall_next_write({});
    controller.disk.flash.schedule_power_loss(UINT32_MAX);
    for (PumpTestNode* node : list_pumps()) {
      resume_node(*node).disk.pump_store.set_disk_full(false);
      apply_last_order(*node);
    }
    apply_last_order(controller);
  }

  void run_steps(Duration duration, Duration step_duration = kStepDuration) {
    const Instant end = environment.now + duration;
    while (environment.now <= end && !testing::Test::HasFailure()) {
      run_for(step_duration);
      oracle_.check_commands();
      may_have_lost_order_ &= !has_last_order(controller);
      for (PumpTestNode* node : list_pumps())
        oracle_.check_position(*node, has_last_order(*node) && !may_have_lost_order_);
    }
  }

  void check_recovery() {
    PumpTestNode& node = get_current_pump();
    oracle_.check_completion(node);
    EXPECT_EQ(node.transport->get_valve_state(kControllerId).position,
              controller.is_valve_open ? ValvePosition::kOpen : ValvePosition::kClosed);
    const auto last_close =
        node.disk.pump_store.find_command(kControllerId, last_command_id_.value_or(MessageId{}));
    if (closing_pump_ == &node && last_close &&
        last_close->valve_outcome != ValveOutcome::kCancelled) {
      EXPECT_FALSE(controller.is_valve_open) << "the last command is a close";
    }
    EXPECT_FALSE(is_close_owed_ && controller.is_valve_open)
        << "a close was lost with a disk or a move";
    for (const bool is_open : {true, false}) {
      ClientRequest& request = requests_.emplace_back(ClientRequest{kCloseCommand});
      if (is_open) request = {.command = {ValveAction::kOpen, 1h, 60s}, .token = read_token(node)};
      oracle_.start_trace_line() << "final command";
      ASSERT_TRUE(submit_request(node, request));
      run_steps(2s);
      EXPECT_EQ(request.run_count, 1U) << "V4: a new command has not run";
    }
  }

  /// A deque keeps each at its address.
  std::deque<ClientRequest> requests_;
  ValveOracle oracle_{*this};
  std::vector<const ClientRequest*> standby_closes_;
  ValveToken saved_token_;
  std::optional<MessageId> last_command_id_;
  /// Set if the last command is a stored close that nothing can stop.
  PumpTestNode* closing_pump_ = nullptr;
  /// The owner has stored such a close, and no open or cancel has followed it.
  bool is_close_owed_ = false;
  /// The controller's disk was replaced, and has not had the last order since.
  bool may_have_lost_order_ = false;
  bool is_lent_ = false;
  std::optional<SignedOrder> last_order_;
  StateDigest latest_digest_{};
  Disk controller_backup_;
  std::map<PumpTestNode*, Disk> pump_backups_;
};

constexpr std::uint64_t kValveSeedCount = 200;

std::uint64_t get_first_seed() {
  return GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kValveSeedCount
                                 : 0;
}

TEST(ValveFaultTest, CloseSurvivesALostPumpDiskOrAMove) {
  for (std::uint64_t seed = get_first_seed(); seed < get_first_seed() + kValveSeedCount; ++seed) {
    ValveCampaign campaign(seed);
    campaign.run_stranded_close_campaign();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << campaign.get_oracle().get_trace();
  }
}

TEST(ValveFaultTest, InvariantsHoldWithFailover) {
  std::size_t standby_close_count = 0;
  for (std::uint64_t seed = get_first_seed(); seed < get_first_seed() + kValveSeedCount; ++seed) {
    ValveCampaign campaign(seed);
    standby_close_count += campaign.run_failover_campaign();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << campaign.get_oracle().get_trace();
  }
  EXPECT_GT(standby_close_count, kValveSeedCount / 8);
}

TEST(ValveFaultTest, InvariantsHoldUnderRandomFaults) {
  const std::uint64_t first_seed = get_first_seed();
  std::map<ValveOutcome, unsigned> outcome_counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + kValveSeedCount; ++seed) {
    ValveCampaign campaign(seed);
    campaign.run_campaign();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << campaign.get_oracle().get_trace();
    for (const auto& [outcome, count] : campaign.get_oracle().get_outcome_counts())
      outcome_counts[outcome] += count;
  }
  // The faults must leave enough commands running, and reach each way for one to end.
  EXPECT_GT(outcome_counts[ValveOutcome::kApplied], 3 * kValveSeedCount);
  for (const ValveOutcome outcome :
       {ValveOutcome::kExpired, ValveOutcome::kRefused, ValveOutcome::kElapsed,
        ValveOutcome::kInterrupted, ValveOutcome::kAbandoned, ValveOutcome::kCancelled,
        ValveOutcome::kDuplicate, ValveOutcome::kUnknown, ValveOutcome::kVersionConflict,
        ValveOutcome::kPrecedesBoot, ValveOutcome::kPrecedesOtherPump}) {
    EXPECT_GT(outcome_counts[outcome], 0U) << "outcome " << +to_underlying(outcome);
  }
}

}  // namespace
}  // namespace fieldmesh::test
