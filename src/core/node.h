// One node of the mesh, as its host drives it. ControllerNode and PumpNode implement it.
//
// A node is single-threaded and never calls its host except through Platform and Observer. After
// construction and after every non-const call, the host calls run_timers(), and calls it again
// no later than the instant that it returned.
//
// See docs/architecture.md.
#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "core/identity/identity.h"
#include "core/mesh_status.h"
#include "core/message.h"
#include "core/network.h"
#include "core/observer.h"
#include "core/platform/platform.h"

namespace fieldmesh {

class Updater;

struct NodeStatus {
  MeshStatus mesh;
  /// Messages in the outbox that are neither acknowledged nor failed.
  std::size_t queued_message_count = 0;
  InboxCursor last_inbox_cursor{};
};

class Node {
 public:
  virtual void handle_frame(const ReceivedFrame& frame) = 0;
  virtual void handle_transmit_result(const TransmitResult& result) = 0;
  /// Does the work that is due and returns the next deadline, which may already have passed. The
  /// host then delivers waiting frames first.
  [[nodiscard]] virtual Instant run_timers() = 0;

  /// Returns once the message is in the durable outbox. On a controller, the pump in the identity
  /// stands for the current pump.
  [[nodiscard]] virtual tl::expected<MessageId, SendError> send_message(NodeId destination,
                                                                        ByteView payload) = 0;
  virtual MessageState get_message_state(NodeId destination, MessageId id) const = 0;
  /// Returns the first durably stored message after `cursor`.
  virtual std::optional<InboxMessage> read_inbox(InboxCursor cursor) const = 0;
  /// Reports that a client has read the inbox up to `cursor`; a restart forgets it. A controller
  /// evicts only released application messages, and stops acknowledging when the others fill its
  /// inbox. A pump evicts none.
  virtual void release_inbox(InboxCursor /*cursor*/) {}

  /// Hands over a whole encoded order. The outcome is kApplied or kRedundant.
  [[nodiscard]] virtual RevocationLog::Result submit_order(ByteView order) = 0;
  /// Returns the replicas that are known so far. Polling makes the node ask its neighbours.
  virtual Replicas poll_replicas() { return {}; }
  virtual NodeStatus get_status() const = 0;
  /// As in RevocationLog.
  virtual std::optional<StoredOrder> find_assignment_order() const { return std::nullopt; }
  /// Returns nullptr if the node stores no orders.
  virtual const RevocationLog* find_revocation_log() const { return nullptr; }
  /// Returns nullptr if the node has no update flash.
  virtual Updater* find_updater() { return nullptr; }

 protected:
  ~Node() = default;
};

}  // namespace fieldmesh
