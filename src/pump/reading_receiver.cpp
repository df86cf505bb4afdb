#include "pump/reading_receiver.h"

#include <algorithm>

#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

/// A disk numbers its messages consecutively across streams, and a new disk starts at 0.
std::size_t count_skipped_messages(MessageId first, MessageId position,
                                   const std::optional<ClosedStream>& closed) {
  if (closed && first.stream != position.stream) return first.sequence - closed->end.sequence;
  return first.sequence -
         (first.sequence < position.sequence ? SequenceNumber{} : position.sequence);
}

const MessageRange* find_range(const std::vector<MessageRange>& ranges, MessageId id) {
  const auto range = std::ranges::find_if(
      ranges, [id](const MessageRange& candidate) { return candidate.contains_message(id); });
  return range == ranges.end() ? nullptr : &*range;
}

/// Extends a range that ends at `added.first`, or else appends `added` and may evict the oldest.
void add_range(std::vector<MessageRange>& ranges, MessageRange added) {
  if (added.end <= added.first.sequence) return;
  for (MessageRange& range : ranges) {
    if (MessageId{range.first.stream, range.end} != added.first) continue;
    range.end = added.end;
    return;
  }
  if (ranges.size() >= kMaxStoredRangeCount) ranges.erase(ranges.begin());
  ranges.push_back(added);
}

MessageRange make_range(StreamBounds bounds, MessageId end) {
  return {{end.stream, bounds.begin}, end.sequence};
}

}  // namespace

void ReadingReceiver::handle_message(const UpHeader& header, SequenceNumber sequence,
                                     const Payload& payload, ControllerRecord& record) {
  const MessageId& position = record.position;
  if (sequence < position.sequence || sequence - position.sequence >= kMaxWindowSize ||
      !writes_.has_message_capacity()) {
    return;
  }
  reorder_buffer_[sequence] = {header, payload};
  while (const auto entry = reorder_buffer_.extract(position.sequence)) {
    store_message(entry.mapped(), record);
  }
}

std::optional<ClosedStream> ReadingReceiver::handle_request(const StreamRequest& request,
                                                            const StreamClock& clock,
                                                            ControllerRecord& record) {
  const MessageId first = request.first;
  auto closed = writes_.find_closed_stream(controller_, first.stream);
  // The row of a reopened stream is stale until the stream is closed again.
  const bool is_open = first.stream == record.position.stream;
  if (!is_open && closed && first < closed->end) return closed;
  if (!request.is_applicable(record.position)) return std::nullopt;

  const std::size_t skipped_count = count_skipped_messages(first, record.position, closed);
  if (skipped_count > 0 && request.follows_gap)
    writes_.stage_gap({controller_, first, skipped_count});
  StreamBounds& bounds = record.open_bounds;
  if (!is_open) {
    if (record.position != MessageId{}) {
      writes_.stage_closed_stream({controller_, record.position, bounds});
    }
    origin_ = {};
    record.clock_origin = clock.origin;
    bounds = closed ? closed->bounds : StreamBounds{};
    if (request.is_unordered) {
      bounds.ordered_end = std::min(bounds.ordered_end, first.sequence);
    } else {
      record.opened_at = std::max(get_successor(record.opened_at), context_.get_pump_time());
    }
  }
  if (is_open || !closed || first != closed->end) {
    if (is_open) {
      add_range(record.stored_ranges, make_range(bounds, record.position));
    } else if (closed) {
      add_range(record.stored_ranges, make_range(bounds, closed->end));
    }
    bounds.begin = first.sequence;
  }
  record.position = first;
  record.position_time = clock.head_time;
  reorder_buffer_.clear();
  writes_.stage_controller(controller_, record);
  return std::nullopt;
}

bool ReadingReceiver::handle_clock(const StreamClock& clock, ControllerRecord& record) {
  if (clock.now == Instant{}) return false;
  origin_.add_sample(clock.now, context_.clock.get_time());
  update_origin(record);
  return std::chrono::abs(to_unix_time(record.clock_origin) - to_unix_time(clock.origin)) >
         kMaxOriginError;
}

