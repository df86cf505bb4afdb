#include "harness/check/message_table.h"

namespace fieldmesh::harness {
namespace {

bool is_offer(const HistoryEvent& event) {
  return event.type == EventType::kSend || event.type == EventType::kRefuse;
}

MessageRecord make_record(const Field& field, const HistoryEvent& offer) {
  SendOutcome outcome = offer.is_unconfirmed ? SendOutcome::kUnconfirmed : SendOutcome::kAccepted;
  if (offer.type == EventType::kRefuse) outcome = SendOutcome::kRefused;
  return {.send_time = offer.time,
          .digest = offer.detail,
          .number = offer.value,
          .source = offer.node,
          .destination = field.find_index(offer.peer).value(),
          .outcome = outcome,
          .kind = offer.kind};
}

void update_record(MessageRecord& message, const HistoryEvent& event) {
  if (event.type == EventType::kAck) message.ack_time = std::min(message.ack_time, event.time);
  if (event.type == EventType::kFail)
    message.failure_time = std::min(message.failure_time, event.time);
  if (event.type == EventType::kDeliver &&
      (event.node == message.destination || event.is_standby) && event.detail == message.digest) {
    if (!event.is_standby)
      message.final_delivery_time = std::min(message.final_delivery_time, event.time);
    message.has_passed_standby |= event.is_standby && event.time <= message.ack_time;
    message.is_unordered |= event.is_unordered;
    message.delivery_time = std::min(message.delivery_time, event.time);
    if (message.outcome == SendOutcome::kUnconfirmed) message.outcome = SendOutcome::kAccepted;
  }
}

/// Maintains MessageRecord::destination for a reading that is not yet delivered.
void follow_move(const Field& field, const GroundTruth& truth, MessageRecord& reading,
                 const HistoryEvent& event) {
  // A later refill does not make a stolen pump's acknowledgement that of an honest one.
  if (reading.is_acknowledged() && !truth.is_honest(reading.destination, reading.ack_time)) return;
  if (event.type == EventType::kSend) {
    reading.destination = truth.get_final_pump(reading.source);
  } else if (event.type == EventType::kAck) {
    const NodeIndex pump = field.find_index(event.peer).value();
    if (!reading.is_delivered() && truth.has_had_pump(reading.source, pump, event.time))
      reading.destination = pump;
  } else if (event.type == EventType::kDeliver && !event.is_standby &&
             truth.is_honest(event.node, event.time) &&
             truth.has_had_pump(reading.source, event.node, event.time)) {
    reading.destination = event.node;
  }
}

}  // namespace

std::vector<MessageRecord> build_message_table(const Field& field, const History& history,
                                               const GroundTruth& truth) {
  std::size_t last_number = 0;
  for (const HistoryEvent& event : history.get_events()) {
    if (is_offer(event)) last_number = std::max<std::size_t>(last_number, event.value);
  }
  std::vector<MessageRecord> messages(last_number + 1);
  for (const HistoryEvent& event : history.get_events()) {
    if (event.value >= messages.size()) continue;
    MessageRecord& message = messages[event.value];
    if (is_offer(event)) message = make_record(field, event);
    if (message.final_delivery_time == kMaxTime && truth.is_ever_moved(message.source)) {
      follow_move(field, truth, message, event);
    }
    if (!message.is_acknowledged()) {
      message.acknowledger = event.type == EventType::kAck ? field.find_index(event.peer).value()
                                                           : message.destination;
    }
    update_record(message, event);
  }
  return messages;
}

}  // namespace fieldmesh::harness
