#include "radio/udp/attachment.h"

#include "radio/random_id.h"

namespace fieldmesh::radio {

Attachment::Attachment(Medium& medium, NodeIndex node, const NodeMessage& first_message)
    : RadioServer(first_message, generate_id()),
      medium_(medium),
      node_(node),
      clock_{.boot_time = medium.get_time() - first_message.sent_at.time_since_epoch()} {
  medium_.power_on(node_, clock_);
}

void Attachment::step_node_time(Duration step) {
  clock_.boot_time -= step;
  medium_.set_clock(node_, clock_);
}

}  // namespace fieldmesh::radio
