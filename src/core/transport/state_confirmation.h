// A batch of controllers' confirmations of one revocation state. Each controller has its own
// end-to-end tag. Relays combine about 16 into a group with the XOR of their tags, as in Katz and
// Lindell's aggregate MAC. A relay thus cannot confirm for another node, and a wrong tag
// invalidates only its group.
//
// See docs/summaries.md#confirmations.
#pragma once

#include "core/transport/segment.h"
#include "core/wire/codec.h"

namespace fieldmesh {

/// A pump checks few tags of a controller in each state, so 40 bits are enough.
using ConfirmationTag = Bytes<5>;

/// The type, and the first 2 bytes of the state's digest.
inline constexpr std::size_t kConfirmationHeaderBytes = 3;
/// A group of this many ids is not combined with another.
inline constexpr std::size_t kClosedGroupSize = 12;

struct ConfirmationGroup {
  /// Strictly ascending, because the tags of a repeated id would cancel each other.
  StaticVector<NodeId, 2 * (kClosedGroupSize - 1)> ids;
  ConfirmationTag tag{};

  void add_tag(const ConfirmationTag& other);
};

ConfirmationTag compute_confirmation_tag(Crypto& crypto, const SessionKeys& keys,
                                         const StateDigest& digest);
/// Returns a batch without groups.
Segment start_confirmation_batch(const StateDigest& digest);
/// True if `segment` starts with the header of a batch for `digest`.
bool is_confirmation_batch(ByteView segment, const StateDigest& digest);

/// Reads the groups of a batch, up to the first malformed one. Any other segment has none.
class ConfirmationReader {
 public:
  explicit ConfirmationReader(ByteView segment);

  std::optional<ConfirmationGroup> read_group();
  std::size_t get_remaining_size() const { return reader_.get_remaining_size(); }

 private:
  Reader reader_;
};

/// Combines `group` with one of `batch`, or else appends it. Returns false if there is no room.
[[nodiscard]] bool add_confirmation_group(Segment& batch, const ConfirmationGroup& group);
/// If both are batches with the same header, moves the groups that fit from `source` to `target`.
/// Returns true if that leaves none in `source`.
[[nodiscard]] bool move_confirmations(Segment& source, Segment& target);

}  // namespace fieldmesh
