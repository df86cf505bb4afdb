#pragma once

#include <algorithm>

#include "core/mesh.h"
#include "core/node.h"
#include "core/storage/page_map.h"
#include "core/transport/state_confirmation.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// Joins a Mesh and a transport: what ControllerNode and PumpNode have in common.
template <typename MeshMemoryType, typename Transport>
class BasicNode : public Node, private NetworkClient {
 public:
  BasicNode(const BasicNode&) = delete;
  BasicNode& operator=(const BasicNode&) = delete;

  void handle_frame(const ReceivedFrame& frame) final { mesh_.handle_frame(frame); }
  void handle_transmit_result(const TransmitResult& result) final {
    mesh_.handle_transmit_result(result);
  }
  Instant run_timers() final {
    // The mesh transmits what the transport has queued, which may make room for more.
    transport_.run_timers();
    const Instant mesh_deadline = mesh_.run_timers();
    return std::min(mesh_deadline, transport_.get_deadline());
  }

  tl::expected<MessageId, SendError> send_message(NodeId destination, ByteView payload) final {
    return transport_.send_message(destination, payload);
  }
  MessageState get_message_state(NodeId destination, MessageId id) const final {
    return transport_.get_message_state(destination, id);
  }
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const final {
    return transport_.read_inbox(cursor);
  }

  RevocationLog::Result submit_order(ByteView order) final { return mesh_.submit_order(order); }
  Replicas poll_replicas() final { return mesh_.poll_replicas(); }
  NodeStatus get_status() const final {
    return {mesh_.get_status(), transport_.get_queued_count(), transport_.get_last_inbox_cursor()};
  }
  std::optional<StoredOrder> find_assignment_order() const final {
    return revocations_.find_assignment_order();
  }
  const RevocationLog* find_revocation_log() const final { return &revocations_; }
  Updater* find_updater() final { return mesh_.find_updater(); }
  const RevocationLog& get_revocation_log() const { return revocations_; }

 protected:
  PowerSupply& get_power_supply() { return mesh_.get_power_supply(); }
  /// `make_transport` takes a TransportContext and the logical Flash. `floor` is the highest
  /// state that the node's stores outside its flash record.
  template <typename Factory, typename... MemoryArguments>
  BasicNode(const Platform& platform, const Identity& identity, const MeshSettings& settings,
            Observer& observer, Factory make_transport, const StateFloor& floor = {},
            MemoryArguments... memory_arguments)
      : identity_(identity),
        pages_(platform.flash),
        revocations_(pages_, platform.crypto, identity_.root_key, observer, floor,
                     platform.state_search),
        mesh_memory_(memory_arguments...),
        mesh_({platform.clock, platform.entropy, platform.crypto, pages_, platform.radio,
               platform.update},
              identity_, settings, mesh_memory_.get_tables(), revocations_, *this, observer),
        transport_(make_transport({platform.clock, platform.entropy, platform.crypto, identity_,
                                   revocations_, mesh_, observer},
                                  pages_)) {}
  ~BasicNode() = default;

  Transport& get_transport() { return transport_; }
  const Transport& get_transport() const { return transport_; }

 private:
  bool is_segment_early(ByteView segment) const final {
    return transport_.is_segment_early(segment);
  }
  void handle_segment(NodeId origin, ByteView segment) final {
    transport_.handle_segment(origin, segment);
  }
  bool merge_segment(NodeId destination, ByteBuffer<kMaxSegmentBytes>& segment) final {
    return transport_.merge_segment(destination, segment);
  }
  bool supersedes_segment(ByteView later, ByteView earlier) const final {
    return is_segment_superseded(earlier, later);
  }
  bool combine_segments(Segment& source, Segment& target) final {
    return move_confirmations(source, target);
  }
  void handle_receipt(NodeId origin, const Receipt& receipt) final {
    transport_.handle_receipt(origin, receipt);
  }
  void handle_state_change() final { transport_.handle_state_change(); }
  void handle_key_adoption(bool is_awaiting_final_key) final {
    transport_.handle_key_adoption(is_awaiting_final_key);
  }

  Identity identity_;
  PageMap pages_;
  RevocationLog revocations_;
  MeshMemoryType mesh_memory_;
  Mesh mesh_;
  Transport transport_;
};

}  // namespace fieldmesh
