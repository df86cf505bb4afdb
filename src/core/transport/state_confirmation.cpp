#include "core/transport/state_confirmation.h"

#include "core/wire/codec.h"

namespace fieldmesh {

ConfirmationTag compute_confirmation_tag(Crypto& crypto, const SessionKeys& keys,
                                         const StateDigest& digest) {
  return take_prefix<ConfirmationTag>(
      crypto.compute_prf(keys.down, {to_bytes("fieldmesh state confirmation:"), digest}));
}

Segment start_confirmation_batch(const StateDigest& digest) {
  Segment batch;
  Writer(batch)
      .write_u8(to_underlying(SegmentType::kStateConfirmations))
      .write_bytes(ByteView(digest).first(kConfirmationHeaderBytes - 1));
  return batch;
}

ByteView find_confirmation_entries(ByteView segment, const StateDigest& digest) {
  if (segment.size() % kConfirmationEntryBytes != kConfirmationHeaderBytes ||
      get_segment_type(segment) != SegmentType::kStateConfirmations || segment[1] != digest[0] ||
      segment[2] != digest[1])
    return {};
  return segment.subspan(kConfirmationHeaderBytes);
}

}  // namespace fieldmesh
