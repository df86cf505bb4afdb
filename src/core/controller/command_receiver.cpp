#include "core/controller/command_receiver.h"

#include <algorithm>
#include <utility>

namespace fieldmesh {
namespace {

const InboxMark* find_mark(const InboxMarks& marks, StreamId stream) {
  const InboxMark* mark = std::ranges::find(marks, stream, &InboxMark::stream);
  return mark == marks.end() ? nullptr : mark;
}

}  // namespace

MessageId CommandReceiver::get_position() const {
  const InboxMarks& marks = store_.get_inbox_marks();
  return marks.empty() ? InboxMark{} : marks[marks.size() - 1];
}

void CommandReceiver::start_session(MessageId first, std::optional<StreamId> anchor,
                                    std::optional<std::uint32_t> departure_bits) {
  departure_bits_ = departure_bits;
  first_requested_ = first;
  const bool may_reopen = !anchor || departure_bits == 0U || is_departure_stream(first.stream);
  InboxMarks marks = store_.get_inbox_marks();
  const InboxMark* mark = find_mark(marks, first.stream);
  if (may_reopen && mark != nullptr && first.stream != get_position().stream) {
    InboxMark* reopened = marks.begin() + (mark - marks.begin());
    std::rotate(reopened, reopened + 1, marks.end());
    if (!store_.save_inbox_marks(marks)) return;
    departure_bits_.reset();
  }
  // The reply is newer than the position, which cannot change without a session.
  handle_request({first, get_position(), anchor}, 0);
}

void CommandReceiver::handle_request(const StreamRequest& request, std::uint32_t timestamp) {
  first_requested_ = request.first;
  closed_end_ = find_closed_end(request);
  if (!closed_end_ && request.is_applicable(get_position()) && !move_position(request.first)) {
    return;
  }
  echo_ = timestamp;
  is_status_due_ = true;
}

bool CommandReceiver::is_segment_early(const DownHeader& header) const {
  if (!header.has_message_id()) return false;
  const SequenceNumber expected = get_position().sequence;
  const SequenceNumber sequence = expand_sequence(header.sequence_bits, expected);
  return sequence > expected || (sequence == expected && lacks_tag(header));
}

void CommandReceiver::handle_message(const DownHeader& header, MessageId id,
                                     const Payload& payload) {
  const MessageId position = get_position();
  if (header.type == SegmentType::kDownMessageTag) {
    if (id != position || payload.size() != kMessageTagBytes) return;
    Reader reader(payload);
    tag_ = read_message_tag(reader);
    tagged_id_ = id;
    return;
  }
  if (id == position && lacks_tag(header)) return;
  if (id > position || (id == position && !store_message(header, id, payload))) return;
  echo_ = header.timestamp;
  is_status_due_ = true;
}

UpControl CommandReceiver::take_status() {
  is_status_due_ = false;
  const InboxMark* mark = find_mark(store_.get_inbox_marks(), get_position().stream);
  UpControl control{.status =
                        StreamStatus{mark != nullptr ? *mark : InboxMark{}, std::exchange(echo_, 0),
                                     std::exchange(closed_end_, std::nullopt)}};
  if (!store_.sync_loaded_state()) {
    // A power loss may still undo the marks, so the status acknowledges nothing new.
    InboxMark& position = control.status->position;
    if (position.stream == first_requested_.stream) {
      position.sequence = std::min(position.sequence, first_requested_.sequence);
      position.begin = std::min(position.begin, position.sequence);
    }
    control.status->closed_end.reset();
  }
  if (!valve_.get_close_time()) control.closed_valve_version = valve_.get_version();
  return control;
}

std::optional<InboxMark> CommandReceiver::find_closed_end(const StreamRequest& request) const {
  const StreamId open_stream = get_position().stream;
  if (request.first.stream == open_stream) return std::nullopt;
  const InboxMarks& marks = store_.get_inbox_marks();
  if (const InboxMark* mark = find_mark(marks, request.first.stream)) return *mark;
  if (!request.anchor || *request.anchor == open_stream) return std::nullopt;
  // The streams of other pumps supersede none of this one's.
  if (follows_departure(request.first.stream, *request.anchor)) return std::nullopt;
  // One of the two disks has been restored or replaced. Failing the stream's commands is safer
  // than applying them a second time or after later ones.
  const bool is_superseded = request.first.stream < open_stream;
  const bool may_be_evicted = marks.full() && request.first < std::ranges::max(marks);
  if (is_superseded || may_be_evicted) return InboxMark{{request.first.stream, {}}};
  return std::nullopt;
}

bool CommandReceiver::follows_departure(StreamId stream, StreamId anchor) const {
  // `departure_bits_` has only the low half of the id. An anchor or a mark supplies the rest.
  const auto precedes_stream = [&](StreamId id) { return is_departure_stream(id) && id < stream; };
  return departure_bits_ == 0U || precedes_stream(anchor) ||
         std::ranges::any_of(store_.get_inbox_marks(), precedes_stream, &InboxMark::stream);
}

bool CommandReceiver::move_position(MessageId position) {
  InboxMarks marks = store_.get_inbox_marks();
  move_last_mark(marks, position);
  marks[marks.size() - 1].begin = position.sequence;
  if (!store_.save_inbox_marks(marks)) return false;
  departure_bits_.reset();
  return true;
}

bool CommandReceiver::lacks_tag(const DownHeader& header) const {
  return header.type == SegmentType::kDownTaggedApplication && tagged_id_ != get_position();
}

bool CommandReceiver::store_tagged_message(MessageId id, const Payload& payload) {
  // A pump deduplicates requests too, but only those on its own disk.
  if (tag_ != MessageTag{} && store_.has_message_tag(tag_)) {
    InboxMarks marks = store_.get_inbox_marks();
    move_last_mark(marks, {id.stream, id.sequence + 1});
    return store_.save_inbox_marks(marks);
  }
  if (!store_.append_tagged_inbox(context_.pump_id, id, tag_, payload)) return false;
  context_.observer.on_inbox_changed();
  return true;
}

bool CommandReceiver::store_message(const DownHeader& header, MessageId id,
                                    const Payload& payload) {
  if (header.type == SegmentType::kDownTaggedApplication) return store_tagged_message(id, payload);
  if (!store_.append_inbox(context_.pump_id, id, MessageKind::kApplication, payload)) return false;
  context_.observer.on_inbox_changed();
  return true;
}

}  // namespace fieldmesh
