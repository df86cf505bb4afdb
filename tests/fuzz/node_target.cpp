// The whole receive path of a pump and of two controllers, beside an insider with real keys.
//
// An input is a power mode byte and a list of steps: action 1, node 1, argument 1, size 1, data.
// NodeDevice checks the revocation rules, TestMesh detects busy loops, and AuditingCrypto detects
// a repeated nonce.
#include "core/update/activation.h"
#include "core/update/updater.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sparse_flash.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::fuzz {
namespace {

using test::NodeDevice;

constexpr int kMaxStepCount = 40;
constexpr NodeId kRelayId{2};
constexpr NodeId kLeafId{3};
constexpr NodeId kInsiderId{4};

enum class Action : std::uint8_t {
  kAdvanceTime,
  kSendRawFrame,
  kReplayFrame,      // A recorded frame, XORed with the data.
  kSendSealedFrame,  // The argument is the frame type.
  kSendBeacon,       // The argument is the source id.
  kSendOffer,
  kMutatePlaintext,  // XORs the data into a later plaintext, which may be an end-to-end one.
  kSubmitOrder,
  kSendMessage,
  kOpenValve,
  kRestartNode,
  kRekeySession,
  kDropFrames,      // The argument is the frame type.
  kBroadcastChunk,  // The data is the source id, the chunk index and a mask for the frame's body.
  kSendWakeFrame,   // The data is a mask for the body.
  kSendPing,
  kMoveController,  // The argument selects the controller and its new pump.
  kStageUpdate,  // The argument is the serial. An odd one gives an activation of the previous one.
  kDropLinkFrames,  // Only the frozen frames of updates still arrive.
  kCount,
};

void xor_bytes(MutableByteView bytes, ByteView mask) {
  for (std::size_t index = 0; index < std::min(bytes.size(), mask.size()); ++index)
    bytes[index] ^= mask[index];
}

void xor_body(FrameBuffer& frame, ByteView mask) {
  xor_bytes(MutableByteView(frame).last(parse_frame(frame).value().body.size()), mask);
}

class NodeRun {
 public:
  explicit NodeRun(PowerMode power_mode) {
    mesh_.settings.power_mode = power_mode;
    nodes_ = {&mesh_.add_device<NodeDevice>(test::kMeshPumpId),
              &mesh_.add_device<NodeDevice>(kRelayId, {test::kMeshPumpId}),
              &mesh_.add_device<NodeDevice>(kLeafId, {kRelayId})};
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index]->update_platform.flash = &update_flashes_[index];
      nodes_[index]->restart_node();
    }
    insider_ =
        &mesh_.add_device<test::ScriptedDevice>(kInsiderId, {test::kMeshPumpId, kRelayId, kLeafId});
    for (const NodeDevice* node : nodes_) insider_->request_session(node->id);
    mesh_.run_for(8s);
  }

  void run_step(Reader& reader) {
    const auto action = static_cast<Action>(reader.read_u8() % to_underlying(Action::kCount));
    NodeDevice& node = *nodes_[reader.read_u8() % nodes_.size()];
    const std::uint8_t argument = reader.read_u8();
    const ByteView data = reader.read_view(reader.read_u8());
    const NodeId controller_id = argument % 2 == 0 ? kRelayId : kLeafId;
    switch (action) {
      case Action::kSendRawFrame:
        node.receive_frame(data);
        break;
      case Action::kReplayFrame:
        replay_frame(node, argument, data);
        break;
      case Action::kSendSealedFrame:
        send_sealed_frame(node, FrameType{argument}, data);
        break;
      case Action::kSendBeacon:
        send_beacon(node, NodeId{argument}, data);
        break;
      case Action::kSendOffer:
        send_offer(node, sign_order(argument), data);
        break;
      case Action::kBroadcastChunk:
        broadcast_chunk(node, sign_order(argument), data);
        break;
      case Action::kSendWakeFrame:
        send_wake_frame(node, sign_order(argument), data);
        break;
      case Action::kSendPing:
        std::ignore = nodes_[0]->get_pump().send_ping(controller_id);
        break;
      case Action::kMoveController: {
        const AssignmentMap table{{controller_id, NodeId{argument / 2U + 1}}};
        node.get_node().submit_order(mesh_.authority.sign_assignments(table).value().bytes).value();
        break;
      }
      case Action::kMutatePlaintext:
        mesh_.crypto.mutate_plaintext = [data, skip_count = argument %
                                                            16](MutableByteView plaintext) mutable {
          if (skip_count-- == 0) xor_bytes(plaintext, data);
        };
        break;
      case Action::kSubmitOrder:
        node.get_node().submit_order(sign_order(argument)).value();
        break;
      case Action::kSendMessage:
        std::ignore = node.get_node().send_message(
            node.identity.is_pump() ? controller_id : test::kMeshPumpId, data);
        break;
      case Action::kOpenValve:
        std::ignore =
            nodes_[0]->get_pump().stage_valve_command(controller_id, {ValveAction::kOpen, 2s, 10s});
        break;
      case Action::kRestartNode:
        node.restart_node();
        break;
      case Action::kRekeySession:
        insider_->request_session(node.id);
        break;
      case Action::kDropFrames:
        mesh_.should_drop = [argument](const FrameHeader& header) {
          return header.type == FrameType{argument};
        };
        break;
      case Action::kStageUpdate:
        stage_update(*node.get_node().find_updater(), argument, data);
        break;
      case Action::kDropLinkFrames:
        mesh_.should_drop = [](const FrameHeader& header) { return !is_frozen(header.type); };
        break;
      default:
        mesh_.run_for(argument * argument * 100us);
    }
    mesh_.run_for(0s);
  }

 private:
  /// A `selector` below 128 names one id, and a higher one gives an order of several chunks.
  ByteVector sign_order(std::uint8_t selector) {
    std::vector<NodeId> ids{NodeId{selector % 16U + 1}};
    for (std::uint32_t id = 100; selector >= 128 && id <= selector + 10U; ++id)
      ids.push_back(NodeId{id});
    return mesh_.authority.sign_revocation(ids).value().bytes;
  }
  /// An activation has `data` as its ranges.
  void stage_update(Updater& updater, std::uint32_t serial, ByteView data) const {
    const std::uint32_t image_serial = serial & ~1U;
    SignedUpdate update =
        mesh_.authority.sign_update({.kind = UpdateKind::kImage, .serial = image_serial},
                                    ByteVector(std::size_t{10} * image_serial, 7));
    if (serial != image_serial) {
      const auto revision = encode_integer<8>(to_underlying(update.manifest.get_revision()));
      ByteVector content(revision.begin(), revision.end());
      std::ranges::copy(data, std::back_inserter(content));
      update =
          mesh_.authority.sign_update({.kind = UpdateKind::kActivation, .serial = serial}, content);
    }
    if (!updater.submit_manifest(update.manifest)) return;
    for (const ChunkMessage& chunk : list_chunk_messages(update))
      check_property(updater.submit_chunk(chunk).has_value(), "a signed chunk is refused");
  }
  void replay_frame(NodeDevice& node, std::size_t age, ByteView mask) {
    FrameBuffer frame =
        mesh_.sent_frames[mesh_.sent_frames.size() - 1 - age % mesh_.sent_frames.size()];
    xor_bytes(frame, mask);
    node.receive_frame(frame);
  }
  void send_sealed_frame(NodeDevice& node, FrameType type, ByteView payload) {
    if (insider_->find_session(node.id) != nullptr && !is_broadcast(type) &&
        payload.size() <= kMaxLinkPayloadBytes) {
      insider_->send_frame(node, type, payload);
    }
  }
  void send_beacon(NodeDevice& node, NodeId source, ByteView body) {
    if (const auto beacon = parse_beacon({.body = body})) {
      node.receive_frame(encode_beacon(mesh_.crypto, source, insider_->get_initial_key(), *beacon));
    }
  }
  void send_offer(NodeDevice& node, ByteVector order, ByteView mask) {
    if (order.size() > kMaxOrderHeadBytes) order.clear();
    xor_bytes(order, mask);
    if (insider_->find_session(node.id) != nullptr) insider_->send_offer(node, order);
  }
  void send_wake_frame(NodeDevice& node, ByteView order, ByteView mask) {
    FrameBuffer frame = encode_wake_frame(
        kInsiderId, compute_previous_token(mesh_.crypto, mesh_.authority.get_root_key(),
                                           parse_order(order).value().token.value()));
    xor_body(frame, mask);
    node.receive_frame(frame);
  }
  static void broadcast_chunk(NodeDevice& node, ByteView order, ByteView data) {
    Reader reader(data);
    const OrderHead head = parse_order(order).value();
    const NodeId source{reader.read_u8() % 8U + 1};
    const std::size_t index = reader.read_u8() % head.chunk_count;
    FrameBuffer frame = encode_order_broadcast(
        source, {Epoch{kMaxEpoch}, {head.id, index}, head.get_layout().get_chunk(order, index)});
    xor_body(frame, reader.read_remaining());
    node.receive_frame(frame);
  }

  std::array<SparseFlash, 3> update_flashes_;
  test::TestMesh mesh_;
  std::array<NodeDevice*, 3> nodes_{};
  test::ScriptedDevice* insider_ = nullptr;
};

