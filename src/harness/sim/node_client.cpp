#include "harness/sim/node_client.h"

namespace fieldmesh::harness {

void NodeClient::send_offer(Node& firmware, const Offer& offer) {
  unanswered_offer_ = std::make_unique<Offer>(offer);
  const NodeId destination = world_.run.get_field().get_id(offer.destination);
  cpu_.emit_effect([this, id = firmware.send_message(destination, offer.payload)] {
    const std::unique_ptr<Offer> answered = std::move(unanswered_offer_);
    if (id) {
      get_history().record_send(answered->time, *answered, *id);
    } else {
      get_history().record_refusal(answered->time, *answered, describe_send_error(id.error()));
    }
  });
}

void NodeClient::submit_order(Node& firmware, const SignedOrder& order,
                              ScenarioTime hand_over_time) {
  if (!firmware.submit_order(order.bytes)) return;
  cpu_.emit_effect([this, hand_over_time, ids = order.ids] {
    get_history().record_submit(hand_over_time, node_, ids);
  });
}

void NodeClient::read_inbox(Node& firmware) {
  if (!std::exchange(has_unread_messages_, false)) return;
  firmware.release_inbox(inbox_cursor_);
  while (const auto message = firmware.read_inbox(read_cursor_)) {
    read_cursor_ = message->cursor;
    cpu_.emit_effect([this, message] {
      inbox_cursor_ = message->cursor;
      get_history().record_delivery(get_time(), node_, *message);
    });
  }
}

void NodeClient::report_state(const Node& firmware) {
  cpu_.emit_effect([this, epoch = firmware.get_status().mesh.state.epoch] {
    world_.audit.record_state(get_time(), node_, epoch);
  });
}

void NodeClient::handle_boot(const Node& firmware, DiskMode disk_mode) {
  const InboxCursor last_cursor = firmware.get_status().last_inbox_cursor;
  if (last_cursor < inbox_cursor_ && disk_mode != DiskMode::kCorrupt) {
    world_.violations.add_violation(
        "inbox_durable", get_time(), world_.run.get_field().get_id(node_),
        "restarted with inbox cursor {} after its client had read cursor {}",
        to_underlying(last_cursor), to_underlying(inbox_cursor_));
  }
  inbox_cursor_ = std::min(inbox_cursor_, last_cursor);
  read_cursor_ = inbox_cursor_;
  has_unread_messages_ = true;
  report_state(firmware);
  for (const auto& [destination, id] : get_history().list_unsettled(node_)) {
    const MessageState state = firmware.get_message_state(destination, id);
    if (state != MessageState::kUnknown && state != MessageState::kQueued) {
      on_message_settled(destination, id, state);
    }
  }
}

void NodeClient::handle_power_loss() {
  if (const std::unique_ptr<Offer> offer = std::move(unanswered_offer_)) {
    get_history().record_unconfirmed_send(offer->time, *offer);
  }
}

void NodeClient::on_epoch_adopted(Epoch epoch, const KeyCommitment& commitment) {
  cpu_.emit_effect([this, epoch, commitment] {
    get_history().record_epoch(get_time(), node_, epoch, commitment);
    world_.audit.record_adoption(get_time(), node_, epoch, commitment);
  });
}

void NodeClient::on_epoch_retired(Epoch epoch) {
  cpu_.emit_effect([this, epoch] {
    get_history().record_retirement(get_time(), node_, epoch);
    world_.audit.record_retirement(node_, epoch);
  });
}

void NodeClient::on_revocation(NodeId id) {
  cpu_.emit_effect([this, id] {
    get_history().record_revocation(get_time(), node_, id);
    world_.audit.record_revocation(get_time(), node_, id);
  });
}

void NodeClient::on_route_changed(bool is_reachable) {
  cpu_.emit_effect(
      [this, is_reachable] { get_history().record_route(get_time(), node_, is_reachable); });
}

void NodeClient::on_message_settled(NodeId destination, MessageId id, MessageState state) {
  cpu_.emit_effect([this, destination, id, state] {
    get_history().record_settlement(get_time(), node_, destination, id, state);
  });
}

void NodeClient::on_frame_accepted(NodeId neighbor, Epoch epoch) {
  cpu_.emit_effect([this, neighbor, epoch] {
    world_.audit.check_acceptance(get_time(), node_, neighbor, epoch);
  });
}

void NodeClient::on_packet_forwarded(NodeId origin, NodeId destination, NodeId next_hop) {
  cpu_.emit_effect([this, origin, destination, next_hop] {
    world_.audit.check_forwarding(get_time(), node_, origin, destination, next_hop);
  });
}

void NodeClient::on_key_wrapped(NodeId neighbor, const KeyCommitment& /*commitment*/) {
  cpu_.emit_effect([this, neighbor] { world_.audit.check_wrap(get_time(), node_, neighbor); });
}

}  // namespace fieldmesh::harness
