// kKeyOffer: one broadcast with a key commitment and wraps for several neighbours. The frame has no
// tag; a wrap that matches the commitment authenticates it for its receiver.
#pragma once

#include "core/epoch/key_wrap.h"

namespace fieldmesh {

struct KeyOffer {
  struct Wrap {
    ShortId receiver = 0;  // A receiver tries every wrap that carries its own.
    KeyWrap wrap{};
  };

  Epoch epoch{};
  KeyCommitment commitment{};
  StaticVector<Wrap, 12> wraps;
};

FrameBuffer encode_key_offer(NodeId source, const KeyOffer& offer);
[[nodiscard]] std::optional<KeyOffer> parse_key_offer(const Frame& frame);

}  // namespace fieldmesh
