#include "harness/random_faults.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "harness/field.h"
#include "harness/node_condition.h"
#include "host/text.h"

namespace fieldmesh::harness {
namespace {

using IdSet = std::set<NodeId>;

struct DraftEvent {
  Action action{};
  IdSet nodes;
  /// Further lines of the table.
  std::string keys;
  /// The preferred recipients of an order.
  IdSet via;
  /// The destination of a move, as in `keys`.
  NodeId pump_id{};
  bool loses_disk = false;
};

std::string format_ids(std::string_view key, const IdSet& ids) {
  return fmt::format("{} = [{}]\n", key, fmt::join(ids, ", "));
}

class FaultGenerator {
 public:
  FaultGenerator(Sampler& sampler, const RandomField& field, double end_s)
      : sampler_(sampler), field_(field), end_s_(end_s) {}

  std::string draw_events(int min_fault_count, int max_fault_count, bool has_history = false) {
    using Self = FaultGenerator;
    add_theft(draw_start_time());
    for (int remaining = sampler_.draw_integer(min_fault_count, max_fault_count); remaining > 0;
         --remaining) {
      const auto add_fault = sampler_.draw_choice(
          {&Self::add_theft, &Self::add_revocation, &Self::add_rotations, &Self::add_crash,
           &Self::add_crash, &Self::add_crash_at_hand_over, &Self::add_reboot_loop,
           &Self::add_disk_loss, &Self::add_rollback, &Self::add_full_disk, &Self::add_pause,
           &Self::add_partition, &Self::add_partition, &Self::add_one_way_links, &Self::add_loss});
      (this->*add_fault)(draw_start_time());
    }
    // The only holder of an order may have lost its disk, so the operator repeats the revocations.
    add_event(end_s_ + 1, {.action = Action::kRevoke, .nodes = stolen_, .via = list_pumps()});
    if (field_.pump_count > 1 && sampler_.draw_boolean(0.5)) add_assignment();
    if (Sampler sampler = rotation_attack_sampler_.derive_sampler(); sampler.draw_boolean(0.3))
      add_interference(sampler);
    if (update_sampler_.draw_boolean(0.2)) add_update(update_sampler_);
    if (has_history) keep_history_holder();
    return format_events();
  }

  std::string draw_limit_events(bool has_history) {
    if (field_.pump_count > 3) {
      for (int remaining = sampler_.draw_choice({1, 1, 2}); remaining > 0; --remaining)
        add_many_pump_outage(draw_start_time());
    }
    if (has_history) add_history_loss(draw_start_time());
    return draw_events(0, 4, has_history);
  }

  /// No thief attacks, so every lost reading is due to the moves and the disks.
  std::string draw_move_events() {
    using Self = FaultGenerator;
    for (int remaining = sampler_.draw_integer(6, 24); remaining > 0; --remaining) {
      const auto add_fault = sampler_.draw_choice(
          {&Self::add_assignment, &Self::add_assignment, &Self::add_controller_move,
           &Self::add_crash, &Self::add_pump_disk_loss, &Self::add_pump_disk_loss,
           &Self::add_controller_disk_loss, &Self::add_plain_partition});
      (this->*add_fault)(draw_start_time());
    }
    if (sampler_.draw_boolean(0.4)) replace_last_pump(draw_start_time());
    // The only holder of a table may have lost its disk, so the operator signs a last one.
    add_move(end_s_ + 1, Action::kAssign, {draw_controller().id}, field_.nodes[0].id);
    return format_events();
  }

 private:
  // ---- Times and nodes ----

  /// Half of the faults start just after another event, so that they overlap its effects.
  double draw_start_time() {
    if (events_.empty() || sampler_.draw_boolean(0.5)) return sampler_.draw_real(0, end_s_ * 0.8);
    const int index = sampler_.draw_integer(0, static_cast<int>(events_.size()) - 1);
    return draw_time_after(std::next(events_.begin(), index)->first, 0.002, 2);
  }

