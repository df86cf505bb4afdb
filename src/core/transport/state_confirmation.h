// A batch of controllers' confirmations of one revocation state. Each has its own end-to-end tag,
// so a relay can merge batches, but can neither confirm for another node nor spoil the others'
// entries.
#pragma once

#include "core/transport/segment.h"

namespace fieldmesh {

/// A pump checks few tags of a controller in each state, so 40 bits are enough.
using ConfirmationTag = Bytes<5>;

/// The type, and the first 2 bytes of the state's digest.
inline constexpr std::size_t kConfirmationHeaderBytes = 3;
/// An id and a tag.
inline constexpr std::size_t kConfirmationEntryBytes = 3 + sizeof(ConfirmationTag);

ConfirmationTag compute_confirmation_tag(Crypto& crypto, const SessionKeys& keys,
                                         const StateDigest& digest);
/// Returns a batch without entries.
Segment start_confirmation_batch(const StateDigest& digest);
/// Returns the entries of `segment`, or none unless it is a whole batch for `digest`.
ByteView find_confirmation_entries(ByteView segment, const StateDigest& digest);

}  // namespace fieldmesh
