// Runs a program against a real controller and real pumps under seeded faults, and checks the
// invariants of docs/programs.md, the limit and the irrigation record against what the valve did.
#include "daemon/open_valve_limit.h"
#include "pump/valve_status.h"
#include "station/opening_oracle.h"
#include "station/program_store.h"
#include "station/recorded_pump.h"
#include "station/run_decider.h"
#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

using station::WateringResult;
using std::chrono::milliseconds;

constexpr std::chrono::seconds kStepDuration{200};
constexpr std::size_t kStepCount = 3;
constexpr Duration kTickInterval = 500ms;
/// A transmission of an open is valid for this long after its withdrawal.
constexpr Duration kMaxOpenTransit = 3s;

class ProgramSimulation : HolderTestbed {
 public:
  /// `has_extended_faults` adds edits of the program, and failed writes and a full outbox at the
  /// controller.
  /// `has_standby_orders` adds orders that add and remove the standby around a failover.
  ProgramSimulation(std::uint64_t seed, bool has_extended_faults, bool has_standby_orders)
      : HolderTestbed(seed), random_(seed), has_standby_orders_(has_standby_orders) {
    if (draw_chance(0.7)) enable_failover({standby_.identity.get_id()});
    change_standbys(*pumps[2]);
    update_owner_orders();
    observe_commits();
    standby_.disk.pump_store.set_commit_observer([this](const PumpBatch& batch) {
      const auto uptime = std::chrono::floor<milliseconds>(environment.now.time_since_epoch());
      standby_commits_.push_back({batch, {environment.get_wall_time(), /*boot_id=*/0, uptime}});
    });
    deliver_readings(1);
    start_ = environment.now + 60s;
    for (std::size_t index = 0; index < kStepCount; ++index) {
      run_.batches.push_back({.begin = kStepDuration * index,
                              .end = kStepDuration * (index + 1),
                              .valves = {{kControllerId}}});
    }
    if (has_extended_faults) store_program();
  }

  void run_and_check() {
    const double fault_probability = std::array{0.002, 0.005, 0.012}[random_() % 3];
    const Instant end = start_ + run_.get_duration();
    for (int tick = 0; environment.now < end + 20min && !testing::Test::HasFailure(); ++tick) {
      if (is_finished_ && environment.now > end) break;
      if (tick % 60 == 0) std::ignore = controller.send_message();
      if (environment.now < end + 30s && draw_chance(fault_probability)) inject_fault();
      while (!repairs_.empty() && repairs_.begin()->first <= environment.now)
        repairs_.extract(repairs_.begin()).mapped()();
      if (environment.now >= start_ && station_outage_count_ == 0 && !is_finished_) advance_run();
      run_tick();
    }
    EXPECT_TRUE(is_finished_);
    for (std::size_t index = 0; index < kStepCount; ++index) check_result(index);
    if (!testing::Test::HasFailure()) check_irrigation_record();
    if (testing::Test::HasFailure()) ADD_FAILURE() << log_;
  }

 private:
  using EventTable = std::map<std::pair<NodeId, ValveEventKind>, ValveEvent>;
  /// What a rollback of the pump's file system restores.
  struct PumpImage {
    Disk disk;
    EventTable events;
    station::ProgramRun run;
    std::vector<RecordedCommit> commits;
  };

  bool draw_chance(double probability) { return std::bernoulli_distribution(probability)(random_); }
  Duration draw_duration(std::chrono::seconds max) { return 1s * (1 + random_() % max.count()); }
  void log_action(std::string_view text) {
    log_ += fmt::format("\n{:.1f} s: {}",
                        std::chrono::duration<double>(environment.now - start_).count(), text);
  }
  void schedule_repair(std::chrono::seconds max_delay, std::function<void()> repair) {
    repairs_.emplace(environment.now + draw_duration(max_delay), std::move(repair));
  }
  bool is_in_run() const { return environment.now >= start_; }

  HostClocks read_clocks() {
    return {environment.get_wall_time(), host_boot_id_,
            std::chrono::floor<milliseconds>(environment.now - host_boot_time_)};
  }

