// The links to overdue pumps, in case several stolen ones withhold their records.
//
// Congestion makes pumps overdue too. So a link opens only after a wait that is proportional to the
// hops that it will cost, and stays only while it delivers what no other link does.
#pragma once

#include <map>
#include <vector>

#include "core/transport/transport_context.h"

namespace fieldmesh {

class DirectLinks {
 public:
  explicit DirectLinks(const TransportContext& context) : context_(context) {}

  /// The request lasts until its link opens, or a record of `pump_id` arrives.
  void request_link(NodeId pump_id);
  /// The link to `source_id` has delivered a new record of `pump_id`.
  void handle_record(NodeId pump_id, NodeId source_id);
  /// Returns the peers of the open links. Each starts with a list of `record_count` versions.
  std::vector<NodeId> update_links(std::size_t record_count);

 private:
  Duration compute_wait(NodeId pump_id, std::size_t record_count) const;

  const TransportContext& context_;
  std::map<NodeId, Instant> request_times_;
  /// When each link was opened, or last delivered a record. It ends kDirectLinkTime later.
  std::map<NodeId, Instant> use_times_;
  Instant opened_at_{};
};

}  // namespace fieldmesh
