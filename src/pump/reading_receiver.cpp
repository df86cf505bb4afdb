#include "pump/reading_receiver.h"

namespace fieldmesh {

void ReadingReceiver::handle_message(SequenceNumber sequence, MessageKind kind,
                                     const Payload& payload, ControllerRecord& record) {
  MessageId& position = record.position;
  if (sequence < position.sequence || sequence - position.sequence >= kMaxWindowSize ||
      !writes_.has_message_capacity()) {
    return;
  }
  const SequenceNumber ordered_end = record.open_bounds.ordered_end;
  // A valve report names its command, so its order does not matter.
  if (kind == MessageKind::kApplication && sequence >= ordered_end) kind = MessageKind::kUnordered;
  reorder_buffer_[sequence] = {kind, payload};
  while (const auto entry = reorder_buffer_.extract(position.sequence)) {
    writes_.stage_message(controller_, position, entry.mapped().kind, entry.mapped().payload);
    if (position.sequence < ordered_end) record.last_stored = position;
    position.sequence = position.sequence + 1;
    writes_.stage_controller(controller_, record);
  }
}

std::optional<ClosedStream> ReadingReceiver::handle_request(const StreamRequest& request,
                                                            ControllerRecord& record) {
  const MessageId first = request.first;
  auto closed = writes_.find_closed_stream(controller_, first.stream);
  // The row of a reopened stream is stale until the stream is closed again.
  const bool is_open = first.stream == record.position.stream;
  if (!is_open && closed && first < closed->end) return closed;
  if (!request.is_applicable(record.position)) return std::nullopt;

  StreamBounds& bounds = record.open_bounds;
  if (!is_open) {
    if (record.position != MessageId{}) {
      writes_.stage_closed_stream({controller_, record.position, bounds});
    }
    bounds = closed ? closed->bounds : StreamBounds{};
    if (request.is_unordered) {
      bounds.ordered_end = std::min(bounds.ordered_end, first.sequence);
    } else {
      record.opened_at = std::max(get_successor(record.opened_at), context_.get_pump_time());
    }
  }
  if (is_open || !closed || first != closed->end) bounds.begin = first.sequence;
  record.position = first;
  reorder_buffer_.clear();
  writes_.stage_controller(controller_, record);
  return std::nullopt;
}

}  // namespace fieldmesh