  std::vector<ValveEvent> list_events() const {
    std::vector<ValveEvent> events;
    for (const auto& [key, event] : events_) events.push_back(event);
    return events;
  }

  /// Does what the daemon does at its start, and SqlitePumpStore with its table of events.
  void observe_commits() {
    node_started_at_ = read_clocks();
    limit_.emplace(*pump.transport, pump.disk.pump_store,
                   daemon::OpenValveLimit::Host{[this] { return read_clocks(); },
                                                [this] { return list_events(); },
                                                [](WallTime /*time*/) { return 0ms; }},
                   /*max_count=*/1);
    pump.disk.pump_store.set_commit_observer([this](const PumpBatch& batch) {
      commits_.push_back({batch, read_clocks()});
      std::vector<ValveEvent> events = list_valve_events(batch, read_clocks());
      if (!batch.refilling_ids.empty())
        events.push_back({kNoNode, ValveEventKind::kDataLoss, node_started_at_});
      for (const ValveEvent& event : events) {
        ValveEvent& stored = events_[{event.controller, event.kind}];
        if (stored.time.boot_id != event.time.boot_id || stored.time.uptime < event.time.uptime)
          stored = event;
      }
    });
  }

  station::Program make_program(WallTime start, std::chrono::seconds step_duration) const {
    const auto time = std::chrono::floor<std::chrono::seconds>(start.time_since_epoch());
    return {run_.program_name, time % std::chrono::days(1), 0x7F, "UTC",
            std::vector(kStepCount, station::ProgramStep{"North", step_duration})};
  }
  void store_program() {
    const station::PumpDirectory directory(directory_.get_path());
    station::ProgramStore::create_file(directory);
    programs_.emplace(directory);
    start_ = std::chrono::floor<std::chrono::seconds>(start_);
    run_.time_zone = "UTC";
    const WallTime start =
        environment.wall_origin + std::chrono::floor<WallTime::duration>(start_.time_since_epoch());
    programs_->save_program(make_program(start, kStepDuration), run_, read_clocks());
  }
  /// Does what the scheduler does before it advances the runs. Only the first run is simulated.
  void start_due_runs() {
    if (first_run_key_ && !run_.request_prefix.empty())
      programs_->update_run(*first_run_key_, run_, /*is_finished=*/false);
    const station::StoredProgram stored = programs_->load_program(run_.program_name);
    for (const auto& start : programs_->list_due_starts(stored, environment.get_wall_time()))
      programs_->start_run(programs_->load_timetable(stored.program), start, read_clocks());
    const std::vector<station::RunKey> keys = programs_->list_unfinished_runs();
    ASSERT_FALSE(keys.empty()) << "the start has no run";
    if (!std::exchange(first_run_key_, keys.front()))
      planned_run_ = programs_->find_run(keys.front()).value().run;
    if (run_.request_prefix.empty()) {
      planned_run_.is_stopped = run_.is_stopped;
      run_ = planned_run_;
    }
    ASSERT_EQ(programs_->find_run(keys.front())->run.get_duration(), kStepDuration * kStepCount);
    EXPECT_FALSE(keys.front().is_stopped) << "an edit has stopped the run";
    if (has_shifted_batches_ || environment.now >= start_ + run_.get_duration()) return;
    EXPECT_EQ(std::ranges::count(std::span(keys).subspan(1), false, &station::RunKey::is_missed), 0)
        << "two runs overlap";
  }

  /// Sends an open as the daemon does.
  tl::expected<MessageId, SendError> send_open(const ValveCommand& open,
                                               std::string_view request_id = {},
                                               const OpenOrigin& origin = {}) {
    limit_->check_open(kControllerId, std::nullopt);
    const auto id = pump.transport->send_valve_command(kControllerId, open, request_id, origin);
    if (id) limit_->record_open(kControllerId, *id, open.expiry + open.duration);
    return id;
  }
  bool is_other_open_refused() {
    try {
      limit_->check_open(NodeId{999}, std::nullopt);
      return false;
    } catch (const client::RequestFailure&) {
      return true;
    }
  }

