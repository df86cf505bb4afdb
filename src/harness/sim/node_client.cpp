#include "harness/sim/node_client.h"

#include "core/transport/state_confirmation.h"

namespace fieldmesh::harness {
namespace {

struct ReportContext {
  History& history;
  FrameAudit& audit;
  std::vector<StoredImage>& stored_images;
  ScenarioTime time;
  NodeIndex node;
};

}  // namespace

template <typename Report>
void NodeClient::submit_report(Report report) {
  region_.submit_report([&world = region_.get_world(), node = node_,
                         function = std::move(report)](ScenarioTime time) {
    function(ReportContext{world.run.get_history(), world.audit, world.stored_images, time, node});
  });
}

template <typename Report>
void NodeClient::emit_report(Report report) {
  cpu_.emit_effect([this, function = std::move(report)] { submit_report(function); });
}

void NodeClient::send_offer(Node& firmware, const Offer& offer) {
  const auto entry = unanswered_offers_.insert(unanswered_offers_.end(), offer);
  answer_offer(entry, firmware.send_message(get_destination(offer), offer.payload));
}

void NodeClient::stage_offer(PumpNode& pump, const Offer& offer) {
  const auto entry = unanswered_offers_.insert(unanswered_offers_.end(), offer);
  const auto id = pump.stage_message(get_destination(offer), offer.payload, {});
  if (!id) return answer_offer(entry, id);
  pump.get_staged_commands().await_commit([this, entry, id](bool is_stored) {
    answer_offer(entry, is_stored ? id : tl::unexpected(SendError::kStorageFailure));
  });
}

NodeId NodeClient::get_destination(const Offer& offer) const {
  return region_.get_world().run.get_field().get_id(offer.destination);
}

void NodeClient::answer_offer(std::list<Offer>::iterator entry,
                              tl::expected<MessageId, SendError> id) {
  cpu_.emit_effect([this, entry, id] {
    submit_report([id, offer = std::make_unique<Offer>(*entry)](const ReportContext& context) {
      if (id) {
        context.history.record_send(offer->time, *offer, *id);
      } else {
        context.history.record_refusal(offer->time, *offer, describe_send_error(id.error()));
      }
    });
    unanswered_offers_.erase(entry);
  });
}

void NodeClient::submit_order(Node& firmware, const SignedOrder& order,
                              ScenarioTime hand_over_time) {
  if (NodeTrace* trace = cpu_.get_trace())
    trace->record_first_event(TraceEvent::Type::kOrderHeard, cpu_.get_scenario_time());
  if (!firmware.submit_order(order.bytes)) return;
  emit_report([hand_over_time, ids = order.ids](const ReportContext& context) {
    context.history.record_submit(hand_over_time, context.node, ids);
  });
}

void NodeClient::read_inbox(Node& firmware) {
  if (!std::exchange(has_unread_messages_, false)) return;
  firmware.release_inbox(inbox_cursor_);
  while (const auto message = firmware.read_inbox(read_cursor_)) {
    read_cursor_ = message->cursor;
    cpu_.emit_effect([this, message] {
      inbox_cursor_ = message->cursor;
      submit_report([message](const ReportContext& context) {
        context.history.record_delivery(context.time, context.node, *message);
      });
    });
  }
}

void NodeClient::report_state(const Node& firmware) {
  const Epoch epoch = firmware.get_status().mesh.state.epoch;
  if (NodeTrace* trace = cpu_.get_trace(); trace != nullptr && trace->is_current(epoch))
    trace->record_first_event(TraceEvent::Type::kOrderStored, cpu_.get_scenario_time());
  emit_report([epoch](const ReportContext& context) {
    context.audit.record_state(context.time, context.node, epoch);
  });
}

void NodeClient::handle_boot(const Node& firmware, DiskMode disk_mode) {
  World& world = region_.get_world();
  const InboxCursor last_cursor = firmware.get_status().last_inbox_cursor;
  if (last_cursor < inbox_cursor_ && disk_mode != DiskMode::kCorrupt) {
    world.violations.add_violation(
        "inbox_durable", region_.get_scheduler().get_time(), world.run.get_field().get_id(node_),
        "restarted with inbox cursor {} after its client had read cursor {}",
        to_underlying(last_cursor), to_underlying(inbox_cursor_));
  }
  inbox_cursor_ = std::min(inbox_cursor_, last_cursor);
  read_cursor_ = inbox_cursor_;
  has_unread_messages_ = true;
  report_state(firmware);
  for (const auto& [destination, id] : world.run.get_history().list_pending(node_)) {
    const MessageState state = firmware.get_message_state(destination, id);
    if (state != MessageState::kUnknown && state != MessageState::kQueued) {
      on_message_completed(destination, id, state);
    }
  }
}

void NodeClient::handle_power_loss() {
  revoked_ids_.reset();
  for (const Offer& unanswered : std::exchange(unanswered_offers_, {})) {
    submit_report([offer = std::make_unique<Offer>(unanswered)](const ReportContext& context) {
      context.history.record_unconfirmed_send(offer->time, *offer);
    });
  }
}

void NodeClient::trace_event(TraceEvent::Type type, NodeId subject, std::optional<Epoch> epoch) {
  NodeTrace* trace = cpu_.get_trace();
  if (trace == nullptr || (epoch && !trace->is_current(*epoch))) return;
  if (type == TraceEvent::Type::kKeyAdopted) {
    // The handler may have stored the order too.
    trace->record_first_event(TraceEvent::Type::kOrderStored, cpu_.get_scenario_time());
  }
  trace->record_event({.type = type, .subject = subject, .time = cpu_.get_scenario_time()});
}

void NodeClient::trace_packet(TraceEvent::Type type, NodeId origin, std::uint8_t serial,
                              ByteView segment) {
  NodeTrace* trace = cpu_.get_trace();
  if (trace == nullptr || segment.empty()) return;
  TraceEvent event{type, serial, origin, cpu_.get_scenario_time()};
  for (ConfirmationReader reader(segment); const auto group = reader.read_group();)
    std::ranges::copy(group->ids, std::back_inserter(event.confirming_ids));
  trace->record_event(std::move(event));
}

void NodeClient::on_epoch_adopted(Epoch epoch, const KeyCommitment& commitment) {
  // Each boot repeats the event.
  if (std::exchange(adopted_commitment_, commitment) != commitment)
    trace_event(TraceEvent::Type::kKeyAdopted, kNoNode, epoch);
  emit_report([epoch, commitment](const ReportContext& context) {
    context.history.record_epoch(context.time, context.node, epoch, commitment);
    context.audit.record_adoption(context.time, context.node, epoch, commitment);
  });
}

void NodeClient::on_epoch_retired(Epoch epoch) {
  emit_report([epoch](const ReportContext& context) {
    context.history.record_retirement(context.time, context.node, epoch);
    context.audit.record_retirement(context.node, epoch);
  });
}

void NodeClient::on_revocation(NodeId id) {
  const bool is_consecutive = revoked_ids_ && revoked_at_ == cpu_.get_scenario_time();
  cpu_.charge_computation(kNewIdCost);
  if (region_.get_world().run.get_past_revocations().contains_id(id)) return;
  revoked_at_ = cpu_.get_scenario_time();
  if (is_consecutive) return revoked_ids_->push_back(id);
  revoked_ids_ = std::make_shared<std::vector<NodeId>>(1, id);
  cpu_.emit_effect([this, ids = revoked_ids_] {
    revoked_ids_.reset();
    submit_report([ids](const ReportContext& context) {
      for (const NodeId revoked_id : *ids) {
        context.history.record_revocation(context.time, context.node, revoked_id);
        context.audit.record_revocation(context.time, context.node, revoked_id);
      }
    });
  });
}

void NodeClient::on_route_changed(bool is_reachable) {
  emit_report([is_reachable](const ReportContext& context) {
    context.history.record_route(context.time, context.node, is_reachable);
  });
}

void NodeClient::on_image_stored(std::uint32_t serial) {
  emit_report([serial](const ReportContext& context) {
    context.stored_images.push_back({context.node, serial, context.time});
  });
}

void NodeClient::on_message_completed(NodeId destination, MessageId id, MessageState state) {
  emit_report([destination, id, state](const ReportContext& context) {
    context.history.record_completion(context.time, context.node, destination, id, state);
  });
}

void NodeClient::on_frame_accepted(NodeId neighbor, Epoch epoch) {
  emit_report([neighbor, epoch](const ReportContext& context) {
    context.audit.check_acceptance(context.time, context.node, neighbor, epoch);
  });
}

void NodeClient::on_packet_forwarded(NodeId origin, NodeId destination, NodeId next_hop) {
  emit_report([origin, destination, next_hop](const ReportContext& context) {
    context.audit.check_forwarding(context.time, context.node, origin, destination, next_hop);
  });
}

void NodeClient::on_key_wrapped(NodeId neighbor, const KeyCommitment& /*commitment*/) {
  emit_report([neighbor](const ReportContext& context) {
    context.audit.check_wrap(context.time, context.node, neighbor);
  });
}

}  // namespace fieldmesh::harness
