#include "core/epoch/key_offer.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Header 6, flags 1, epoch 3, commitment 16, order size 1.
constexpr std::size_t kFixedBytes = 27;
constexpr std::size_t kWrapBytes = sizeof(ShortId) + sizeof(KeyWrap);
static_assert(kFixedBytes + kMaxOrderHeadBytes + kWrapBytes <= kMaxFrameBytes);

}  // namespace

std::size_t KeyOffer::get_wrap_capacity() const {
  return (kMaxFrameBytes - kFixedBytes - order.size()) / kWrapBytes;
}

FrameBuffer encode_key_offer(NodeId source, const KeyOffer& offer) {
  FrameBuffer frame =
      encode_frame_header({FrameType::kKeyOffer, source, kNoNode, get_key_id(offer.commitment)});
  Writer writer(frame);
  writer.write_u8(offer.wakes_neighbors ? 1 : 0)
      .write_u24(to_underlying(offer.epoch))
      .write_bytes(offer.commitment)
      .write_u8(static_cast<std::uint8_t>(offer.order.size()))
      .write_bytes(offer.order);
  for (const auto& [receiver, wrap] : offer.wraps) writer.write_u16(receiver).write_bytes(wrap);
  return frame;
}

std::optional<KeyOffer> parse_key_offer(const Frame& frame) {
  Reader reader(frame.body);
  KeyOffer offer{.wakes_neighbors = (reader.read_u8() & 1U) != 0,
                 .epoch = Epoch{reader.read_u24()},
                 .commitment = reader.read_array<KeyCommitment>(),
                 .order = reader.read_view(reader.read_u8())};
  while (reader.get_remaining_size() > 0 && !offer.wraps.full()) {
    offer.wraps.push_back({reader.read_u16(), reader.read_array<KeyWrap>()});
  }
  if (!reader.is_complete() || offer.order.size() > kMaxOrderHeadBytes) return std::nullopt;
  return offer;
}

}  // namespace fieldmesh
