#include "cli/harness/demo_narrator.h"

namespace fieldmesh {
namespace {

using harness::to_seconds;

constexpr std::chrono::seconds kLogInterval{5};
constexpr Duration kDeliverySampleInterval = 6s;
constexpr std::size_t kProgressLineCount = 5;
constexpr std::size_t kProgressBarWidth = 25;
constexpr harness::NodeIndex kPump = 0;

}  // namespace

DemoNarrator::DemoNarrator(const harness::ScenarioRun& run, cluster::MeshDirectory directory,
                           std::FILE* stream)
    : run_(run),
      directory_(std::move(directory)),
      status_line_(stream, kLogInterval),
      progress_(run.get_field()) {}

void DemoNarrator::print_introduction() {
  const harness::Scenario& scenario = run_.get_scenario();
  status_line_.print_line(fmt::format(
      "Starting one pump and {} controllers, each a fieldmeshd process, on a simulated\n"
      "lossy radio over {:.0f} x {:.0f} m. Readings and valve commands start at 0 s.\n",
      scenario.field.node_count - 1, scenario.field.width_m, scenario.field.height_m));
}

void DemoNarrator::on_step(const harness::Step& step) {
  thief_ = step.nodes.front();
  if (step.action == harness::Action::kSteal) {
    print_event(step.time,
                fmt::format("THEFT of controller {}: the thief has its keys and hears every frame",
                            get_id(thief_)));
    return;
  }
  revocation_time_ = step.time;
  valve_.emplace(directory_, get_id(kPump), get_id(step.via.front()),
                 std::chrono::ceil<std::chrono::seconds>(run_.get_scenario().duration / 5));
  print_event(step.time,
              fmt::format("REVOCATION signed offline and handed to controller {}, in a corner",
                          get_id(step.via.front())));
}

void DemoNarrator::on_observation(const cluster::Observation& observation) {
  progress_.record_observation(observation);
  if (const auto* request = std::get_if<cluster::SendRequest>(&observation.detail)) {
    send_times_[request->offer.number] = observation.time;
  } else if (const auto* read = std::get_if<cluster::InboxRead>(&observation.detail)) {
    print_delivery(observation, read->item.message);
  } else if (observation.find_event<client::EpochEvent>() &&
             progress_.get_highest_epoch() > Epoch{}) {
    last_adoption_time_ = std::max(last_adoption_time_, observation.time);
    print_adoption_progress();
  }
}

void DemoNarrator::on_tick(harness::ScenarioTime now) {
  if (const auto change = valve_ ? valve_->poll_change() : ""; !change) {
    print_event(now, "VALVE command failed: " + change.error().message);
    valve_.reset();
  } else if (!change->empty()) {
    print_event(now, *change);
  }
  status_line_.update_status(
      fmt::format("{:6.1f} s  {}", to_seconds(now), progress_.format_totals()));
}

void DemoNarrator::print_event(harness::ScenarioTime time, std::string_view text) {
  status_line_.print_line(fmt::format("{:6.1f} s  {}", to_seconds(time), text));
}

void DemoNarrator::print_delivery(const cluster::Observation& observation,
                                  const InboxMessage& message) {
  const Role role = run_.get_field().get_node(observation.node).role;
  const auto send_time = send_times_.find(harness::parse_message_number(message.payload));
  if (send_time == send_times_.end() || observation.time < next_sample_times_[role]) return;
  next_sample_times_[role] = observation.time + kDeliverySampleInterval;
  print_event(observation.time,
              fmt::format("  {} {} stored a {} {} after {:.0f} ms", get_role_name(role),
                          get_id(observation.node),
                          role == Role::kPump ? "reading from controller" : "command from pump",
                          message.source, 1000 * to_seconds(observation.time - send_time->second)));
}

void DemoNarrator::print_adoption_progress() {
  const std::size_t honest_count = run_.get_field().get_node_count() - 1;
  const std::size_t count = progress_.get_adopter_count();
  if (count * kProgressLineCount / honest_count ==
      printed_adopter_count_ * kProgressLineCount / honest_count) {
    return;
  }
  printed_adopter_count_ = count;
  print_event(
      last_adoption_time_,
      fmt::format("  new key [{:<{}}] {} of {} nodes after {:.0f} ms",
                  std::string(count * kProgressBarWidth / honest_count, '#'), kProgressBarWidth,
                  count, honest_count, 1000 * to_seconds(last_adoption_time_ - revocation_time_)));
}

void DemoNarrator::print_thief_report(const nlohmann::ordered_json& report) {
  status_line_.print_line(
      fmt::format("\nIs the thief of controller {} locked out?", get_id(thief_)));
  print_final_status(kPump);
  print_final_status(thief_);
  print_thief_traffic();
  const nlohmann::ordered_json& trials = report.at("secrecy").at("trials");
  status_line_.print_line(
      fmt::format("its secrets were tried on later frames {} times, and opened {}",
                  trials.at("tried").dump(), trials.at("opened").dump()));
}

void DemoNarrator::print_thief_traffic() {
  std::set<harness::MessageNumber> offered;
  std::size_t delivered_count = 0;
  for (const harness::HistoryEvent& event : run_.get_history().get_events()) {
    const bool is_offer =
        event.type == harness::EventType::kSend || event.type == harness::EventType::kRefuse;
    if (is_offer && event.node == thief_ && event.time > last_adoption_time_)
      offered.insert(event.value);
    if (event.type == harness::EventType::kDeliver) delivered_count += offered.count(event.value);
  }
  status_line_.print_line(
      fmt::format("readings that it tried to send afterwards: {}; delivered: {}", offered.size(),
                  delivered_count));
}

void DemoNarrator::print_final_status(harness::NodeIndex node) {
  const auto entry = final_statuses_.find(node);
  if (entry == final_statuses_.end()) return;
  const client::Status& status = entry->second;
  status_line_.print_line(fmt::format(
      "{} {} has {} for epoch {}", get_role_name(status.role), status.node,
      status.key_id ? "key " + encode_hex(*status.key_id) : "no key", to_underlying(status.epoch)));
}

}  // namespace fieldmesh
