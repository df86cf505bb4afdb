#include "support/storage/message_store_model.h"

namespace fieldmesh {

bool MessageStoreModel::apply_action(MessageStore& store, Action action, std::size_t size) {
  switch (action) {
    case Action::kSend: {
      const auto payload = make_payload(outbox.size(), size);
      outbox.push_back({size, MessageState::kQueued});
      return store.append_outbox(kModelStream, MessageKind::kValve, payload, {}).has_value();
    }
    case Action::kAcknowledge:
    case Action::kFail: {
      const auto state =
          action == Action::kFail ? MessageState::kFailed : MessageState::kAcknowledged;
      if (size == 0 || first_queued == outbox.size()) return true;
      outbox[first_queued++].state = state;
      return store.complete_outbox(state);
    }
    case Action::kOpenStream:
      if (marks.full()) marks.erase(marks.begin());
      marks.push_back({{StreamId{inbox.size() << 8U | size}, to_sequence(size)}});
      next_id = marks[marks.size() - 1];
      return store.save_inbox_marks(marks);
    case Action::kReceive: {
      MessageId& mark = marks[marks.size() - 1];
      const auto payload = make_payload(inbox.size(), size);
      inbox.push_back({size, std::exchange(next_id, {next_id.stream, next_id.sequence + 1})});
      if (inbox.back().get_kind() != MessageKind::kValve) mark = next_id;
      store.release_inbox(store.get_last_inbox_cursor());
      return store.append_inbox(kModelPump, inbox.back().id, inbox.back().get_kind(), payload);
    }
    case Action::kSaveValve:
      valve_record.assign(make_payload(size, size % (ValveRecord::capacity() + 1)));
      return store.save_valve_record(valve_record);
  }
  return false;
}

std::string MessageStoreModel::find_difference(const MessageStore& store,
                                               std::size_t message_count) const {
  using std::ranges::equal;
  const OutboxRange range = store.get_outbox_range();
  if (range.end != to_sequence(outbox.size())) return "outbox end";
  if (range.first_queued != to_sequence(first_queued)) return "first queued message";
  if (range.oldest > range.first_queued) return "oldest message";
  if (store.get_last_inbox_cursor() != InboxCursor{inbox.size()}) return "last cursor";
  if (!equal(store.get_inbox_marks(), marks)) return "inbox marks";
  if (!equal(store.get_valve_record(), valve_record)) return "valve record";

  const std::size_t held_count = outbox.size() - to_underlying(range.oldest);
  for (auto index = outbox.size() - std::min(held_count, message_count); index < outbox.size();
       ++index) {
    const auto message = store.read_outbox(to_sequence(index));
    if (!message || message->id != MessageId{kModelStream, to_sequence(index)} ||
        message->state != outbox[index].state || message->kind != MessageKind::kValve ||
        !equal(message->payload, make_payload(index, outbox[index].size))) {
      return "outbox message " + std::to_string(index);
    }
  }
  constexpr std::size_t kMinHeldValveCount = 30;
  std::size_t application_count = 0;
  for (std::size_t age = 1; age <= std::min(inbox.size(), message_count); ++age) {
    const std::size_t index = inbox.size() - age;
    const bool may_be_evicted = inbox[index].get_kind() == MessageKind::kValve
                                    ? age > kMinHeldValveCount
                                    : ++application_count > kMinHeldApplicationCount;
    if (may_be_evicted) continue;
    const auto message = store.read_inbox(InboxCursor{index});
    if (!message || message->cursor != InboxCursor{index + 1} || message->id != inbox[index].id ||
        message->source != kModelPump || message->kind != inbox[index].get_kind() ||
        !equal(message->payload, make_payload(index, inbox[index].size))) {
      return "inbox message " + std::to_string(index);
    }
  }
  return store.read_inbox(InboxCursor{inbox.size()}) || store.read_outbox(range.end)
             ? "message past the end"
             : "";
}

}  // namespace fieldmesh
