// kKeyOffer: one broadcast with an order, a key commitment and wraps for several neighbours. The
// frame has no tag; a wrap that matches the commitment authenticates it for its receiver.
#pragma once

#include "core/epoch/key_wrap.h"

namespace fieldmesh {

struct KeyOffer {
  struct Wrap {
    ShortId receiver = 0;  // A receiver tries every wrap that carries its own.
    KeyWrap wrap{};
  };

  /// The number of wraps that fit beside `order`: 8 beside an order for one id.
  std::size_t get_wrap_capacity() const;

  /// The offer was announced to sleeping neighbours too, who now stay awake.
  bool wakes_neighbors = false;
  Epoch epoch{};
  KeyCommitment commitment{};
  ByteView order;  // Empty, or the single-chunk order that led to the key's state.
  StaticVector<Wrap, 12> wraps;
};

FrameBuffer encode_key_offer(NodeId source, const KeyOffer& offer);
[[nodiscard]] std::optional<KeyOffer> parse_key_offer(const Frame& frame);

}  // namespace fieldmesh