  /// The delay is log-uniform.
  double draw_time_after(double time_s, double min_delay_s, double max_delay_s) {
    const double delay_s =
        std::exp(sampler_.draw_real(std::log(min_delay_s), std::log(max_delay_s)));
    return std::min(time_s + delay_s, end_s_);
  }

  const FieldNode& draw_node() { return sampler_.draw_element(field_.nodes); }
  const FieldNode& draw_pump() {
    return sampler_.draw_element(std::span(field_.nodes).first(field_.pump_count));
  }
  const FieldNode& draw_controller() {
    return sampler_.draw_element(std::span(field_.nodes).subspan(field_.pump_count));
  }

  IdSet list_pumps() const {
    IdSet ids;
    for (int index = 0; index < field_.pump_count; ++index) ids.insert(field_.nodes[index].id);
    return ids;
  }

  /// Returns the nodes of ranks [first_rank, end_rank) by distance from `center`.
  IdSet list_nearest(Position center, std::size_t first_rank, std::size_t end_rank) const {
    std::vector<FieldNode> nodes = field_.nodes;
    std::ranges::stable_sort(
        nodes, {}, [&](const FieldNode& node) { return get_distance_m(node.position, center); });
    IdSet ids;
    for (std::size_t rank = first_rank; rank < end_rank; ++rank) ids.insert(nodes.at(rank).id);
    return ids;
  }

  IdSet draw_region(double max_share) {
    const double count = sampler_.draw_real(0, max_share) * double(field_.nodes.size());
    return list_nearest(draw_node().position, 0, static_cast<std::size_t>(count) + 1);
  }

  IdSet draw_subset(double share) {
    IdSet ids{draw_node().id};
    for (const FieldNode& node : field_.nodes) {
      if (sampler_.draw_boolean(share)) ids.insert(node.id);
    }
    return ids;
  }

  IdSet draw_targets() {
    switch (sampler_.draw_integer(0, 4)) {
      case 0:
        return {draw_controller().id};
      case 1:
        return {draw_pump().id};
      case 2:
        return list_nearest(draw_pump().position, 1, 4);
      case 3:
        return draw_region(0.3);
      default:
        return draw_subset(sampler_.draw_choice({0.05, 0.2, 0.5, 1.0}));
    }
  }

  IdSet draw_via() {
    IdSet ids;
    for (int count = sampler_.draw_choice({1, 1, 2, 5}); count > 0; --count) {
      ids.insert(sampler_.draw_boolean(0.2) ? draw_pump().id : draw_node().id);
    }
    return ids;
  }

  /// The first pump is never stolen, and neither is more than a third of the field.
  IdSet draw_stolen_nodes(int count) {
    IdSet ids;
    for (; count > 0 && stolen_.size() * 3 < field_.nodes.size(); --count) {
      const bool is_pump = field_.pump_count > 1 && sampler_.draw_boolean(0.05);
      const NodeId id = is_pump ? field_.nodes[1].id : draw_controller().id;
      ids.insert(id);
      stolen_.insert(id);
    }
    return ids.empty() ? IdSet{*stolen_.begin()} : ids;
  }

  // ---- Faults ----

  void add_event(double time_s, DraftEvent event) { events_.emplace(time_s, std::move(event)); }

  void add_restart(double time_s, const IdSet& nodes, DiskMode disk) {
    const std::string_view name = kDiskModeNames[to_underlying(disk)];
    add_event(time_s, {.action = Action::kRestart,
                       .nodes = nodes,
                       .keys = fmt::format("disk = \"{}\"\n", name),
                       .loses_disk = disk != DiskMode::kKeep});
  }

  void add_order(double time_s, const IdSet& revoked, const IdSet& via) {
    const Action action = revoked.empty() ? Action::kRotate : Action::kRevoke;
    add_event(time_s, {.action = action, .nodes = revoked, .via = via});
  }