  void advance_run() {
    if (programs_ && (run_.request_prefix.empty() || environment.now >= edited_start_)) {
      edited_start_ = kNever;
      start_due_runs();
    }
    if (run_.request_prefix.empty()) {
      // The station reads the start from the wall clock, which is right at that time.
      run_.set_occurrence({"start", environment.get_wall_time() -
                                        std::chrono::ceil<milliseconds>(environment.now - start_)});
    }
    std::ignore = pump.transport->commit_commands();
    const ValveToken token = pump.transport->make_valve_token();
    const std::vector<Command> stored =
        pump.disk.pump_store.list_valve_commands(kControllerId, 1000);
    station::PumpSnapshot snapshot{.clocks = read_clocks(),
                                   .node_start_uptime = node_started_at_.uptime,
                                   .boot_stream = token.boot_stream,
                                   .events = list_events(),
                                   .store = pump.disk.pump_store,
                                   .has_request = [&stored](const std::string& id) {
                                     return std::ranges::count(stored, id, &Command::request_id) >
                                            0;
                                   }};
    station::RunDecider decider(run_, snapshot);
    const std::vector<station::RunCommand> commands = decider.decide_commands();
    is_finished_ = decider.is_finished();
    for (const station::RunCommand& command : commands) {
      OpenOrigin origin{.is_automatic = true};
      const bool is_open = command.command.action == ValveAction::kOpen;
      if (is_open) {
        origin.token = token;
        origin.run_start = token.read_at - decider.get_guarded_time();
      }
      const auto id = is_open ? send_open(command.command, command.request_id, origin)
                              : pump.transport->send_valve_command(kControllerId, command.command,
                                                                   command.request_id, origin);
      is_finished_ &= id.has_value();
      if (!id) continue;
      log_action(command.request_id);
      if (is_open)
        open_batches_[*id] = std::stoul(command.request_id.substr(run_.request_prefix.size()));
    }
    if (run_.is_stopped && is_finished_ && !stopped_at_) stopped_at_ = environment.now;
  }

  void inject_fault() {
    constexpr std::array kFaults{&ProgramSimulation::send_operator_command,
                                 &ProgramSimulation::send_operator_command,
                                 &ProgramSimulation::restart_controller,
                                 &ProgramSimulation::restart_pump,
                                 &ProgramSimulation::stop_station,
                                 &ProgramSimulation::step_clock,
                                 &ProgramSimulation::cut_controller,
                                 &ProgramSimulation::fail_over,
                                 &ProgramSimulation::move_away,
                                 &ProgramSimulation::fill_disk,
                                 &ProgramSimulation::roll_back_pump,
                                 &ProgramSimulation::roll_back_controller,
                                 &ProgramSimulation::pause_program};
    constexpr std::array kExtendedFaults{&ProgramSimulation::edit_program,
                                         &ProgramSimulation::fail_controller_writes,
                                         &ProgramSimulation::fill_outbox};
    if (has_standby_orders_ && draw_chance(0.5)) {
      change_standbys(standby_);
      if (draw_chance(0.3)) update_owner_orders();
      fail_over();
    } else if (programs_ && draw_chance(0.35)) {
      (this->*kExtendedFaults[random_() % kExtendedFaults.size()])();
    } else {
      (this->*kFaults[random_() % kFaults.size()])();
    }
    has_fault_ = true;
  }

