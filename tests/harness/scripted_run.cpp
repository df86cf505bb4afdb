#include "harness/scripted_run.h"

#include "core/wire/codec.h"

namespace fieldmesh::harness {
namespace {

MessageId get_message_id(const Offer& offer) { return {StreamId{7}, SequenceNumber{offer.number}}; }

}  // namespace

std::string make_line_scenario(std::string_view tables) {
  return R"(seed = 1
warmup_s = 120
duration_s = 200
drain_s = 200
[field]
nodes = [[1, "pump", 0, 0], [2, "controller", 180, 0], [3, "controller", 360, 0],
         [4, "controller", 540, 0], [5, "controller", 720, 0]]
)" + std::string(tables);
}

std::string format_event(double at_s, std::string_view action, std::string_view keys) {
  return fmt::format("[[event]]\nat_s = {}\naction = \"{}\"\n{}\n", at_s, action, keys);
}

std::unique_ptr<ScenarioRun> create_run(const std::string& toml_text) {
  auto run = parse_scenario(toml_text).and_then(ScenarioRun::create);
  if (!run) throw std::invalid_argument(run.error().message);
  return std::move(*run);
}

ScriptedRun::ScriptedRun(const std::string& toml_text)
    : run_(create_run(toml_text)),
      measurements_{.backend = "sim", .end_time = run_->get_scenario().get_end_time()} {
  for (const FieldNode& node : run_->get_field().get_nodes()) {
    adopt_key(to_seconds(run_->get_scenario().get_start_time()), {to_underlying(node.id)}, 0);
  }
  while (run_->get_next_step_time() != kMaxTime) {
    const Step& step =
        run_->take_step(run_->get_next_step_time(), [](NodeIndex) { return Duration{}; });
    if (step.disk != DiskMode::kEmpty) continue;
    for (const NodeId id : run_->get_field().get_ids(step.nodes)) {
      adopt_key(to_seconds(step.time), {to_underlying(id)}, 0);
    }
  }
}

Offer ScriptedRun::make_offer(std::uint32_t source, std::uint32_t destination) {
  const bool is_command = run_->get_field().is_pump(get_index(source));
  Offer offer{.node = get_index(source),
              .destination = get_index(destination),
              .number = ++last_number_,
              .kind = is_command ? TrafficKind::kCommand : TrafficKind::kReading};
  Writer(offer.payload).write_u32(offer.number).write_u8(0);
  return offer;
}

Offer ScriptedRun::send_message(double time_s, std::uint32_t source, std::uint32_t destination) {
  const Offer offer = make_offer(source, destination);
  get_history().record_send(from_seconds(time_s), offer, get_message_id(offer));
  return offer;
}

Offer ScriptedRun::refuse_message(double time_s, std::uint32_t source) {
  const Offer offer = make_offer(source, 1);
  get_history().record_refusal(from_seconds(time_s), offer, "the \"outbox\" is full");
  return offer;
}

void ScriptedRun::deliver_message(double time_s, const Offer& offer, MessageKind kind) {
  const InboxMessage message{.source = run_->get_field().get_id(offer.node),
                             .id = get_message_id(offer),
                             .kind = kind,
                             .payload = offer.payload};
  get_history().record_delivery(from_seconds(time_s), offer.destination, message);
}

void ScriptedRun::complete_message(double time_s, const Offer& offer, MessageState state) {
  get_history().record_completion(from_seconds(time_s), offer.node,
                                  run_->get_field().get_id(offer.destination),
                                  get_message_id(offer), state);
}

Offer ScriptedRun::exchange_message(double time_s, std::uint32_t source, double latency_s) {
  const NodeId pump_id = run_->get_field().get_node(get_index(source)).pump_id;
  const Offer offer = send_message(time_s, source, to_underlying(pump_id));
  deliver_message(time_s + latency_s, offer);
  complete_message(time_s + latency_s, offer);
  return offer;
}

void ScriptedRun::submit_order(double time_s, std::uint32_t node, const Ids& revoked) {
  std::vector<NodeId> ids;
  for (const std::uint32_t id : revoked) ids.push_back(NodeId{id});
  get_history().record_submit(from_seconds(time_s), get_index(node), ids);
}

void ScriptedRun::learn_revocations(double time_s, std::uint32_t node, const Ids& revoked) {
  for (const std::uint32_t id : revoked) {
    get_history().record_revocation(from_seconds(time_s), get_index(node), NodeId{id});
  }
}

void ScriptedRun::adopt_key(double time_s, const Ids& nodes, std::uint32_t epoch,
                            const Ids& revoked, std::uint8_t variant) {
  const KeyCommitment commitment{0xAB, static_cast<std::uint8_t>(epoch), variant};
  for (const std::uint32_t node : nodes) {
    learn_revocations(time_s, node, revoked);
    get_history().record_epoch(from_seconds(time_s), get_index(node), Epoch{epoch}, commitment);
  }
}

NodeIndex ScriptedRun::get_index(std::uint32_t id) const {
  return run_->get_field().find_index(NodeId{id}).value();
}

Outcome ScriptedRun::finish_run(const std::filesystem::path& output_directory) {
  return harness::finish_run(*run_, measurements_, output_directory).value();
}

std::set<std::string> ScriptedRun::list_failed_checks() {
  std::set<std::string> checks;
  for (const Violation& violation : finish_run().violations) checks.insert(violation.check);
  return checks;
}

}  // namespace fieldmesh::harness
