#include "pump/reading_receiver.h"

#include <algorithm>

#include "pump/movement_tracker.h"

namespace fieldmesh {

ResumePoint ReadingReceiver::find_resume_point() {
  if (state_.order_boot_id == 0) return {state_.last_ordered};
  ResumePoint point{state_.last_ordered, {}};
  for (const ReadingRange& range : load_table().list_ranges()) {
    if (range.is_stored() || range.first.sequence > point.id.sequence) continue;
    if (range.is_awaited()) return {point.id};  // Only a page that covers it ends the wait.
    point.absent_end = std::max(point.absent_end, range.end);
  }
  return point;
}

void ReadingReceiver::start_session() {
  state_.request = {};
  reorder_buffer_.clear();
  is_running_boot_requested_ = false;
  times_.start_session();
}

void ReadingReceiver::handle_page(const InventoryPage& page, const ClockSample& clock) {
  RangeRequest& request = state_.request;
  if (page.number <= request.page_number) {
    if (is_running_boot_requested_) times_.handle_page_clock(clock);
    return;
  }
  MovementTracker::handle_page(page, record_);
  RangeClassifier classifier(context_, load_table(), controller_, !page.is_secondary);
  // The controller may have had the order that moves it here before or after this pump.
  if (page.number == 1 && !page.is_secondary) classifier.apply_state();
  SequenceNumber reconciled_end = request.position.sequence;
  if (page.is_resumed) {
    const ResumePoint point = find_resume_point();
    if (point.absent_end != kNoEnd) reconciled_end = point.id.sequence;
  }
  request.page_number = page.number;
  writes_.stage_controller(controller_, record_);
  // After a rollback of this disk, the controller may continue beyond what the disk has seen.
  if (page.begin > reconciled_end) {
    const SequenceNumber begin = request.position.sequence;
    return set_request(begin, {kUnknownStream, begin}, begin, false);
  }

  if (page.begin <= request.rescan_begin) request.rescan_begin = kNoEnd;
  if (page.is_last) state_.inventoried_at = context_.get_pump_time();
  if (page.evicted_series_tag == get_series_tag(state_.last_ordered.stream)) {
    state_.order_boot_id = record_.report.boot_id;
    state_.order_sequence = {};
  }
  std::vector<ListedRange> entries;
  for (const InventoryEntry& entry : page.entries) {
    const SequenceNumber begin = entries.empty() ? page.begin : entries.back().end;
    entries.push_back({entry, begin, times_.convert_send_time(entry.time)});
    if (entry.stream != kUnknownStream &&
        is_same_series(entry.stream, state_.last_ordered.stream)) {
      state_.order_boot_id = record_.report.boot_id;
      state_.order_sequence = begin;
    }
  }
  if (classifier.apply_page(page, entries)) writes_.stage_message_loss(controller_);
  for (const ListedRange& entry : entries) {
    if (!classifier.is_responsible(entry) ||
        !(entry.stream == kUnknownStream ? claim_entry(entry) : request_entry(entry, page))) {
      continue;
    }
    is_running_boot_requested_ = entry.is_running_boot && request.expects_message();
    if (is_running_boot_requested_) times_.handle_page_clock(clock);
    return;
  }
  set_request(page.get_end(), {kUnknownStream, page.get_end()}, page.get_end(), false);
}

bool ReadingReceiver::request_entry(const ListedRange& entry, const InventoryPage& page) {
  const bool is_standby = entry.is_standby && page.is_secondary;
  // An owner stores a standby's message again, so that its ordered readings are complete.
  const auto is_present = is_standby ? &ReadingRange::is_held : &ReadingRange::is_stored;
  const bool needs_acknowledgement = entry.is_queued || entry.is_standby != is_standby ||
                                     entry.holder != context_.identity.get_id();
  const std::vector<ReadingRange> parts =
      load_table().list_parts(entry.stream, entry.begin, entry.end);
  if (!parts.empty() && (parts.front().*is_present)()) {
    const auto absent = std::ranges::find_if_not(parts, is_present);
    if (absent == parts.end() && !needs_acknowledgement) return false;
    // The next page begins with the rest, and so gives its send time.
    const SequenceNumber end = parts.front().end;
    set_request(entry.begin, {entry.stream, end}, end,
                parts.front().state != RangeState::kUnordered);
    return true;
  }
  if (page.has_backlog && !is_standby && !entry.is_queued && !is_ordered(entry)) {
    state_.request.rescan_begin = std::min(state_.request.rescan_begin, entry.begin);
    return false;
  }
  const auto later = load_table().list_parts(entry.stream, entry.begin, kNoEnd);
  const auto stored = std::ranges::find_if(later, is_present);
  const SequenceNumber end = std::min(entry.is_open ? kNoEnd : entry.end,
                                      stored == later.end() ? kNoEnd : stored->first.sequence);
  set_request(entry.begin, {entry.stream, entry.begin}, end, is_standby || is_ordered(entry));
  state_.request.is_standby = is_standby;
  times_.start_range(entry);
  return true;
}

bool ReadingReceiver::claim_entry(const ListedRange& entry) {
  const auto is_absent = [&](const ReadingRange& range) {
    return !range.is_held() && range.state != RangeState::kMigrated &&
           clip_range(range, entry.begin, entry.end).get_count() > 0;
  };
  // Otherwise each later pump of the controller would report these messages as unverified.
  if (entry.holder != kNoNode || std::ranges::any_of(load_table().list_ranges(), is_absent))
    return false;
  set_request(entry.begin, {kUnknownStream, entry.end}, entry.end, false);
  return true;
}

bool ReadingReceiver::is_ordered(const ListedRange& entry) const {
  const MessageId last = state_.last_ordered;
  if (last == MessageId{}) return true;
  if (is_same_series(entry.stream, last.stream)) return entry.begin > last.sequence;
  // Boots do not overlap, so the running one follows every message that it has not shown.
  if (state_.order_boot_id != record_.report.boot_id) return entry.is_running_boot;
  return entry.begin >= state_.order_sequence;
}

void ReadingReceiver::set_request(SequenceNumber begin, MessageId position, SequenceNumber end,
                                  bool is_ordered) {
  RangeRequest& request = state_.request;
  request = {request.page_number, begin, position, end, is_ordered, request.rescan_begin};
  reorder_buffer_.clear();
  is_running_boot_requested_ = false;
}

void ReadingReceiver::handle_message(const UpHeader& header, SequenceNumber sequence,
                                     const Payload& payload) {
  const RangeRequest& request = state_.request;
  const SequenceNumber& position = request.position.sequence;
  if (sequence < position || sequence >= request.end || sequence - position >= kMaxWindowSize ||
      !writes_.has_message_capacity(controller_)) {
    return;
  }
  load_table();
  reorder_buffer_[sequence] = {header, payload};
  while (const auto entry = reorder_buffer_.extract(position)) store_message(entry.mapped());
}

void ReadingReceiver::store_message(const BufferedMessage& message) {
  RangeRequest& request = state_.request;
  const MessageId id = request.position;
  MessageKind kind = request.is_ordered ? MessageKind::kApplication : MessageKind::kUnordered;
  RangeState state = request.is_ordered ? RangeState::kStored : RangeState::kUnordered;
  if (request.is_standby) {
    kind = MessageKind::kStandby;
    state = RangeState::kStandby;
  }
  // A valve report names its command, so its order does not matter.
  if (message.header.type == SegmentType::kUpValve) kind = MessageKind::kValve;
  const PumpTime now = context_.get_pump_time();
  const auto [sent_at, sent_error, origin] = times_.take_send_time(message.header);
  if (kind != MessageKind::kValve && sent_at != PumpTime{}) {
    context_.demand.record_reading(controller_,
                                   std::chrono::floor<std::chrono::seconds>(to_unix_time(sent_at)),
                                   to_unix_time(now) - to_unix_time(sent_at), request.is_standby);
  }
  InboxMessage stored{.source = controller_,
                      .id = id,
                      .kind = kind,
                      .payload = message.payload,
                      .sent_at = sent_at,
                      .sent_error = sent_error};
  const auto parts = load_table().list_parts(id.stream, id.sequence, id.sequence + 1);
  const bool is_repeated_report =
      kind == MessageKind::kValve && std::ranges::any_of(parts, &ReadingRange::is_held);
  if (!parts.empty() && parts.front().state == RangeState::kStandby)
    record_standby_copy(parts.front());
  if (!is_repeated_report) writes_.stage_message(stored);
  request.position.sequence = id.sequence + 1;
  load_table().append_message({controller_, id, request.position.sequence, state,
                               context_.identity.get_id(), sent_at, sent_at, now, origin, origin});
  if (state == RangeState::kStored) {
    state_.last_ordered = id;
    state_.order_boot_id = record_.report.boot_id;
    state_.order_sequence = id.sequence;
  }
  writes_.stage_controller(controller_, record_);
}

void ReadingReceiver::record_standby_copy(const ReadingRange& copy) {
  if (!standby_copies_.empty() && standby_copies_.back().end == copy.first.sequence &&
      is_same_series(standby_copies_.back().first.stream, copy.first.stream)) {
    standby_copies_.back().end = copy.end;
    standby_copies_.back().last_sent_at = copy.last_sent_at;
  } else {
    standby_copies_.push_back(copy);
  }
}

void ReadingReceiver::discard_messages(std::span<const MessageId> ids) {
  RangeTable& table = load_table();
  for (const MessageId id : ids) {
    const auto copy = std::ranges::find_if(standby_copies_, [id](const ReadingRange& range) {
      return is_same_series(range.first.stream, id.stream) && range.first.sequence <= id.sequence &&
             id.sequence < range.end;
    });
    if (copy != standby_copies_.end()) {
      table.assign_range(clip_range(*copy, id.sequence, id.sequence + 1));
      continue;
    }
    // Nobody has missed the newest messages of an open range, which no pump has acknowledged.
    if (state_.request.end == kNoEnd && is_same_series(id.stream, state_.request.position.stream) &&
        id.sequence >= state_.request.begin) {
      table.erase_range(id.stream, id.sequence, id.sequence + 1);
    } else {
      table.assign_range({controller_,
                          id,
                          id.sequence + 1,
                          RangeState::kMissing,
                          context_.identity.get_id(),
                          {},
                          {},
                          context_.get_pump_time()});
    }
  }
}

void ReadingReceiver::handle_state_change(bool is_owner) {
  if (!load_table().depends_on_state()) return;
  const ReadingRange open_range = state_.open_range;
  const bool needs_rescan =
      RangeClassifier(context_, load_table(), controller_, is_owner).apply_state();
  if (needs_rescan) state_.request.rescan_begin = {};
  if (needs_rescan || state_.open_range != open_range)
    writes_.stage_controller(controller_, record_);
}

RangeTable& ReadingReceiver::load_table() {
  if (!table_) table_.emplace(writes_, controller_, state_.open_range);
  return *table_;
}

}  // namespace fieldmesh