  void send_close(Pump& node) {
    const bool is_stored =
        node.transport->send_valve_command(kControllerId, kCloseCommand).has_value();
    log_action(fmt::format("close at {}, stored: {}", node.identity.get_id(), is_stored));
    if (&node == &pump && is_stored) record_takeover(/*is_close=*/true);
  }
  void record_takeover(bool is_close) {
    if (!is_in_run()) return;
    takeover_at_ = std::min(takeover_at_, environment.now);
    if (is_close) forbidden_from_ = std::min(forbidden_from_, environment.now + kMaxOpenTransit);
  }
  void send_operator_command() {
    if (draw_chance(0.35)) return send_close(pump);
    if (draw_chance(0.4)) {
      log_action("cancel");
      if (pump.transport->stage_valve_cancel(kControllerId, {}, {}) &&
          pump.transport->commit_commands())
        record_takeover(/*is_close=*/true);
      return;
    }
    log_action("open");
    if (draw_chance(0.7)) cut_controller();
    if (send_open({ValveAction::kOpen, 100s, 3s})) record_takeover(/*is_close=*/false);
    pause_program();
  }
  void restart_controller() {
    log_action("controller restart");
    controller.restart_node();
  }
  void restart_pump() {
    const bool is_host_boot = draw_chance(0.4);
    // The clock may then shift the batches, but it must undo no close and defeat no stop.
    has_shifted_batches_ |= is_host_boot && has_clock_step_;
    log_action(is_host_boot ? "host boot" : "pump restart");
    if (is_host_boot) {
      ++host_boot_id_;
      host_boot_time_ = environment.now;
    }
    pump.restart_node();
    observe_commits();
    if (is_host_boot && !run_.request_prefix.empty()) run_.update_clocks(read_clocks());
  }
  void stop_station() {
    log_action("station outage");
    ++station_outage_count_;
    schedule_repair(400s, [this] { --station_outage_count_; });
  }
  void step_clock() {
    // The run is planned by a right clock.
    if (run_.request_prefix.empty() || !run_.origin) return;
    const auto step = std::array<WallTime::duration, 4>{-1h, -40s, 40s, 720h}[random_() % 4];
    log_action(fmt::format("clock step of {} ms", step.count()));
    environment.wall_origin += step;
    has_clock_step_ = true;
    schedule_repair(200s, [this, step] { environment.wall_origin -= step; });
  }
  void cut_controller() {
    log_action("cut");
    path.settings.drop_filter = drop_all;
    schedule_repair(60s, [this] { path.settings.drop_filter = {}; });
  }
  void fail_over() {
    log_action("failover");
    path.unreachable_ids = {kPumpId};
    repairs_.emplace(environment.now + 95s, [this] {
      const Disk image = controller.disk;
      if (draw_chance(0.7)) send_close(standby_);
      repairs_.emplace(environment.now + 5s, [this, image, image_time = environment.now] {
        if (draw_chance(0.3)) {
          log_action("controller rollback to the failover");
          replace_disk(controller, image);
          openings_.record_controller_loss(image_time, environment.now);
        } else if (draw_chance(0.5)) {
          restart_controller();
        }
        change_standbys(*pumps[2]);
        update_owner_orders();
        path.unreachable_ids = {};
      });
    });
  }
  /// The order does not reach the owner yet.
  void change_standbys(const Pump& node) {
    if (!has_standby_orders_ || draw_chance(0.3)) return;
    const NodeId id = node.identity.get_id();
    log_action(fmt::format("order for standby {}", id));
    orders.push_back(environment.authority.sign_standbys({{kPumpId, {id}}}).value());
    for (Pump* other : std::span(pumps).subspan(1)) other->apply_order(orders.back());
    controller.apply_order(orders.back());
  }
  /// The owner skips each table but the last.
  void update_owner_orders() {
    if (has_standby_orders_ && !orders.empty()) pump.apply_order(orders.back());
  }
  void move_away() {
    if (current_pump_id != kPumpId) return;
    log_action("move");
    move_controller(standby_);
    schedule_repair(40s, [this] {
      if (draw_chance(0.5)) send_close(standby_);
      schedule_repair(20s, [this] {
        if (draw_chance(0.5)) restart_controller();
        log_action("move back");
        move_controller(pump);
      });
    });
  }
  void fill_disk() {
    log_action("full disk");
    pump.disk.pump_store.set_disk_full(true);
    if (draw_chance(0.5)) send_close(pump);
    schedule_repair(60s, [this] { pump.disk.pump_store.set_disk_full(false); });
  }
  /// The controller can reveal only a loss of something that it has seen.
  void roll_back_pump() {
    log_action("pump image");
    PumpImage image{draw_chance(0.2) ? Disk{} : pump.disk, events_, run_, commits_};
    const bool is_empty = image.disk.pump_store.load_controllers().empty();
    if (is_empty) image.commits.clear();
    const Instant lost_since = is_empty ? Instant{} : environment.now;
    image.disk.pump_store.set_disk_full(false);
    const std::size_t count = pump.read_numbers().size();
    if (draw_chance(0.5)) send_close(pump);
    schedule_repair(300s, [this, image, count, lost_since, fault_count = ++disk_fault_count_] {
      const MessageNumbers numbers = pump.read_numbers();
      if (fault_count != 1 || disk_fault_count_ != 1 || numbers.size() <= count + 1 ||
          has_failover() || !controller.acknowledged.contains(numbers.back())) {
        return;
      }
      log_action("pump rollback");
      replace_disk(pump, image.disk);
      events_ = image.events;
      commits_ = image.commits;
      openings_.record_data_loss(lost_since, environment.now + kMaxOpenTransit);
      // programs.db can be on the same file system. Nothing can reveal a pause that it loses.
      if (!run_.is_stopped && !has_clock_step_ && draw_chance(0.6)) {
        run_ = image.run;
        final_results_ = {};
        is_finished_ = false;
      }
      if (draw_chance(0.6)) cut_controller();
      observe_commits();
      if (is_in_run())
        forbidden_from_ = std::min(forbidden_from_, environment.now + kMaxOpenTransit);
      has_pump_rollback_ = true;
    });
  }
  /// One history has no rollback of both ends, which can leave no witness.
  bool has_failover() const { return log_.find("failover") != std::string::npos; }
  void roll_back_controller() {
    if (disk_fault_count_++ > 0 && has_pump_rollback_) return;
    log_action("controller image");
    schedule_repair(120s, [this, image = draw_chance(0.3) ? Disk{} : controller.disk,
                           image_time = environment.now] {
      log_action("controller rollback");
      replace_disk(controller, image);
      openings_.record_controller_loss(image_time, environment.now);
    });
  }
  void pause_program() {
    if (!is_in_run() || draw_chance(0.4)) return;
    log_action("pause");
    run_.is_stopped = true;
  }