  void add_theft(double time_s) {
    const IdSet thieves = draw_stolen_nodes(sampler_.draw_choice({1, 1, 3}));
    const double attack_share = sampler_.draw_choice({0.2, 0.5, 1.0});
    std::vector<std::string> attacks;
    for (std::size_t index = 0; index < to_underlying(Attack::kForgeReceipts); ++index) {
      Sampler& sampler =
          index < to_underlying(Attack::kReplayOrder) ? sampler_ : rotation_attack_sampler_;
      if (sampler.draw_boolean(attack_share))
        attacks.push_back(fmt::format("\"{}\"", kAttackNames[index]));
    }
    for (std::size_t index = to_underlying(Attack::kForgeReceipts); index < kAttackNames.size();
         ++index) {
      if (index == to_underlying(Attack::kMisuseDutyKey)) continue;
      Sampler& sampler =
          index == to_underlying(Attack::kForgeUpdate) ? update_sampler_ : routing_attack_sampler_;
      if (sampler.draw_boolean(attack_share / 2))
        attacks.push_back(fmt::format("\"{}\"", kAttackNames[index]));
    }
    if (duty_sampler_.draw_boolean(0.05)) attacks.emplace_back("\"misuse_duty_key\"");
    std::string keys = fmt::format("attacks = [{}]\n", fmt::join(attacks, ", "));
    if (sampler_.draw_boolean(0.3)) {
      const Position target = (sampler_.draw_boolean(0.5) ? draw_pump() : draw_node()).position;
      keys += fmt::format("move_to = [{}, {}]\n", target.x_m + 20, target.y_m + 20);
    }
    add_event(time_s, {Action::kSteal, thieves, keys});
    const double revocation_time_s = draw_time_after(time_s, 2, 60);
    add_order(revocation_time_s, thieves, draw_via());
  }

  void add_revocation(double time_s) {
    const IdSet revoked = draw_stolen_nodes(sampler_.draw_choice({1, 1, 4, 60}));
    add_order(time_s, revoked, draw_via());
  }

  void add_rotations(double time_s) {
    for (int count = sampler_.draw_choice({1, 2, 6}); count > 0; --count) {
      add_order(time_s, {}, draw_via());
      time_s = draw_time_after(time_s, 0.01, 10);
    }
  }

  void add_outage(double time_s, const IdSet& nodes, DiskMode disk) {
    add_event(time_s, {Action::kKill, nodes});
    add_restart(draw_time_after(time_s, 0.1, 100), nodes, disk);
  }

  void add_crash(double time_s) { add_outage(time_s, draw_targets(), DiskMode::kKeep); }

  void add_crash_at_hand_over(double time_s) {
    const IdSet via{draw_node().id};
    add_order(time_s, draw_stolen_nodes(1), via);
    add_outage(draw_time_after(time_s, 0.02, 0.2), via, DiskMode::kKeep);
  }

  void add_reboot_loop(double time_s) {
    const IdSet nodes = draw_targets();
    for (int count = sampler_.draw_integer(2, nodes.size() > 10 ? 3 : 12); count > 0; --count) {
      add_restart(time_s, nodes, DiskMode::kKeep);
      time_s = draw_time_after(time_s, 0.02, 8);
    }
  }

  void add_disk_loss(double time_s) {
    const DiskMode disk = sampler_.draw_choice({DiskMode::kEmpty, DiskMode::kCorrupt});
    add_outage(time_s, draw_targets(), disk);
  }

  void add_rollback(double time_s) {
    const IdSet nodes = draw_targets();
    add_event(sampler_.draw_real(0, time_s), {Action::kSnapshot, nodes});
    add_outage(time_s, nodes, DiskMode::kSnapshot);
  }

  void add_interval(double time_s, Action start_action, Action end_action) {
    const IdSet nodes = draw_targets();
    add_event(time_s, {start_action, nodes});
    add_event(draw_time_after(time_s, 0.5, 100), {end_action, nodes});
  }

  void add_full_disk(double time_s) { add_interval(time_s, Action::kFillDisk, Action::kFreeDisk); }
  void add_pause(double time_s) { add_interval(time_s, Action::kPause, Action::kResume); }

