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

/// The last field of an advert is a flag and 15 bits, whose meanings depend on the cost.
std::uint16_t encode_detail(const RouteAdvert& advert) {
  const bool is_retraction = advert.cost == kInfiniteCost;
  const bool flag = is_retraction ? advert.is_out_of_scope : advert.is_in_use;
  const std::uint16_t value =
      is_retraction ? advert.search_seconds : to_underlying(advert.boot_tag);
  return static_cast<std::uint16_t>((flag ? kMaxAdvertDetail + 1 : 0) | value);
}

void read_detail(Reader& reader, RouteAdvert& advert) {
  const std::uint16_t detail = reader.read_u16();
  const auto value = static_cast<std::uint16_t>(detail & kMaxAdvertDetail);
  if (advert.cost == kInfiniteCost) {
    advert.is_out_of_scope = detail != value;
    advert.search_seconds = value;
  } else {
    advert.is_in_use = detail != value;
    advert.boot_tag = BootTag{value};
  }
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
        .write_u16(encode_detail(advert));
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
    RouteAdvert advert{reader.read_node_id(), Distance{read_sequence(reader), reader.read_u16()},
                       reader.read_u16()};
    read_detail(reader, advert);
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