  /// The new definition has other steps, and a start in the next two minutes.
  void edit_program() {
    if (!is_in_run()) return;
    log_action("edit");
    if (first_run_key_ && !run_.request_prefix.empty())
      programs_->update_run(*first_run_key_, run_, /*is_finished=*/false);
    const auto delay = std::chrono::floor<milliseconds>(draw_duration(120s));
    station::ProgramRun timetable{.program_name = run_.program_name, .time_zone = "UTC"};
    timetable.batches.push_back({.end = 1h, .valves = {{kControllerId}}});
    programs_->save_program(make_program(environment.get_wall_time() + delay, 20min), timetable,
                            read_clocks());
    edited_start_ = environment.now + delay;
  }
  void fail_controller_writes() {
    log_action("failed writes at the controller");
    controller.disk.flash.inject_io_errors(0, UINT32_MAX);
    if (draw_chance(0.3)) {
      fail_over();
    } else if (draw_chance(0.4)) {
      fill_disk();
    }
    schedule_repair(150s, [this, begin = environment.now] {
      openings_.record_controller_loss(begin, environment.now);
      log_action("end of the failed writes");
      controller.disk.flash.inject_io_errors(0, 0);
      if (draw_chance(0.6)) restart_controller();
    });
  }
  void fill_outbox() {
    log_action("full outbox");
    while (controller.send_message()) continue;
    if (draw_chance(0.5)) send_operator_command();
  }