  /// Each side may get an order of its own.
  void add_partition(double time_s) {
    const IdSet side = draw_region(0.7);
    const double heal_time_s = draw_time_after(time_s, 5, 120);
    add_event(time_s, {Action::kPartition, side});
    for (const NodeId via : {*side.begin(), draw_node().id}) {
      if (sampler_.draw_boolean(0.4)) continue;
      const IdSet revoked = sampler_.draw_boolean(0.7) ? draw_stolen_nodes(1) : IdSet{};
      add_order(sampler_.draw_real(time_s, heal_time_s), revoked, {via});
    }
    add_event(heal_time_s, {Action::kHeal});
  }

  /// Half of the time, no heal of its own follows.
  void add_one_way_links(double time_s) {
    const IdSet senders = draw_subset(0.3);
    add_event(time_s, {Action::kBlockLinks, senders, format_ids("to", draw_subset(0.4))});
    if (sampler_.draw_boolean(0.5)) add_event(draw_time_after(time_s, 10, 120), {Action::kHeal});
  }

  void add_loss(double time_s) {
    const IdSet nodes = draw_targets();
    const double loss = sampler_.draw_choice({0.3, 0.4, 0.5, 1.0});
    add_event(time_s, {Action::kSetLoss, nodes, fmt::format("loss = {}\n", loss)});
    add_event(draw_time_after(time_s, 2, 60), {Action::kSetLoss, nodes, "loss = 0.05\n"});
  }

  /// Up to 4 adjacent channels, most often with a control channel among them. A third never ends.
  void add_interference(Sampler& sampler) {
    const int count = sampler.draw_choice({1, 4, 4, 4});
    const int any_channel = sampler.draw_integer(0, kChannelCount - count);
    std::vector<int> channels(count);
    std::iota(channels.begin(), channels.end(),
              sampler.draw_choice({0, 0, int{kAlternateControlChannel}, any_channel, any_channel}));
    const Position center = sampler.draw_element(field_.nodes).position;
    const double radius_m = sampler.draw_choice({10.0, 300.0, 1000.0, 1e5});
    std::string keys = fmt::format(
        "rect = [{}, {}, {}, {}]\nchannels = [{}]\n", center.x_m - radius_m, center.y_m - radius_m,
        center.x_m + radius_m, center.y_m + radius_m, fmt::join(channels, ", "));
    keys += fmt::format("snr_db = {}\n", sampler.draw_choice({3, 7, 9, 20, 20, 40}));
    keys += fmt::format("duty = {}\n", sampler.draw_choice({0.2, 0.6, 0.9, 1.0, 1.0}));
    keys += fmt::format("burst_ms = {}\n", sampler.draw_choice({0.2, 2.0, 2.0, 50.0, 3000.0}));
    const double time_s = sampler.draw_real(0, end_s_ * 0.8);
    add_event(time_s, {.action = Action::kInterfere, .keys = keys});
    if (sampler.draw_boolean(2.0 / 3))
      add_event(sampler.draw_real(time_s, end_s_), {Action::kStopInterference});
  }

  void add_update(Sampler& sampler) {
    const std::string keys = fmt::format("size_kib = {}\n", sampler.draw_choice({1, 16, 64}));
    add_event(sampler.draw_real(0, end_s_ * 0.8),
              {.action = Action::kUpdate, .keys = keys, .via = list_pumps()});
  }

  /// Follows the faults, because the deadlines assume that the order reaches both pumps. Backlogs
  /// and revoked thieves are still there.
  void add_assignment() {
    const NodeId old_pump_id = field_.nodes[field_.pump_count - 1].id;
    DraftEvent event{sampler_.draw_choice({Action::kAssign, Action::kAssign, Action::kRevoke}),
                     {old_pump_id},
                     fmt::format("pump_id = {}\n", field_.nodes[0].id),
                     list_pumps()};
    if (event.action == Action::kAssign && sampler_.draw_boolean(0.5)) {
      event.nodes = {draw_controller().id, draw_controller().id, draw_controller().id};
    }
    add_event(end_s_ + 1 + sampler_.draw_real(0.01, 10), std::move(event));
  }

