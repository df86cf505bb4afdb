#include "pump/reading_receiver.h"

namespace fieldmesh {

void ReadingReceiver::handle_message(SequenceNumber sequence, MessageKind kind,
                                     const Payload& payload, ControllerRecord& record) {
  MessageId& position = record.position;
  if (sequence < position.sequence || sequence - position.sequence >= kMaxWindowSize ||
      !writes_.has_message_capacity()) {
    return;
  }
  reorder_buffer_[sequence] = {kind, payload};
  while (const auto entry = reorder_buffer_.extract(position.sequence)) {
    writes_.stage_message(controller_, position, entry.mapped().kind, entry.mapped().payload);
    record.last_stored = position;
    position.sequence = position.sequence + 1;
    writes_.stage_controller(controller_, record);
  }
}

std::optional<ClosedStream> ReadingReceiver::handle_request(const StreamRequest& request,
                                                            ControllerRecord& record) {
  if (auto closed = writes_.find_closed_stream(controller_, request.first.stream)) return closed;
  if (request.is_unordered && request.first.stream != record.position.stream) {
    const ClosedStream closed{controller_, {request.first.stream, {}}};
    writes_.stage_closed_stream(closed);  // The same backup may be restored again.
    return closed;
  }
  if (!request.is_applicable(record.position)) return std::nullopt;
  if (request.first.stream != record.position.stream && record.position != MessageId{}) {
    writes_.stage_closed_stream({controller_, record.position, record.open_begin});
  }
  record.position = request.first;
  record.open_begin = request.first.sequence;
  reorder_buffer_.clear();
  writes_.stage_controller(controller_, record);
  return std::nullopt;
}

}  // namespace fieldmesh
