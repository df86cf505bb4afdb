#include "core/routing/beacon.h"

namespace fieldmesh {
namespace {

constexpr unsigned kRouteRefreshFlag = 0x80;

Tag compute_tag(Crypto& crypto, const EpochKey& key, ByteView unsigned_frame) {
  return take_prefix<Tag>(
      crypto.compute_prf(key.key, {to_bytes("fieldmesh8 beacon"), unsigned_frame}));
}

}  // namespace

FrameBuffer encode_beacon(Crypto& crypto, NodeId source, const EpochKey& key,
                          const Beacon& beacon) {
  FrameBuffer frame = encode_frame_header({FrameType::kBeacon, source, kNoNode, key.get_id()});
  Writer writer(frame);
  writer.write_u32(beacon.boot_id)
      .write_u32(beacon.counter)
      .write_u24(to_underlying(beacon.epoch))
      .write_u8(static_cast<std::uint8_t>((beacon.is_route_refresh ? kRouteRefreshFlag : 0) |
                                          beacon.session_count))
      .write_u8(beacon.load.level)
      .write_u8(beacon.load.drain_cost)
      .write_u8(beacon.density)
      .write_bytes(beacon.live_neighbors)
      .write_bytes(encode_route_adverts(beacon.adverts));
  writer.write_bytes(compute_tag(crypto, key, frame));
  return frame;
}

std::optional<Beacon> parse_beacon(const Frame& frame) {
  if (frame.body.size() < kTagBytes) return std::nullopt;
  Reader reader(frame.body.first(frame.body.size() - kTagBytes));
  Beacon beacon{.boot_id = reader.read_u32(),
                .counter = reader.read_u32(),
                .epoch = Epoch{reader.read_u24()},
                .session_count = reader.read_u8(),
                .load = {.level = reader.read_u8(), .drain_cost = reader.read_u8()},
                .density = reader.read_u8(),
                .live_neighbors = reader.read_array<NeighborFilter>()};
  const auto adverts = parse_route_adverts(reader.read_remaining());
  if (!reader.is_valid() || !adverts) return std::nullopt;
  beacon.adverts = *adverts;
  beacon.is_route_refresh = beacon.session_count >= kRouteRefreshFlag;
  beacon.session_count %= kRouteRefreshFlag;
  return beacon;
}

bool verify_beacon(Crypto& crypto, const EpochKey& key, const Frame& frame) {
  if (frame.header.key_id != key.get_id()) return false;
  const Tag expected = compute_tag(crypto, key, frame.bytes.first(frame.bytes.size() - kTagBytes));
  return is_equal_constant_time(frame.bytes.last(kTagBytes), expected);
}

}  // namespace fieldmesh
