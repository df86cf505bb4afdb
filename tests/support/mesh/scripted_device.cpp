#include "support/mesh/scripted_device.h"

#include "core/routing/route_check.h"

#include "core/epoch/order_messages.h"
#include "core/epoch/status_message.h"

namespace fieldmesh::test {

ScriptedDevice::ScriptedDevice(TestMesh& test_mesh, NodeId node_id)
    : TestDevice(test_mesh, node_id),
      environment_(get_platform(), identity, mesh.settings, *this),
      links_(environment_, *this),
      handshake_(environment_, links_, statuses_),
      initial_state_(RevocationLog(flash, mesh.crypto, identity.root_key, *this).get_state()) {
  links_.keys.current.push_back(
      bind_key(mesh.crypto, Epoch{0}, initial_state_.digest, identity.initial_epoch_key));
  links_.scheduler.add_source(handshake_, TrafficClass::kControl);
}

void ScriptedDevice::request_session(NodeId peer_id) {
  handshake_.request_session(peer_id, kTestSnrDb, LinkDemand::kRequired, std::nullopt);
}

FrameBuffer ScriptedDevice::seal_frame(NodeId receiver_id, FrameType type, ByteView payload) {
  return links_.cipher.seal_frame(*find_session(receiver_id), type, payload);
}

KeyCommitment ScriptedDevice::send_offer(NodeDevice& receiver, ByteView order) {
  const RevocationLog& log = receiver.get_revocation_log();
  const auto head = parse_order_head(order);
  const RevocationState state =
      head && head->chunk_count == 1 ? log.preview_state(*head) : log.get_state();
  if (head) broadcast_head(receiver, order);
  const EpochKey key =
      generate_key(mesh.crypto, mesh.entropy, state, KeyOrigin::kHandOver, kNoKeyId);
  offer_key(receiver, state, key);
  return key.commitment;
}

void ScriptedDevice::broadcast_head(NodeDevice& receiver, ByteView order) {
  const OrderId order_id = parse_order_head(order).value().id;
  const Epoch epoch{to_underlying(receiver.get_status().state.epoch) + 1};
  receiver.receive_frame(encode_order_broadcast(id, {epoch, {order_id, 0}, order}));
}

void ScriptedDevice::offer_key(NodeDevice& receiver, const RevocationState& state,
                               const EpochKey& key) {
  KeyOffer offer{.epoch = state.epoch, .commitment = key.commitment};
  offer.wraps.push_back({get_short_id(receiver.id),
                         wrap_key(mesh.crypto, find_session(receiver.id)->session.pairwise_key,
                                  {id, receiver.id, state, key.commitment}, key.key)});
  receiver.receive_frame(encode_key_offer(id, offer));
}

void ScriptedDevice::handle_frame(const ReceivedFrame& received) {
  const auto frame = parse_frame(received.bytes);
  if (!frame) return;
  if (is_handshake(frame->header.type)) {
    handshake_.handle_frame(*frame, received.snr_db, received.received_at);
    return handle_link_events();
  }
  Neighbor* sender = find_session(frame->header.source);
  const bool is_packet = frame->header.type == FrameType::kPacket;
  if (sender == nullptr || (!is_packet && frame->header.type != FrameType::kStatus)) return;
  const auto opened = links_.cipher.open_frame(*sender, *frame);
  if (!opened) return;
  if (is_packet) return handle_packet(*sender, parse_packet(opened->payload).value());
  const auto status = parse_status(opened->payload);
  if (status) received_restart_radius = status->restart_radius;
  if (status && status->is_query) querying_neighbors_.insert(sender->index);
}

void ScriptedDevice::handle_packet(Neighbor& sender, const Packet& packet) {
  const auto request = parse_route_check_request(packet.body);
  if (!request) return received_packets.push_back(packet);
  // Its routes lead to no real pump, and silence would make the sender distrust it.
  const Packet refusal{.kind = PacketKind::kDownward,
                       .origin = packet.destination,
                       .destination = packet.origin,
                       .body = encode_route_check_refusal(request->nonce)};
  refusals_.emplace_back(sender.index, refusal);
}

void ScriptedDevice::handle_transmit_result(const TransmitResult& result) {
  Neighbor* neighbor = links_.transmitter.complete_transmit(result);
  if (is_sending_handshake_) handshake_.handle_transmit_result(neighbor, result);
}

Instant ScriptedDevice::run_timers() {
  if (!links_.scheduler.is_idle()) return kNever;
  const Instant deadline = links_.scheduler.start_next_transmission(Readiness::kReconciled);
  is_sending_handshake_ = !links_.scheduler.is_idle();
  if (!is_sending_handshake_ && !querying_neighbors_.empty())
    transmit_status(links_.neighbors[*querying_neighbors_.begin()]);
  if (links_.scheduler.is_idle() && !refusals_.empty()) {
    const auto [index, refusal] = refusals_.back();
    refusals_.pop_back();
    links_.send_frame(links_.neighbors[index], FrameType::kPacket, encode_packet(refusal));
  }
  return deadline;
}

void ScriptedDevice::handle_link_events() {
  while (const auto event = links_.neighbors.pop_event()) {
    if (event->has_session()) ++started_session_count;
    querying_neighbors_.erase(event->index);
  }
}

void ScriptedDevice::transmit_status(Neighbor& neighbor) {
  querying_neighbors_.erase(neighbor.index);
  const EpochKey& key = get_initial_key();
  StatusMessage status{.snr_db = kTestSnrDb, .digest = initial_state_.digest};
  status.key = {key.commitment,
                wrap_key(mesh.crypto, neighbor.session.pairwise_key,
                         {id, neighbor.id, initial_state_, key.commitment}, key.key)};
  links_.send_frame(neighbor, FrameType::kStatus, encode_status(status));
}

}  // namespace fieldmesh::test