void run_node_input(ByteView input) {
  Reader reader(input);
  NodeRun run(reader.read_u8() % 2 == 0 ? PowerMode::kAlwaysOn : PowerMode::kLow);
  for (int step = 0; step < kMaxStepCount && reader.get_remaining_size() > 0; ++step)
    run.run_step(reader);
}

/// Adds, for the pump and for the relay, the step followed by traffic in both directions.
void add_step_seeds(Seeds& seeds, Action seed_action, std::uint8_t seed_argument,
                    ByteView seed_data = {}) {
  for (const std::uint8_t seed_node : Bytes<2>{0, 1}) {
    ByteBuffer<512> seed;
    const auto write_step = [&](Action action, std::uint8_t node, std::uint8_t argument,
                                ByteView data) {
      Writer(seed)
          .write_u8(to_underlying(action))
          .write_u8(node)
          .write_u8(argument)
          .write_u8(static_cast<std::uint8_t>(data.size()))
          .write_bytes(data);
    };
    seed.push_back(seed_node);
    write_step(seed_action, seed_node, seed_argument, seed_data);
    write_step(Action::kSendMessage, 2, 0, to_bytes("reading"));
    write_step(Action::kOpenValve, 0, 1, {});
    write_step(Action::kAdvanceTime, 0, 200, {});
    seeds.add_bytes(seed);
  }
}

