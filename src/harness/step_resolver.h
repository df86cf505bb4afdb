// Turns scenario events into steps.
#pragma once

#include <map>
#include <set>

#include "harness/node_condition.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

class StepResolver {
 public:
  StepResolver(const Field& field, Authority authority, bool has_initial_snapshots);

  /// Events must be passed in order. A revocation may yield an implicit steal before its own step.
  [[nodiscard]] Result<std::deque<Step>> resolve_event(const ScenarioEvent& event,
                                                       const TransmitTimeProbe& probe);

 private:
  using NodeList = std::vector<NodeIndex>;

  Result<NodeList> select_nodes(const Selector& selector, const TransmitTimeProbe& probe,
                                bool is_via = false);
  Result<NodeList> select_ids(const std::vector<NodeId>& ids) const;
  NodeList select_near(const NearSelector& selector, bool is_via) const;
  NodeList select_rect(const RectSelector& selector) const;
  NodeList select_fraction(const FractionSelector& selector) const;
  Result<NodeList> select_busiest_relay(NodeId pump_id, const TransmitTimeProbe& probe);
  NodeList filter_nodes(const std::function<bool(NodeIndex)>& predicate) const;

  Step steal_revoked_nodes(const Step& revocation);
  Result<> attach_order(Step& step);
  void attach_image(Step& step);
  Result<> sign_assignments(Step& step);
  Result<> sign_duty_order(Step& step);
  void block_links(Step& step, const std::optional<NodeList>& receivers);
  Result<> update_conditions(const Step& step);

  const Field& field_;
  Authority authority_;
  std::uint32_t image_serial_ = 0;
  std::size_t duty_order_count_ = 0;
  std::vector<NodeCondition> conditions_;
  std::set<DirectedLink> blocked_links_;
  /// By pump. Later events select the same node, so that a kill can be followed by its restart.
  std::map<NodeIndex, NodeIndex> busiest_relays_;
};

}  // namespace fieldmesh::harness
