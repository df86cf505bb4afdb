#include "harness/history.h"

#include <algorithm>

#include "core/wire/codec.h"
#include "crypto/host_crypto.h"

namespace fieldmesh::harness {
namespace {

static_assert(sizeof(HistoryEvent) == 32);

std::uint64_t compute_digest(ByteView payload) {
  return Reader(HostCrypto().compute_hash({payload})).read_u64();
}

}  // namespace

void History::record_send(ScenarioTime time, const Offer& offer, MessageId id) {
  append_event(make_send_event(time, offer));
  track_message(make_key(offer.node, field_.get_id(offer.destination), id), offer.number);
}

void History::record_refusal(ScenarioTime time, const Offer& offer, std::string_view reason) {
  HistoryEvent event = make_send_event(time, offer);
  event.type = EventType::kRefuse;
  event.detail = reasons_.intern_value(std::string(reason));
  append_event(event);
}

void History::record_unconfirmed_send(ScenarioTime time, const Offer& offer) {
  HistoryEvent event = make_send_event(time, offer);
  event.is_unconfirmed = true;
  append_event(event);
  unconfirmed_.emplace(offer.number, offer.node);
}

void History::record_delivery(ScenarioTime time, NodeIndex node, const InboxMessage& message) {
  if (message.kind == MessageKind::kValve) return;
  const MessageNumber number = parse_message_number(message.payload);
  append_event({.time = time,
                .type = EventType::kDeliver,
                .is_unordered = message.kind == MessageKind::kUnordered,
                .is_standby = message.kind == MessageKind::kStandby,
                .node = node,
                .peer = message.source,
                .value = number,
                .detail = compute_digest(message.payload)});
  if (const auto entry = unconfirmed_.extract(number)) {
    track_message(make_key(entry.mapped(), field_.get_id(node), message.id), number);
  }
}

void History::record_completion(ScenarioTime time, NodeIndex node, NodeId destination, MessageId id,
                                MessageState state) {
  if (state == MessageState::kUnknown || state == MessageState::kQueued) return;
  const MessageKey key = make_key(node, destination, id);
  if (const auto entry = pending_.extract(key)) {
    const EventType type = state == MessageState::kFailed ? EventType::kFail : EventType::kAck;
    append_event({.time = time,
                  .type = type,
                  .is_unordered = state == MessageState::kUnordered,
                  .node = node,
                  .peer = destination,
                  .value = entry.mapped()});
  } else {
    unmatched_completions_.try_emplace(key, time, state);
  }
}

void History::record_submit(ScenarioTime time, NodeIndex node, std::span<const NodeId> revoked) {
  std::vector<NodeId> ids(revoked.begin(), revoked.end());
  std::erase_if(ids, [this](NodeId id) { return past_.contains_id(id); });
  const std::uint32_t list_index = id_lists_.intern_value(ids);
  append_event({.time = time, .type = EventType::kSubmit, .node = node, .value = list_index});
}

void History::record_revocation(ScenarioTime time, NodeIndex node, NodeId revoked) {
  if (past_.contains_id(revoked)) return;
  if (open_revocation_.empty() || events_.back().node != node || events_.back().time != time) {
    append_event({.time = time, .type = EventType::kRevocation, .node = node});
  }
  open_revocation_.push_back(revoked);
}

void History::record_epoch(ScenarioTime time, NodeIndex node, Epoch epoch,
                           ByteView key_commitment) {
  append_event({.time = time,
                .type = EventType::kEpoch,
                .node = node,
                .value = to_underlying(epoch),
                .detail = Reader(key_commitment).read_u64()});
}

void History::record_retirement(ScenarioTime time, NodeIndex node, Epoch epoch) {
  append_event(
      {.time = time, .type = EventType::kRetire, .node = node, .value = to_underlying(epoch)});
}

void History::record_route(ScenarioTime time, NodeIndex node, bool is_reachable) {
  append_event({.time = time, .type = EventType::kRoute, .node = node, .value = is_reachable});
}

void History::record_fault(ScenarioTime time, std::size_t step_index) {
  append_event(
      {.time = time, .type = EventType::kFault, .value = static_cast<std::uint32_t>(step_index)});
}

std::vector<std::pair<NodeId, MessageId>> History::list_pending(NodeIndex node) const {
  std::vector<std::pair<NodeId, MessageId>> messages;
  for (auto entry = pending_.lower_bound({node, {}, {}}); entry != pending_.end(); ++entry) {
    const auto& [sender, destination, id] = entry->first;
    if (sender != node) break;
    messages.emplace_back(destination, id);
  }
  return messages;
}

void History::sort_events() {
  close_revocation();
  const auto unsorted = events_.begin() + static_cast<std::ptrdiff_t>(sorted_count_);
  std::ranges::stable_sort(unsorted, events_.end(), {}, &HistoryEvent::time);
  std::ranges::inplace_merge(events_, unsorted, {}, &HistoryEvent::time);
  sorted_count_ = events_.size();
}

HistoryEvent History::make_send_event(ScenarioTime time, const Offer& offer) const {
  return {.time = time,
          .type = EventType::kSend,
          .kind = offer.kind,
          .node = offer.node,
          .peer = field_.get_id(offer.destination),
          .value = offer.number,
          .detail = compute_digest(offer.payload)};
}

void History::track_message(const MessageKey& key, MessageNumber number) {
  pending_[key] = number;
  if (const auto entry = unmatched_completions_.extract(key)) {
    const auto& [node, destination, id] = key;
    record_completion(entry.mapped().first, node, destination, id, entry.mapped().second);
  }
}

void History::append_event(const HistoryEvent& event) {
  close_revocation();
  events_.push_back(event);
}

void History::close_revocation() {
  if (open_revocation_.empty()) return;
  std::ranges::sort(open_revocation_);
  events_.back().value = id_lists_.intern_value(open_revocation_);
  open_revocation_.clear();
}

}  // namespace fieldmesh::harness
