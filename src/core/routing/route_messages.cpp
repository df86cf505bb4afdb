#include "core/routing/route_messages.h"

namespace fieldmesh {
namespace {

Bytes<6> encode_sequence(RouteSequence sequence) {
  return encode_integer<6>(to_underlying(sequence));
}

RouteSequence read_sequence(Reader& reader) {
  const RouteSequence first = get_first_sequence(Epoch{reader.read_u24()});
  return RouteSequence{to_underlying(first) | reader.read_u24()};
}

}  // namespace

LinkPayload encode_route_adverts(const RouteAdverts& adverts) {
  LinkPayload payload;
  for (const RouteAdvert& advert : adverts) {
    Writer(payload)
        .write_node_id(advert.pump_id)
        .write_bytes(encode_sequence(advert.distance.get_sequence()))
        .write_u16(advert.distance.get_rank())
        .write_u16(advert.cost)
        .write_u16(to_underlying(advert.boot_tag));
  }
  return payload;
}

LinkPayload encode_route_request(const RouteRequest& request) {
  LinkPayload payload;
  Writer(payload).write_node_id(request.pump_id).write_bytes(encode_sequence(request.sequence));
  return payload;
}

std::optional<RouteAdverts> parse_route_adverts(ByteView bytes) {
  Reader reader(bytes);
  RouteAdverts adverts;
  while (reader.get_remaining_size() > 0 && !adverts.full()) {
    const RouteAdvert advert{reader.read_node_id(),
                             Distance{read_sequence(reader), reader.read_u16()}, reader.read_u16(),
                             BootTag{reader.read_u16()}};
    if (advert.pump_id == kNoNode) return std::nullopt;
    adverts.push_back(advert);
  }
  if (!reader.is_complete()) return std::nullopt;
  return adverts;
}

std::optional<RouteRequest> parse_route_request(ByteView bytes) {
  Reader reader(bytes);
  const RouteRequest request{reader.read_node_id(), read_sequence(reader)};
  if (!reader.is_complete()) return std::nullopt;
  return request;
}

}  // namespace fieldmesh
