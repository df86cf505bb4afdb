// Each expected string follows a table of docs/protocol.md, one group of digits per field.
#include <gtest/gtest.h>

#include "core/epoch/key_offer.h"
#include "core/epoch/order_messages.h"
#include "core/epoch/status_message.h"
#include "core/link/confirmer.h"
#include "core/routing/beacon.h"
#include "core/routing/packet.h"
#include "crypto/host_crypto.h"
#include "support/mesh/hex_bytes.h"

namespace fieldmesh::test {
namespace {

/// Checks the encoding of `value`, that parsing it loses nothing, and that every prefix shorter
/// than `min_size` is rejected.
template <typename Value>
void check_codec(const Value& value, auto encode, auto parse, const std::string& hex_fields,
                 std::size_t min_size) {
  const ByteVector expected = parse_hex_fields(hex_fields);
  EXPECT_EQ(encode_hex(encode(value)), encode_hex(expected));
  EXPECT_EQ(encode_hex(encode(parse(expected).value())), encode_hex(expected));
  for (std::size_t size = 1; size < min_size; ++size) {
    EXPECT_FALSE(parse(ByteView(expected).first(size))) << size << " bytes";
  }
}

std::string repeat_digit(char digit, std::size_t byte_count) {
  return std::string(2 * byte_count, digit);
}

const RouteAdvert kAdvert{
    kLowerId, {RouteSequence{0x000007'000008}, 0x0020}, 0x0030, BootTag{0x0A0B}};
const std::string kAdvertFields = "010203 000007 000008 0020 0030 0a0b";

TEST(Codec, FrameHeader) {
  const auto parse_header = [](ByteView bytes) {
    const auto frame = parse_frame(bytes);
    return frame ? std::optional(frame->header) : std::nullopt;
  };
  check_codec(FrameHeader{FrameType::kStatus, kLowerId, kHigherId, KeyId{0xABCD}},
              encode_frame_header, parse_header, "f0 010203 040506 abcd", 9);
  check_codec(FrameHeader{FrameType::kBeacon, kLowerId, kNoNode, KeyId{0xABCD}},
              encode_frame_header, parse_header, "e8 010203 abcd", 6);
}

TEST(Codec, InvalidFramesAreRejected) {
  EXPECT_FALSE(parse_frame(parse_hex_fields("30 010203 040506 abcd"))) << "version 1";
  EXPECT_FALSE(parse_frame(parse_hex_fields("d0 010203 040506 abcd"))) << "version 6";
  EXPECT_FALSE(parse_frame(parse_hex_fields("50 010203 040506 abcd"))) << "version 2";
  EXPECT_FALSE(parse_frame(parse_hex_fields("e3 010203 040506 abcd"))) << "the radio's own type";
  EXPECT_FALSE(parse_frame(parse_hex_fields("f0 000000 040506 abcd"))) << "source 0";
  EXPECT_TRUE(parse_frame(ByteVector(248, 0xF0)));
  EXPECT_FALSE(parse_frame(ByteVector(249, 0xF0)));
}

TEST(Codec, KeyOffer) {
  KeyOffer offer{.epoch = Epoch{7}, .commitment = repeat_byte(0xCC)};
  offer.wraps.push_back({get_short_id(kHigherId), repeat_byte(0xDD)});
  const auto parse_offer = [](ByteView bytes) {
    const auto frame = parse_frame(bytes);
    return frame ? parse_key_offer(*frame) : std::nullopt;
  };
  check_codec(offer, std::bind_front(encode_key_offer, kLowerId), parse_offer,
              "e9 010203 cccc 000007" + repeat_digit('c', 16) + "0506" + repeat_digit('d', 16), 25);
}

TEST(Codec, Status) {
  StatusMessage status{.is_query = true,
                       .snr_db = -2,
                       .boot_id = 5,
                       .beacon_counter = 6,
                       .epoch = Epoch{7},
                       .digest = repeat_byte(0xBB)};
  const std::string fields = "fe 00000005 00000006 000007" + repeat_digit('b', 16);
  check_codec(status, encode_status, parse_status, "01" + fields, 29);
  status.restart_radius = 14;
  status.restart_age_s = 3;
  check_codec(status, encode_status, parse_status, "e1" + fields + "03", 30);
  status.restart_radius = 0;

  status.is_query = false;
  status.key = {repeat_byte(0xCC), repeat_byte(0xDD)};
  check_codec(status, encode_status, parse_status,
              "02" + fields + repeat_digit('c', 16) + repeat_digit('d', 16), 61);
}

TEST(Codec, OrderMessages) {
  const ExpectedChunk position{repeat_byte<OrderId>(0xAA), 2};
  check_codec(OrderChunkMessage{Epoch{7}, position, to_bytes("ab"), 5}, encode_order_chunk_message,
              parse_order_chunk_message, "000007" + repeat_digit('a', 8) + "02 05 6162", 13);
  check_codec(OrderRequest{position, repeat_byte<OrderId>(0xBB), OrderFilter(4, to_bytes("a"))},
              encode_order_request, parse_order_request,
              repeat_digit('a', 8) + "02" + repeat_digit('b', 8) + "04 61", 19);
}

TEST(Codec, Beacon) {
  HostCrypto crypto;
  const EpochKey key{Epoch{7}, repeat_byte(0xCC), repeat_byte<SymmetricKey>(0x22)};
  Beacon beacon{
      .boot_id = 5, .counter = 6, .epoch = Epoch{0x020304}, .session_count = 9, .load = {10, 0x8C}};
  beacon.density = 11;
  beacon.live_neighbors.fill(0xEE);
  beacon.adverts.push_back(kAdvert);
  const std::string fields =
      "e8 010203 cccc 00000005 00000006 020304 09 0a 8c 0b" + repeat_digit('e', 24) + kAdvertFields;
  const auto tag = take_prefix<Tag>(
      crypto.compute_prf(key.key, {to_bytes("fieldmesh8 beacon"), parse_hex_fields(fields)}));
  const auto encode = [&](const Beacon& value) {
    return encode_beacon(crypto, kLowerId, key, value);
  };
  const auto open_beacon = [&](ByteView bytes) {
    const auto frame = parse_frame(bytes);
    const auto parsed = frame ? parse_beacon(*frame) : std::nullopt;
    return parsed && verify_beacon(crypto, key, *frame) ? parsed : std::nullopt;
  };
  check_codec(beacon, encode, open_beacon, fields + encode_hex(tag), 68);

  while (!beacon.adverts.full()) beacon.adverts.push_back(kAdvert);
  FrameBuffer frame = encode(beacon);
  EXPECT_TRUE(open_beacon(frame));
  for (std::uint8_t& byte : frame) {
    ++byte;
    EXPECT_FALSE(open_beacon(frame));
    --byte;
  }
}

TEST(Codec, RouteUpdateAndRequest) {
  check_codec(RouteAdverts(std::array{kAdvert}), encode_route_adverts, parse_route_adverts,
              kAdvertFields, 13);
  EXPECT_FALSE(parse_route_adverts(ByteVector(13, 0))) << "pump id 0";
  EXPECT_FALSE(parse_route_adverts(ByteVector(14 * kRouteAdvertBytes, 1)));
  check_codec(RouteRequest{kLowerId, kAdvert.distance.get_sequence()}, encode_route_request,
              parse_route_request, "010203 000007 000008", 9);
}

TEST(Codec, Packet) {
  Packet packet{.kind = PacketKind::kUpward,
                .hop_count = 1023,
                .origin = kLowerId,
                .destination = kHigherId,
                .rank = 0x0020,
                .is_confirmable = true,
                .serial = 127};
  packet.body.assign(to_bytes("ab"));
  check_codec(packet, encode_packet, parse_packet, "0bff 010203 040506 0020 7f 6162", 11);

  packet.kind = PacketKind::kDownward;
  packet.detour_target = 9;
  packet.has_backlog = true;
  check_codec(packet, encode_packet, parse_packet, "6bff 010203 040506 0020 ff 0009 6162", 13);

  std::swap(packet.detour_target, packet.search);
  check_codec(packet, encode_packet, parse_packet, "7bff 010203 040506 0020 ff 0009 6162", 13);

  packet.kind = PacketKind::kDiscardable;
  std::swap(packet.search, packet.detour_source);
  packet.is_sequence_odd = packet.is_confirmable;
  packet.is_confirmable = !packet.is_sequence_odd;
  check_codec(packet, encode_packet, parse_packet, "97ff 010203 040506 0020 ff 0009 6162", 13);

  EXPECT_TRUE(parse_packet(ByteVector(11 + kMaxSegmentBytes, 1)));
  EXPECT_FALSE(parse_packet(ByteVector(12 + kMaxSegmentBytes, 1))) << "no room for a detour";
}

TEST(Codec, Confirmation) {
  check_codec(Confirmation{.window = {.accepted = {0x80, 0x02}, .highest = 9}, .is_query = true},
              encode_confirmation, parse_confirmation,
              "00000009 8002" + std::string(124, '0') + " 02", 69);
}

TEST(Codec, Receipts) {
  ReceiptBatch batch{.origin = kLowerId, .hop_count = 5, .rank = 0x0020};
  batch.receipts.push_back({kHigherId, repeat_byte<Receipt>(0xDD)});
  check_codec(batch, encode_receipt_batch, parse_receipt_batch,
              "010203 0005 0020 040506" + repeat_digit('d', 13), 7);
}

}  // namespace
}  // namespace fieldmesh::test
