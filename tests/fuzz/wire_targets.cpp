// The core's stateless parsers. Each input is given to all of them.
#include "core/epoch/key_offer.h"
#include "core/link/confirmer.h"
#include "core/routing/route_check.h"
#include "core/transport/control_message.h"
#include "core/transport/device_report.h"
#include "core/transport/session_handshake.h"
#include "core/valve/valve_segment.h"
#include "fuzz/fuzz_target.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::fuzz {
namespace {

void parse_broadcast(ByteView input) {
  HostCrypto crypto;
  const auto parse_body = [](auto parse) {
    return [parse](ByteView bytes) {
      const auto frame = parse_frame(bytes);
      return frame ? parse(*frame) : std::nullopt;
    };
  };
  check_round_trip(input, parse_body(parse_key_offer),
                   std::bind_front(encode_key_offer, NodeId{1}));
  check_round_trip(input, parse_body(parse_beacon), [&](const Beacon& beacon) {
    return encode_beacon(crypto, NodeId{1}, {}, beacon);
  });
}

void parse_link_payload(ByteView input) {
  check_round_trip(input, parse_status, encode_status);
  check_round_trip(input, parse_order_request, encode_order_request);
  check_round_trip(input, parse_order_chunk_message, encode_order_chunk_message);
  check_round_trip(input, parse_route_adverts, encode_route_adverts);
  check_round_trip(input, parse_route_request, encode_route_request);
  check_round_trip(input, parse_confirmation, encode_confirmation);
  check_round_trip(input, parse_packet, encode_packet);
  check_round_trip(input, parse_receipt_batch, encode_receipt_batch);
  check_round_trip(input, parse_route_check_refusal, encode_route_check_refusal);
  HostCrypto crypto;
  check_round_trip(input, parse_route_check_request, [&](const RouteCheckRequest& request) {
    return encode_route_check(crypto, nullptr, request);
  });
  check_round_trip(input, parse_route_check_reply, [&](const RouteCheckReply& reply) {
    return encode_route_check(crypto, SymmetricKey{}, reply);
  });
}

void parse_segment(ByteView input) {
  HostCrypto crypto;
  check_property(!parse_up_header(input) || !open_up_segment(crypto, {}, {}, input),
                 "an upward segment opened under the wrong key");
  check_property(!parse_down_header(input) || !open_down_segment(crypto, {}, {}, input),
                 "a downward segment opened under the wrong key");
  std::ignore = parse_session_hello(input);
  check_round_trip(input, parse_reject, encode_reject);
}

void run_wire_input(ByteView input) {
  parse_broadcast(input);
  if (input.size() <= kMaxLinkPayloadBytes) parse_link_payload(input);
  if (input.size() <= kMaxSegmentBytes) parse_segment(input);
  check_round_trip(input, parse_certificate, encode_certificate);
  check_round_trip(input, parse_up_control, encode_up_control);
  check_round_trip(input, parse_down_control, encode_down_control);
  check_round_trip(input, parse_ping_reply, encode_ping_reply);
  check_round_trip(input, parse_valve_command, encode_valve_command);
  check_round_trip(input, parse_valve_request, encode_valve_request);
  check_round_trip(input, parse_status_payload, encode_status_payload);
  check_round_trip(input, parse_valve_report, encode_valve_report);
}

/// Every frame, plaintext and segment of a short run of two nodes.
Seeds generate_wire_seeds() {
  Seeds seeds;
  test::TestMesh mesh;
  mesh.crypto.mutate_plaintext = [&](ByteView plaintext) {
    seeds.add_bytes(plaintext);
    if (const auto packet = parse_packet(plaintext)) seeds.add_bytes(packet->body);
  };
  auto& pump = mesh.add_device<test::NodeDevice>(test::kMeshPumpId);
  auto& controller = mesh.add_device<test::NodeDevice>(NodeId{2}, {pump.id});
  pump.get_pump().stage_valve_command(controller.id, {ValveAction::kOpen, 1s, 60s}).value();
  pump.get_node().submit_order(mesh.sign_revocation(NodeId{8})).value();
  pump.get_node().submit_order(mesh.sign_revocation(NodeId{9})).value();
  mesh.run_for(10s);
  check_property(pump.get_pump().send_ping(controller.id), "cannot send a ping");
  mesh.run_for(1s);
  pump.get_node().submit_order(mesh.sign_revocation(NodeId{10})).value();
  mesh.run_for(1s);
  for (const FrameBuffer& frame : mesh.sent_frames) seeds.add_bytes(frame);
  seeds.add_bytes(encode_order_broadcast(pump.id, {.chunk = mesh.sign_revocation(NodeId{11})}));
  seeds.add_bytes(encode_certificate(pump.identity.certificate));
  return seeds;
}

/// Orders around the sizes at which a chunk is added, with and without an assignment table, and
/// delegations.
Seeds generate_order_seeds() {
  Seeds seeds;
  std::vector<NodeId> ids;
  for (const std::uint32_t id_count : {1, 34, 35, 94, 95}) {
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(ids.size() + 1));
    seeds.add_bytes(Authority({}, {}).sign_revocation(ids).value().bytes);
    seeds.add_bytes(
        Authority({}, {}).sign_assignments({{NodeId{200}, NodeId{201}}}, ids).value().bytes);
  }
  for (const NodeIdSet& pump_ids : {NodeIdSet{}, NodeIdSet(ids.begin(), ids.end())})
    seeds.add_bytes(Authority({}, {}).sign_delegation({.id_limit = 1}, pump_ids).value().bytes);
  return seeds;
}

void run_order_input(ByteView input) {
  static const RootPublicKey root_key = Authority({}, {}).get_root_key();
  static const Seeds signed_orders = generate_order_seeds();
  HostCrypto crypto;
  MemoryFlash flash;
  struct : Observer {
  } observer;
  RevocationLog log(flash, crypto, root_key, observer);
  if (const auto head = parse_order_head(input); head && head->chunk_count == 1)
    log.preview_state(*head);
  check_property(
      log.add_order(input).has_value() ==
          (std::ranges::count(signed_orders, ByteVector(input.begin(), input.end())) > 0),
      "the accepted orders are not exactly the signed ones");
}

}  // namespace

const FuzzTarget kWireTarget{"wire", run_wire_input, generate_wire_seeds};
const FuzzTarget kOrderTarget{"order", run_order_input, generate_order_seeds};

}  // namespace fieldmesh::fuzz