  // ---- Many pumps and large histories ----

  /// Returns an eighth to all of the pumps, either adjacent or scattered.
  IdSet draw_pump_group() {
    std::vector<FieldNode> pumps(field_.nodes.begin(), field_.nodes.begin() + field_.pump_count);
    if (sampler_.draw_boolean(0.5)) {
      const Position center = draw_pump().position;
      std::ranges::stable_sort(
          pumps, {}, [&](const FieldNode& pump) { return get_distance_m(pump.position, center); });
    }
    IdSet ids;
    const int eighth_count = sampler_.draw_choice({1, 4, 6, 8, 8});
    for (const FieldNode& pump : std::span(pumps).first(pumps.size() * eighth_count / 8))
      ids.insert(pump.id);
    return ids;
  }

  /// Half of the outages start during a rotation.
  void add_many_pump_outage(double time_s) {
    const IdSet pumps = draw_pump_group();
    if (sampler_.draw_boolean(0.5)) {
      add_order(time_s, {}, draw_via());
      time_s = draw_time_after(time_s, 0.02, 2);
    }
    const double end_time_s = draw_time_after(time_s, 4, 160);
    if (sampler_.draw_boolean(0.2)) {
      add_event(time_s, {Action::kPartition, pumps});
      return add_event(end_time_s, {Action::kHeal});
    }
    add_event(time_s, {Action::kKill, pumps});
    add_restart(end_time_s, pumps,
                sampler_.draw_boolean(0.15) ? DiskMode::kEmpty : DiskMode::kKeep);
  }

  /// A group restarts with empty disks, or with those from within the history. The others may get
  /// an order meanwhile.
  void add_history_loss(double time_s) {
    const IdSet nodes = sampler_.draw_boolean(0.5) ? draw_region(0.9) : draw_targets();
    add_outage(time_s, nodes, sampler_.draw_choice({DiskMode::kEmpty, DiskMode::kSnapshot}));
    if (sampler_.draw_boolean(0.5)) add_order(time_s, {}, draw_via());
  }

  /// No event repeats the history's orders, so one honest node must keep its disk throughout.
  void keep_history_holder() {
    IdSet honest_ids = list_nearest({}, 0, field_.nodes.size());
    for (const NodeId id : stolen_) honest_ids.erase(id);
    IdSet holder_ids = honest_ids;
    for (const auto& [time_s, event] : events_) {
      if (!event.loses_disk) continue;
      for (const NodeId id : event.nodes) holder_ids.erase(id);
    }
    if (!holder_ids.empty() || honest_ids.empty()) return;
    const NodeId holder_id = *honest_ids.begin();
    for (auto& [time_s, event] : events_) {
      if (event.loses_disk && event.nodes.erase(holder_id) != 0)
        add_restart(time_s, {holder_id}, DiskMode::kKeep);
    }
    std::erase_if(events_, [](const auto& entry) {
      return entry.second.loses_disk && entry.second.nodes.empty();
    });
  }

  // ---- Moves ----

  void add_move(double time_s, Action action, const IdSet& nodes, NodeId pump_id) {
    // No later order repeats a revocation, so every running node gets that one.
    const IdSet via =
        action == Action::kRevoke ? list_nearest({}, 0, field_.nodes.size()) : draw_via();
    add_event(time_s, {action, nodes, fmt::format("pump_id = {}\n", pump_id), via, pump_id});
  }

  void add_assignment(double time_s) {
    const int index = sampler_.draw_integer(0, field_.pump_count - 1);
    const int offset = sampler_.draw_integer(1, field_.pump_count - 1);
    const NodeId home_pump_id = field_.nodes[index].id;
    add_move(time_s, Action::kAssign, {home_pump_id},
             field_.nodes[(index + offset) % field_.pump_count].id);
    // Any move to a pump also returns the controllers that it has temporarily assigned.
    if (sampler_.draw_boolean(0.8))
      add_move(draw_time_after(time_s, 2, 60), Action::kAssign, {draw_controller().id},
               home_pump_id);
  }