  /// Records each command that the controller applies, with the resolution of a tick.
  void run_tick() {
    controller.segment_observer = [this] { observe_valve(); };
    observe_valve();
    run_for(kTickInterval);
    observe_valve();
    if (opening_batch_) {
      watered_[*opening_batch_] += kTickInterval;
      EXPECT_TRUE(has_shifted_batches_ ||
                  environment.now <= start_ + kStepDuration * (*opening_batch_ + 1))
          << "P1";
    }
    if (controller.is_valve_open && !has_pump_rollback_) {
      EXPECT_TRUE(is_other_open_refused()) << "P2";
      EXPECT_NE(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kClosed);
    }
    const bool is_reachable = !path.settings.drop_filter && path.unreachable_ids.empty();
    if (!is_reachable || !stopped_at_) reachable_since_stop_ = environment.now;
    EXPECT_FALSE(opening_batch_ && !has_pump_rollback_ &&
                 environment.now > reachable_since_stop_ + 70s)
        << "the stop has left the valve open";
    for (std::size_t index = 0; index < kStepCount; ++index) {
      const WateringResult result = run_.batches[index].valves[0].result;
      if (station::is_final_result(result) && !final_results_[index]) {
        final_results_[index] = result;
        log_action(fmt::format("batch {} is {}", index, station::get_result_name(result)));
      }
    }
  }

  void observe_valve() {
    const Valve& valve = controller.transport->get_valve();
    const ValveVersion version = valve.get_version();
    const ValveVersion previous = std::exchange(version_, version);
    const bool is_same_boot = version.boot == previous.boot;
    const auto close_time = valve.get_close_time();
    const bool is_applied =
        version.counter != (is_same_boot ? previous.counter : 0) &&
        valve.get_results()[valve.get_results().size() - 1].outcome == ValveOutcome::kApplied;
    const bool is_failsafe = !is_applied && is_same_boot && close_time_ && !close_time &&
                             controller.get_time() < *close_time_;
    if (opening_batch_ && !is_applied && is_same_boot && !close_time && !is_failsafe)
      has_elapsed_[*opening_batch_] = true;
    // A command can follow the end of the duration within one tick.
    if (is_same_boot && close_time_ && *close_time_ <= controller.get_time())
      openings_.record_end(environment.now, "duration");
    close_time_ = close_time;
    if (!close_time || is_applied) opening_batch_.reset();
    const MessageId id =
        is_applied ? valve.get_results()[valve.get_results().size() - 1].command_id : MessageId{};
    if (!is_same_boot) openings_.record_end(environment.now, "restart");
    if (is_applied && close_time) {
      openings_.record_open(id, environment.now, environment.get_wall_time());
    } else if (!close_time) {
      openings_.record_end(environment.now,
                           is_applied ? "close" : (is_failsafe ? "failsafe" : "duration"), id);
    }
    if (is_failsafe || (is_applied && !close_time)) {
      log_action(is_failsafe ? "valve: fail-safe" : "valve: closed");
      // A close of the owner from before the start precedes each open of the run.
      const auto own = pump.disk.pump_store.find_command(kControllerId, id);
      if (is_in_run() && !own)
        forbidden_from_ =
            std::min(forbidden_from_, environment.now + (is_failsafe ? kMaxOpenTransit : 0s));
    }
    const auto open = open_batches_.find(id);
    if (!is_applied || !close_time || open == open_batches_.end()) return;
    log_action("valve: opened by the run");
    opening_batch_ = open->second;
    has_opened_[open->second] = true;
    EXPECT_LT(environment.now, forbidden_from_) << "P4";
    EXPECT_FALSE(stopped_at_ && environment.now > *stopped_at_ + kMaxOpenTransit) << "stop";
    EXPECT_FALSE(has_elapsed_[open->second]) << "P3";
  }

  void check_result(std::size_t index) const {
    const station::RunBatch& batch = run_.batches[index];
    const WateringResult result = batch.valves[0].result;
    SCOPED_TRACE(fmt::format("batch {} is {}", index, station::get_result_name(result)));
    EXPECT_EQ(result, final_results_[index]);
    EXPECT_TRUE(has_fault_ || result == WateringResult::kWatered);
    EXPECT_TRUE(result != WateringResult::kWatered || watered_[index] >= kStepDuration - 21s);
    EXPECT_TRUE(result != WateringResult::kOverridden ||
                takeover_at_ < (has_shifted_batches_ ? kNever : start_ + batch.end));
    EXPECT_TRUE(result != WateringResult::kStopped || run_.is_stopped);
    EXPECT_TRUE(result != WateringResult::kPartial || has_elapsed_[index]);
    EXPECT_TRUE(result != WateringResult::kMissed || !has_opened_[index]);
  }