/// An image and its activation spread without any link session.
void add_frozen_update_seed(Seeds& seeds) {
  ByteVector& seed = seeds.emplace_back(ByteVector{0});
  const auto add_step = [&seed](Action action, std::uint8_t argument) {
    seed.insert(seed.end(), {to_underlying(action), 0, argument, 0});
  };
  add_step(Action::kStageUpdate, 100);
  add_step(Action::kStageUpdate, 101);
  add_step(Action::kDropLinkFrames, 0);
  add_step(Action::kRestartNode, 0);
  for (int index = 0; index < 10; ++index) add_step(Action::kAdvanceTime, UINT8_MAX);
}

Seeds generate_node_seeds() {
  Seeds seeds;
  for (std::uint8_t action = 0; action < to_underlying(Action::kCount); ++action) {
    add_step_seeds(seeds, Action{action}, 2, Bytes<32>{});
    add_step_seeds(seeds, Action{action}, 200);
  }
  const auto add_sealed = [&](FrameType type, ByteView payload) {
    add_step_seeds(seeds, Action::kSendSealedFrame, to_underlying(type), payload);
  };
  const RouteAdverts adverts(std::array{RouteAdvert{test::kMeshPumpId, {RouteSequence{5}, 0}, 0}});
  add_sealed(FrameType::kRouteUpdate, encode_route_adverts(adverts));
  add_sealed(FrameType::kRouteRequest, encode_route_request({test::kMeshPumpId, RouteSequence{5}}));
  add_sealed(FrameType::kStatus, encode_status({.is_query = true, .epoch = Epoch{3}}));
  add_sealed(FrameType::kOrderRequest, encode_order_request({.known_orders = OrderFilter(0, 0)}));
  add_sealed(FrameType::kConfirmation,
             encode_confirmation({.reports_loss = true, .is_query = true}));
  ReceiptBatch batch{.origin = test::kMeshPumpId};
  batch.receipts.push_back({kLeafId});
  add_sealed(FrameType::kReceipts, encode_receipt_batch(batch));
  for (const PacketKind kind :
       {PacketKind::kUpward, PacketKind::kDownward, PacketKind::kDiscardable}) {
    Packet packet{.kind = kind, .origin = kLeafId, .destination = test::kMeshPumpId};
    if (packet.is_downward()) std::swap(packet.origin, packet.destination);
    packet.body.resize(32);
    add_sealed(FrameType::kPacket, encode_packet(packet));
  }
  add_sealed(FrameType::kPacket, encode_packet({.kind = PacketKind::kDownward,
                                                .origin = test::kMeshPumpId,
                                                .destination = kLeafId,
                                                .search = UINT16_MAX}));
  add_sealed(FrameType::kUpdate, encode_update_message(UpdateStatus{.is_request = true}));
  add_frozen_update_seed(seeds);
  HostCrypto crypto;
  const FrameBuffer beacon =
      encode_beacon(crypto, kInsiderId, {}, {.counter = 1, .adverts = adverts});
  add_step_seeds(seeds, Action::kSendBeacon, to_underlying(kInsiderId),
                 parse_frame(beacon).value().body);
  return seeds;
}

}  // namespace

const FuzzTarget kNodeTarget{"node", run_node_input, generate_node_seeds};

}  // namespace fieldmesh::fuzz