std::optional<MessageId> ReadingReceiver::find_backfill_id(const UpHeader& header,
                                                           const ControllerRecord& record) const {
  const MessageId id = backfill_.position;
  const bool is_in_open_stream = id.stream == record.position.stream && id >= record.position;
  if (id == MessageId{} || is_in_open_stream || !header.is_message() ||
      header.sequence_bits != truncate_sequence(id.sequence)) {
    return std::nullopt;
  }
  return id;
}

void ReadingReceiver::handle_backfill_message(const UpHeader& header, const Payload& payload,
                                              ControllerRecord& record) {
  if (!writes_.has_message_capacity()) return;
  const MessageId id = backfill_.position;
  StreamClock& clock = backfill_.clock;
  backfill_.position.sequence = id.sequence + 1;
  clock.head_time = expand_send_time(header.send_time_bits, clock.head_time);
  if (find_stored_range(id, record).contains_message(id)) return;
  // An old valve report says nothing about the valve's present position.
  if (header.type != SegmentType::kUpValve) {
    writes_.stage_message({.source = controller_,
                           .id = id,
                           .kind = MessageKind::kUnordered,
                           .payload = payload,
                           .sent_at = convert_send_time(clock.origin, clock.head_time)});
  }
  add_range(record.stored_ranges, {id, id.sequence + 1});
  writes_.stage_controller(controller_, record);
}

MessageRange ReadingReceiver::find_stored_range(MessageId first,
                                                const ControllerRecord& record) const {
  std::vector<MessageRange> ranges = record.stored_ranges;
  ranges.push_back(make_range(record.open_bounds, record.position));
  if (const auto closed = writes_.find_closed_stream(controller_, first.stream))
    ranges.push_back(make_range(closed->bounds, closed->end));
  MessageId end = first;
  while (const MessageRange* range = find_range(ranges, end)) end.sequence = range->end;
  return {first, end.sequence};
}

void ReadingReceiver::store_message(const BufferedMessage& message, ControllerRecord& record) {
  const bool is_ordered = record.position.sequence < record.open_bounds.ordered_end;
  MessageKind kind = is_ordered ? MessageKind::kApplication : MessageKind::kUnordered;
  // A valve report names its command, so its order does not matter.
  if (message.header.type == SegmentType::kUpValve) kind = MessageKind::kValve;
  const PumpTime sent_at = compute_send_time(message.header, record);
  if (kind != MessageKind::kValve && sent_at != PumpTime{})
    context_.demand.record_reading(controller_,
                                   std::chrono::floor<std::chrono::seconds>(to_unix_time(sent_at)),
                                   to_unix_time(context_.get_pump_time()) - to_unix_time(sent_at));
  // A refill can reopen a stream before its backfilled messages.
  if (find_range(record.stored_ranges, record.position) == nullptr) {
    writes_.stage_message({.source = controller_,
                           .id = record.position,
                           .kind = kind,
                           .payload = message.payload,
                           .sent_at = sent_at});
  }
  if (is_ordered) record.last_stored = record.position;
  record.position.sequence = record.position.sequence + 1;
  writes_.stage_controller(controller_, record);
}

PumpTime ReadingReceiver::compute_send_time(const UpHeader& header, ControllerRecord& record) {
  record.position_time = expand_send_time(header.send_time_bits, record.position_time);
  if (header.is_fresh) origin_.add_sample(Instant{record.position_time}, context_.clock.get_time());
  update_origin(record);
  return convert_send_time(record.clock_origin, record.position_time);
}

PumpTime ReadingReceiver::convert_send_time(PumpTime origin, Uptime uptime) const {
  // The uptime is rounded down.
  const Duration sent_at = to_unix_time(origin) + uptime + 500ms;
  const Duration now = context_.wall_clock.get_wall_time().time_since_epoch();
  // A time in the future shows that the wall clock was wrong then, or is wrong now.
  if (origin == PumpTime{} || sent_at > now + 2 * kMaxOriginError) return {};
  // The origin was stored while the wall clock was unset.
  const Duration earliest = kEarliestValidWallTime.time_since_epoch();
  if (sent_at < earliest && now >= earliest) return {};
  return to_pump_time(std::min(sent_at, now));
}

void ReadingReceiver::update_origin(ControllerRecord& record) const {
  record.clock_origin = origin_.estimate_origin(record.clock_origin, context_.clock.get_time(),
                                                context_.wall_clock.get_wall_time());
}

}  // namespace fieldmesh
