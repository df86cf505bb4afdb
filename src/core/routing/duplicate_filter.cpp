#include "core/routing/duplicate_filter.h"

#include "core/base/mix_bits.h"
#include "core/storage/crc32.h"

namespace fieldmesh {
namespace {

std::uint32_t compute_fingerprint(const Packet& packet) {
  // Serials repeat, and not every segment ends in a tag: a hello ends in the sender's certificate,
  // and a pump's solicitations differ only in their destinations.
  const std::uint64_t header = std::uint64_t{to_underlying(packet.destination)} << 32U |
                               to_underlying(packet.origin) << 8U | packet.serial;
  return compute_crc32(packet.body, static_cast<std::uint32_t>(mix_bits(header))) +
         packet.search.value_or(0) / kSearchRadiusCount;
}

}  // namespace

bool DuplicateFilter::contains_packet(const Packet& packet) const {
  return std::ranges::find(fingerprints_, compute_fingerprint(packet)) != fingerprints_.end();
}

bool DuplicateFilter::accept_packet(const Packet& packet) {
  const std::uint32_t fingerprint = compute_fingerprint(packet);
  for (std::size_t index = 0; index < kSize; ++index) {
    // An upward packet with two more hops may have returned after a route change, and be the only
    // copy.
    if (fingerprints_[index] == fingerprint &&
        (packet.is_downward() || packet.hop_count < hop_counts_[index] + 2)) {
      return false;
    }
  }
  fingerprints_[next_index_] = fingerprint;
  hop_counts_[next_index_] = packet.hop_count;
  next_index_ = (next_index_ + 1) % kSize;
  return true;
}

}  // namespace fieldmesh
