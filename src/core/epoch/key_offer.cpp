#include "core/epoch/key_offer.h"

#include "core/wire/codec.h"

namespace fieldmesh {

// Header 6, epoch 3.
static_assert(6 + 3 + sizeof(KeyCommitment) +
                  decltype(KeyOffer::wraps)::capacity() * (sizeof(ShortId) + sizeof(KeyWrap)) <=
              kMaxFrameBytes);

FrameBuffer encode_key_offer(NodeId source, const KeyOffer& offer) {
  FrameBuffer frame =
      encode_frame_header({FrameType::kKeyOffer, source, kNoNode, get_key_id(offer.commitment)});
  Writer writer(frame);
  writer.write_u24(to_underlying(offer.epoch)).write_bytes(offer.commitment);
  for (const auto& [receiver, wrap] : offer.wraps) writer.write_u16(receiver).write_bytes(wrap);
  return frame;
}

std::optional<KeyOffer> parse_key_offer(const Frame& frame) {
  Reader reader(frame.body);
  KeyOffer offer{.epoch = Epoch{reader.read_u24()},
                 .commitment = reader.read_array<KeyCommitment>()};
  while (reader.get_remaining_size() > 0 && !offer.wraps.full()) {
    offer.wraps.push_back({reader.read_u16(), reader.read_array<KeyWrap>()});
  }
  if (!reader.is_complete()) return std::nullopt;
  return offer;
}

}  // namespace fieldmesh
