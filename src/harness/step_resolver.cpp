#include "harness/step_resolver.h"

#include <algorithm>

#include "harness/random_streams.h"
#include "harness/seeded_entropy.h"

namespace fieldmesh::harness {
namespace {

/// Returns, in ascending order of index, the `count` nodes that have the lowest keys.
template <typename GetKey>
std::vector<NodeIndex> take_lowest(std::vector<NodeIndex> nodes, std::size_t count,
                                   GetKey get_key) {
  if (count >= nodes.size()) return nodes;
  std::ranges::nth_element(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(count), {},
                           [&](NodeIndex node) { return std::pair(get_key(node), node); });
  nodes.resize(count);
  nodes.shrink_to_fit();
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace

StepResolver::StepResolver(const Field& field, Authority authority, bool has_initial_snapshots)
    : field_(field),
      authority_(std::move(authority)),
      conditions_(field.get_node_count(), {.has_snapshot = has_initial_snapshots}) {}

Result<std::deque<Step>> StepResolver::resolve_event(const ScenarioEvent& event,
                                                     const TransmitTimeProbe& probe) {
  std::deque<Step> steps;
  Step step{event};
  if (event.nodes) {
    FIELDMESH_TRY_ASSIGN(step.nodes, select_nodes(*event.nodes, probe));
  } else if (step.action == Action::kSetLoss) {
    step.nodes = filter_nodes([](NodeIndex) { return true; });
  }
  if (step.action == Action::kRevoke) {
    if (step.nodes.empty()) return make_input_error("nodes selects no node to revoke");
    Step steal = steal_revoked_nodes(step);
    if (!steal.nodes.empty()) steps.push_back(std::move(steal));
  } else if (step.action == Action::kBlockLinks) {
    std::optional<NodeList> receivers;
    if (event.to) {
      FIELDMESH_TRY_ASSIGN(receivers, select_nodes(*event.to, probe));
    }
    block_links(step, receivers);
  } else if (step.action == Action::kHeal) {
    step.links.assign(blocked_links_.begin(), blocked_links_.end());
    blocked_links_.clear();
  }
  if (event.via) {
    FIELDMESH_TRY_ASSIGN(step.via, select_nodes(*event.via, probe, /*is_via=*/true));
    std::erase_if(step.via, [&](NodeIndex node) { return !conditions_[node].is_running(); });
  }
  if (step.has_order()) FIELDMESH_TRY(attach_order(step));
  if (step.action == Action::kUpdate) attach_image(step);
  FIELDMESH_TRY(update_conditions(step));
  steps.push_back(std::move(step));
  return steps;
}

auto StepResolver::select_nodes(const Selector& selector, const TransmitTimeProbe& probe,
                                bool is_via) -> Result<NodeList> {
  if (const auto* ids = std::get_if<std::vector<NodeId>>(&selector)) return select_ids(*ids);
  if (const auto* near = std::get_if<NearSelector>(&selector)) return select_near(*near, is_via);
  if (const auto* rect = std::get_if<RectSelector>(&selector)) return select_rect(*rect);
  if (const auto* share = std::get_if<FractionSelector>(&selector)) return select_fraction(*share);
  return select_busiest_relay(std::get<BusiestRelaySelector>(selector).pump_id, probe);
}

auto StepResolver::select_ids(const std::vector<NodeId>& ids) const -> Result<NodeList> {
  std::set<NodeIndex> nodes;
  for (const NodeId id : ids) {
    const std::optional<NodeIndex> node = field_.find_index(id);
    if (!node) return make_input_error("the field has no node {}", id);
    nodes.insert(*node);
  }
  return NodeList(nodes.begin(), nodes.end());
}

auto StepResolver::select_near(const NearSelector& selector, bool is_via) const -> NodeList {
  NodeList candidates = filter_nodes([&](NodeIndex node) {
    if (is_via && (conditions_[node].is_stolen || !conditions_[node].is_running())) return false;
    return !field_.is_pump(node) && field_.reaches_any_pump(node);
  });
  return take_lowest(std::move(candidates), selector.count, [&](NodeIndex node) {
    return get_distance_m(field_.get_node(node).position, selector.center);
  });
}

auto StepResolver::select_rect(const RectSelector& selector) const -> NodeList {
  return filter_nodes([&](NodeIndex node) {
    const auto [x_m, y_m] = field_.get_node(node).position;
    return x_m >= selector.min.x_m && x_m <= selector.max.x_m && y_m >= selector.min.y_m &&
           y_m <= selector.max.y_m;
  });
}

auto StepResolver::select_fraction(const FractionSelector& selector) const -> NodeList {
  NodeList controllers = filter_nodes([&](NodeIndex node) { return !field_.is_pump(node); });
  const std::size_t count = std::llround(selector.fraction * double(controllers.size()));
  const radio::Random random = create_random(selector.seed, RandomStream::kSelector);
  return take_lowest(std::move(controllers), count,
                     [&](NodeIndex node) { return random.derive_stream(node).draw_bits(); });
}

auto StepResolver::select_busiest_relay(NodeId pump_id, const TransmitTimeProbe& probe)
    -> Result<NodeList> {
  const std::optional<NodeIndex> pump = field_.find_index(pump_id);
  if (!pump || !field_.is_pump(*pump)) {
    return make_input_error("busiest_relay is {}, which is not the id of a pump", pump_id);
  }
  if (!busiest_relays_.contains(*pump)) {
    const NodeList relays = filter_nodes([&](NodeIndex node) {
      return !field_.is_pump(node) && std::ranges::binary_search(field_.get_neighbors(*pump), node);
    });
    if (relays.empty()) return make_input_error("pump {} has no neighbouring controller", pump_id);
    busiest_relays_[*pump] = std::ranges::max(relays, {}, probe);
  }
  return NodeList{busiest_relays_[*pump]};
}

auto StepResolver::filter_nodes(const std::function<bool(NodeIndex)>& predicate) const -> NodeList {
  NodeList nodes;
  for (NodeIndex node = 0; node < field_.get_node_count(); ++node) {
    if (predicate(node)) nodes.push_back(node);
  }
  return nodes;
}

Step StepResolver::steal_revoked_nodes(const Step& revocation) {
  Step steal{{.time = revocation.time, .action = Action::kSteal}};
  steal.is_implicit = true;
  for (const NodeIndex node : revocation.nodes) {
    if (conditions_[node].is_stolen) continue;
    conditions_[node].apply_step(steal);
    steal.nodes.push_back(node);
  }
  return steal;
}

void StepResolver::attach_image(Step& step) {
  const UpdateManifest manifest{
      .kind = UpdateKind::kImage, .serial = ++image_serial_, .board = kScenarioBoard};
  ByteVector content(step.image_bytes);
  SeededEntropy(create_random(manifest.serial, RandomStream::kImage)).fill_random(content);
  step.update = authority_.sign_update(manifest, std::move(content));
}

Result<> StepResolver::attach_order(Step& step) {
  if (step.uses_duty_key) return sign_duty_order(step);
  if (step.pump_id != kNoNode) return sign_assignments(step);
  FIELDMESH_TRY_ASSIGN(step.order, step.action == Action::kRotate
                                       ? authority_.sign_rotation()
                                       : authority_.sign_revocation(field_.get_ids(step.nodes)));
  return {};
}

/// The authority learns of the order at once, so that its later orders name the right final key.
Result<> StepResolver::sign_duty_order(Step& step) {
  const std::vector<NodeId> id_list = field_.get_ids(step.nodes);
  const NodeIdSet ids(id_list.begin(), id_list.end());
  DutyRecord duty = authority_.get_ledger().get_duty().get_newest();
  duty.add_ids(ids);
  if (step.pump_id != kNoNode || !std::ranges::all_of(ids, [&](NodeId id) {
        return duty.can_revoke_id(id) && !authority_.get_ledger().get_revoked_ids().contains(id);
      })) {
    return make_input_error(
        "duty_key needs nodes that are unrevoked controllers, at most history.duty_key_limit in "
        "all");
  }
  step.order = make_scenario_duty_key(authority_.get_root_key())
                   .sign_revocation(duty.state.get_serial(), ids, ++duty_order_count_);
  authority_.merge_order(parse_order(step.order.bytes).value(), step.order.bytes);
  return {};
}

Result<> StepResolver::sign_assignments(Step& step) {
  const std::optional<NodeIndex> pump = field_.find_index(step.pump_id);
  if (!pump || !field_.is_pump(*pump) || std::ranges::binary_search(step.nodes, *pump)) {
    return make_input_error("pump_id is {}, which is not a pump outside nodes", step.pump_id);
  }
  const std::vector<NodeId> ids = field_.get_ids(step.nodes);
  AssignmentMap table = authority_.get_ledger().get_assignments().table;
  table.erase(step.pump_id);  // It takes back the controllers that it had passed on.
  for (const NodeId id : ids) table[id] = step.pump_id;
  FIELDMESH_TRY_ASSIGN(step.order,
                       authority_.sign_assignments(
                           table, step.action == Action::kRevoke ? ids : std::vector<NodeId>{}));
  const OrderLedger& ledger = authority_.get_ledger();
  step.table_increment = to_underlying(ledger.get_epoch()) - ledger.get_rotation_count() -
                         static_cast<std::uint32_t>(ledger.get_revoked_ids().size()) -
                         ledger.get_duty().compute_summary().epoch_increment;
  for (const FieldNode& node : field_.get_nodes()) {
    const NodeId pump_id = node.is_pump() ? node.id : resolve_pump(table, node.id, node.pump_id);
    step.pumps.push_back(field_.find_index(pump_id).value());
  }
  return {};
}

void StepResolver::block_links(Step& step, const std::optional<NodeList>& receivers) {
  for (const NodeIndex sender : step.nodes) {
    for (const radio::Link link : field_.get_links().find_links(sender, radio::kLockSnrDb)) {
      const bool is_selected = receivers ? std::ranges::binary_search(*receivers, link.receiver)
                                         : !std::ranges::binary_search(step.nodes, link.receiver);
      if (is_selected) step.links.emplace_back(sender, link.receiver);
    }
  }
  blocked_links_.insert(step.links.begin(), step.links.end());
}

Result<> StepResolver::update_conditions(const Step& step) {
  for (const NodeIndex node : step.nodes) {
    if (step.disk == DiskMode::kSnapshot && !conditions_[node].has_snapshot) {
      return make_input_error("disk is \"snapshot\", but node {} has no earlier snapshot event",
                              field_.get_id(node));
    }
    conditions_[node].apply_step(step);
  }
  return {};
}

}  // namespace fieldmesh::harness
