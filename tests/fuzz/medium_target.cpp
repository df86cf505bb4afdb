// The medium's datagrams, and what the radio model does with one that parses. Opens no socket.
#include "fuzz/fuzz_target.h"
#include "radio/test_field.h"
#include "radio/udp/attachment.h"

namespace fieldmesh::fuzz {
namespace {

using namespace radio;

void run_medium_input(ByteView input) {
  const auto encode = [](const auto& message) { return encode_message(message); };
  check_round_trip(input, parse_node_message, encode);
  check_round_trip(input, parse_medium_message, encode);
  auto message = parse_node_message(input);
  if (!message) return;

  TestField field(TestField::make_clique(2));
  field.reads_frames = false;
  Attachment attachment(field.medium, 0, *message);
  message->attachment_id = parse_medium_message(attachment.encode_reply()).value().attachment_id;
  std::ignore = attachment.apply_message(*message);
  field.run_for(20ms);
  field.medium.start_transmit(1, make_unicast(1, 0, kDataChannel));
  field.run_for(20ms);
  check_property(parse_medium_message(attachment.encode_reply()).has_value(),
                 "the medium's reply does not parse");
}

Seeds generate_medium_seeds() {
  Seeds seeds;
  TransmitRequest scheduled = make_unicast(0, 1, kDataChannel, 2);
  scheduled.start = {Instant{}, 5ms};
  for (const TransmitRequest& request :
       {scheduled, make_unicast(0, 1), make_broadcast(0, kDataChannel, 20)}) {
    seeds.add_bytes(encode_message(NodeMessage{.sequence = 1,
                                               .request_id = 1,
                                               .settings = make_sampling_settings(0),
                                               .request = request}));
  }
  MediumMessage reply;
  reply.frames.push_back({}).bytes = make_frame(1, kNoNode, 20);
  seeds.add_bytes(encode_message(reply));
  return seeds;
}

}  // namespace

const FuzzTarget kMediumTarget{"medium", run_medium_input, generate_medium_seeds};

}  // namespace fieldmesh::fuzz