  void add_controller_move(double time_s) {
    const IdSet controllers{draw_controller().id, draw_controller().id, draw_controller().id};
    add_move(time_s, Action::kAssign, controllers, draw_pump().id);
  }

  void add_old_or_empty_disk(double time_s, const IdSet& nodes) {
    const DiskMode disk = sampler_.draw_choice({DiskMode::kEmpty, DiskMode::kSnapshot});
    if (disk == DiskMode::kSnapshot)
      add_event(sampler_.draw_real(0, time_s), {Action::kSnapshot, nodes});
    add_outage(time_s, nodes, disk);
  }

  void add_pump_disk_loss(double time_s) { add_old_or_empty_disk(time_s, {draw_pump().id}); }
  void add_controller_disk_loss(double time_s) {
    add_old_or_empty_disk(time_s, {draw_controller().id, draw_controller().id});
  }

  void add_plain_partition(double time_s) {
    add_event(time_s, {Action::kPartition, draw_region(0.7)});
    add_event(draw_time_after(time_s, 5, 120), {Action::kHeal});
  }

  /// Drops the later moves from and to that pump.
  void replace_last_pump(double time_s) {
    const NodeId revoked_id = field_.nodes[field_.pump_count - 1].id;
    std::erase_if(events_, [&](const auto& entry) {
      const DraftEvent& event = entry.second;
      return entry.first >= time_s && event.action == Action::kAssign &&
             (event.pump_id == revoked_id || event.nodes.contains(revoked_id));
    });
    add_move(time_s, Action::kRevoke, {revoked_id}, field_.nodes[0].id);
  }

  // ---- Output ----

  /// Returns the running nodes of `via`, or else any running node, or else nothing.
  IdSet select_running(IdSet via, const std::map<NodeId, NodeCondition>& conditions) const {
    std::erase_if(via, [&](NodeId id) { return !conditions.at(id).is_running(); });
    for (const auto& [id, condition] : conditions) {
      if (via.empty() && condition.is_active()) via.insert(id);
    }
    return via;
  }

  std::string format_events() const {
    std::map<NodeId, NodeCondition> conditions;
    for (const FieldNode& node : field_.nodes) conditions[node.id] = {};
    std::string text;
    for (const auto& [time_s, event] : events_) {
      const Step step{{.action = event.action}};
      for (const NodeId id : event.nodes) conditions[id].apply_step(step);
      std::string keys = (event.nodes.empty() ? "" : format_ids("nodes", event.nodes)) + event.keys;
      if (step.has_via()) {
        const IdSet via = select_running(event.via, conditions);
        if (via.empty()) continue;
        keys += format_ids("via", via);
      }
      text += fmt::format("\n[[event]]\nat_s = {:.3f}\naction = \"{}\"\n{}", time_s,
                          kActionNames[to_underlying(event.action)], keys);
    }
    return text;
  }

  Sampler& sampler_;
  /// A stream of its own, so that the seeds that tests and the journal name keep their other
  /// faults.
  Sampler rotation_attack_sampler_ = sampler_.derive_sampler();
  Sampler routing_attack_sampler_ = rotation_attack_sampler_.derive_sampler();
  Sampler update_sampler_ = routing_attack_sampler_.derive_sampler();
  Sampler duty_sampler_ = update_sampler_.derive_sampler().derive_sampler();
  const RandomField& field_;
  double end_s_;
  std::multimap<double, DraftEvent> events_;
  IdSet stolen_;
};

}  // namespace

std::string draw_fault_events(Sampler& sampler, const RandomField& field, double end_s) {
  return FaultGenerator(sampler, field, end_s).draw_events(2, 12);
}

std::string draw_limit_events(Sampler& sampler, const RandomField& field, double end_s,
                              bool has_history) {
  return FaultGenerator(sampler, field, end_s).draw_limit_events(has_history);
}

std::string draw_move_events(Sampler& sampler, const RandomField& field, double end_s) {
  return FaultGenerator(sampler, field, end_s).draw_move_events();
}

}  // namespace fieldmesh::harness
