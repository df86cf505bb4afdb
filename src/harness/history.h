// The record of what clients and operators observed.
#pragma once

#include <map>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "harness/intern_table.h"
#include "harness/past_revocations.h"
#include "harness/workload.h"

namespace fieldmesh::harness {

enum class EventType : std::uint8_t {
  kSend,
  kRefuse,
  kDeliver,
  kAck,
  kFail,
  kSubmit,
  kRevocation,
  kEpoch,
  kRetire,
  kRoute,
  kFault,
};

/// 32 bytes, because a run has millions.
struct HistoryEvent {
  ScenarioTime time{};
  EventType type{};
  TrafficKind kind{};
  /// kSend: the node stopped before it answered.
  bool is_unconfirmed : 1 = false;
  /// kDeliver and kAck: the destination stored the message as MessageKind::kUnordered.
  bool is_unordered : 1 = false;
  /// kDeliver: the destination stored the message as MessageKind::kStandby.
  bool is_standby : 1 = false;
  NodeIndex node = 0;
  /// The destination, or the source of a kDeliver.
  NodeId peer{};
  /// By type: a message number, an index of an id list, an epoch, a boolean or a step index.
  std::uint32_t value = 0;
  /// By type: a payload digest, an index of a refusal reason or a key id.
  std::uint64_t detail = 0;
};

/// Events may be recorded out of time order. Those with equal times keep their recording order.
/// Not thread-safe.
class History {
 public:
  /// No event lists the ids of `past`.
  History(const Field& field, const PastRevocations& past) : field_(field), past_(past) {}

  /// `time` must not be later than the message's delivery: in real time, pass that of the request.
  void record_send(ScenarioTime time, const Offer& offer, MessageId id);
  void record_refusal(ScenarioTime time, const Offer& offer, std::string_view reason);
  /// The node stopped before it answered. The event is written as a send if the message is ever
  /// delivered, and otherwise as a refusal.
  void record_unconfirmed_send(ScenarioTime time, const Offer& offer);
  /// Ignores messages of MessageKind::kValve.
  void record_delivery(ScenarioTime time, NodeIndex node, const InboxMessage& message);
  /// Takes the arguments of Observer::on_message_completed(), and ignores repetitions.
  void record_completion(ScenarioTime time, NodeIndex node, NodeId destination, MessageId id,
                         MessageState state);
  /// The node accepted the order, as applied or redundant. `revoked` is SignedOrder::ids.
  void record_submit(ScenarioTime time, NodeIndex node, std::span<const NodeId> revoked);
  /// Consecutive calls for one node and time form one event.
  void record_revocation(ScenarioTime time, NodeIndex node, NodeId revoked);
  void record_epoch(ScenarioTime time, NodeIndex node, Epoch epoch, ByteView key_commitment);
  void record_retirement(ScenarioTime time, NodeIndex node, Epoch epoch);
  void record_route(ScenarioTime time, NodeIndex node, bool is_reachable);
  /// Called by ScenarioRun::take_step().
  void record_fault(ScenarioTime time, std::size_t step_index);

  /// Returns the destination and id of each message that `node` accepted and has not completed.
  std::vector<std::pair<NodeId, MessageId>> list_pending(NodeIndex node) const;

  /// Must precede the getters after any recording.
  void sort_events();
  const std::vector<HistoryEvent>& get_events() const { return events_; }
  const std::vector<NodeId>& get_revoked_ids(const HistoryEvent& event) const {
    return id_lists_.get_value(event.value);
  }
  const std::string& get_refusal_reason(const HistoryEvent& event) const {
    return reasons_.get_value(event.detail);
  }

 private:
  using MessageKey = std::tuple<NodeIndex, NodeId, MessageId>;  // Sender, destination, id.

  /// A controller sends to the pump of its identity, whichever pump it has been assigned to.
  MessageKey make_key(NodeIndex sender, NodeId destination, MessageId id) const {
    return {sender, field_.is_pump(sender) ? destination : field_.get_node(sender).pump_id, id};
  }
  HistoryEvent make_send_event(ScenarioTime time, const Offer& offer) const;
  void track_message(const MessageKey& key, MessageNumber number);
  void append_event(const HistoryEvent& event);
  void close_revocation();

  const Field& field_;
  const PastRevocations& past_;
  std::vector<HistoryEvent> events_;
  std::size_t sorted_count_ = 0;
  InternTable<std::vector<NodeId>> id_lists_;
  InternTable<std::string> reasons_;
  std::vector<NodeId> open_revocation_;  // The ids of the last event, until they are interned.
  std::map<MessageKey, MessageNumber> pending_;
  /// The id of an unconfirmed message is known only at its delivery, which may be recorded after
  /// its completion.
  std::map<MessageNumber, NodeIndex> unconfirmed_;
  std::map<MessageKey, std::pair<ScenarioTime, MessageState>> unmatched_completions_;
};

}  // namespace fieldmesh::harness