  void check_irrigation_record() {
    // An operator's last open ends, and its report arrives.
    for (const Instant end = environment.now + 20min;
         controller.is_valve_open && environment.now < end;)
      run_tick();
    for (int tick = 0; tick < 10; ++tick) run_tick();
    EXPECT_TRUE(has_fault_ || !is_other_open_refused());
    const std::array directories{
        write_pump_directory(directory_.get_path() / "pump", commits_),
        write_pump_directory(directory_.get_path() / "standby", standby_commits_)};
    const std::array<const PumpStore*, 2> stores{&pump.disk.pump_store, &standby_.disk.pump_store};
    for (const std::size_t count : {1, 2}) {
      const auto waterings =
          station::query_waterings(std::span(directories).first(count), station::SiteIndex(), {});
      openings_.check_waterings(waterings, std::span(stores).first(count), kControllerId);
      EXPECT_TRUE(has_fault_ || std::ranges::all_of(waterings, &station::Watering::is_exact));
    }
  }

  std::mt19937_64 random_;
  bool has_standby_orders_;
  Pump& standby_ = *pumps[1];
  std::string log_;
  std::multimap<Instant, std::function<void()>> repairs_;
  bool has_fault_ = false;
  int station_outage_count_ = 0;
  bool has_clock_step_ = false;
  bool has_shifted_batches_ = false;
  int disk_fault_count_ = 0;
  bool has_pump_rollback_ = false;

  std::uint64_t host_boot_id_ = 1;
  Instant host_boot_time_{};
  HostClocks node_started_at_;
  EventTable events_;
  Instant start_{};
  station::ProgramRun run_{.program_name = "night"};
  bool is_finished_ = false;
  std::optional<daemon::OpenValveLimit> limit_;
  std::vector<RecordedCommit> commits_;
  std::vector<RecordedCommit> standby_commits_;

  TemporaryDirectory directory_;
  /// Only with the extended faults.
  std::optional<station::ProgramStore> programs_;
  std::optional<station::RunKey> first_run_key_;
  station::ProgramRun planned_run_;
  Instant edited_start_ = kNever;

  // The truth.
  OpeningOracle openings_;
  std::map<MessageId, std::size_t> open_batches_;
  ValveVersion version_;
  std::optional<Instant> close_time_;
  /// The batch whose open holds the valve open.
  std::optional<std::size_t> opening_batch_;
  std::array<Duration, kStepCount> watered_{};
  std::array<bool, kStepCount> has_opened_{};
  std::array<bool, kStepCount> has_elapsed_{};
  std::array<std::optional<WateringResult>, kStepCount> final_results_;
  Instant forbidden_from_ = kNever;
  Instant takeover_at_ = kNever;
  std::optional<Instant> stopped_at_;
  Instant reachable_since_stop_{};
};

void check_seeds(bool has_extended_faults, bool has_standby_orders = false) {
  const std::uint64_t seed_count = has_standby_orders ? 120 : 250;
  // It is 0 unless the tests are shuffled.
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * seed_count : 0;
  for (std::uint64_t seed = first_seed;
       seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::make_unique<ProgramSimulation>(seed, has_extended_faults, has_standby_orders)
        ->run_and_check();
  }
}

TEST(ProgramFaultTest, RunKeepsItsInvariants) { check_seeds(/*has_extended_faults=*/false); }

TEST(ProgramFaultTest, RunKeepsThemUnderEditsAndAFailingController) {
  check_seeds(/*has_extended_faults=*/true);
}

TEST(ProgramFaultTest, RunKeepsThemUnderOrdersThatChangeTheStandbys) {
  check_seeds(/*has_extended_faults=*/false, /*has_standby_orders=*/true);
}

}  // namespace
}  // namespace fieldmesh::test
