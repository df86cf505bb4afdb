#pragma once

#include "core/base/types.h"
#include "core/message.h"

namespace fieldmesh {

struct Settings;

/// Events that a node reports to its host. A handler must not call back into the node.
class Observer {
 public:
  /// The node durably adopted a key. Also reported once at start, for the stored key.
  virtual void on_epoch_adopted(Epoch /*epoch*/, const KeyCommitment& /*commitment*/) {}
  /// The node stopped accepting frames under the keys of `epoch`.
  virtual void on_epoch_retired(Epoch /*epoch*/) {}
  /// The node durably learned that `id` is revoked.
  virtual void on_revocation(NodeId /*id*/) {}
  /// These two report work on revoked ids in RAM, which a simulator cannot infer from the Platform:
  /// summarizing the ids of the stored orders, and enumerating ids for a digest.
  virtual void on_ids_loaded(std::size_t /*id_count*/) {}
  virtual void on_ids_scanned(std::size_t /*id_count*/) {}
  /// The controller gained or lost the route to its pump.
  virtual void on_route_changed(bool /*is_reachable*/) {}
  /// The durable inbox has new messages.
  virtual void on_inbox_changed() {}
  /// A sent message became kAcknowledged or kFailed. May be repeated after a restart.
  virtual void on_message_completed(NodeId /*destination*/, MessageId /*id*/,
                                    MessageState /*state*/) {}
  /// A controller's valve must open or close now. It is closed at every start.
  virtual void on_valve_changed(bool /*is_open*/) {}
  /// A controller durably stored new settings. Also reported once at start, for the stored ones.
  virtual void on_settings_changed(const Settings& /*settings*/) {}
  /// A pump durably recorded what `controller` did with the valve command `id`.
  virtual void on_valve_reported(NodeId /*controller*/, MessageId /*id*/) {}
  /// The update flash durably holds the whole verified image with this serial.
  virtual void on_image_stored(std::uint32_t /*serial*/) {}

  // Audit events, from which a host can check the revocation and retirement rules.

  /// A frame from `neighbor` was accepted under a key of `epoch`.
  virtual void on_frame_accepted(NodeId /*neighbor*/, Epoch /*epoch*/) {}
  /// A packet or receipt, relayed or the node's own, was handed to the radio.
  virtual void on_packet_forwarded(NodeId /*origin*/, NodeId /*destination*/, NodeId /*next_hop*/) {
  }
  /// The key with `commitment` was wrapped for `neighbor`.
  virtual void on_key_wrapped(NodeId /*neighbor*/, const KeyCommitment& /*commitment*/) {}

  // Trace events, from which a host can follow a confirmation or a summary hop by hop. `origin` and
  // `serial` identify a packet.

  /// A packet, relayed or the node's own, entered the packet queue.
  virtual void on_packet_queued(NodeId /*origin*/, std::uint8_t /*serial*/, ByteView /*segment*/) {}
  virtual void on_packet_received(NodeId /*origin*/, std::uint8_t /*serial*/,
                                  ByteView /*segment*/) {}
  /// A pump learned that `controller` holds the state of `epoch`.
  virtual void on_state_confirmed(NodeId /*controller*/, Epoch /*epoch*/) {}
  /// A pump signed or received the summary in which `pump` completes a rotation.
  virtual void on_rotation_completed(NodeId /*pump*/) {}

 protected:
  ~Observer() = default;
};

}  // namespace fieldmesh
