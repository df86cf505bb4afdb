#include "core/routing/duplicate_filter.h"

#include <cstring>

#include "core/base/mix_bits.h"

namespace fieldmesh {

std::uint32_t DuplicateFilter::compute_fingerprint(const Packet& packet) const {
  // Serials repeat, and not every segment ends in a tag: a hello ends in the sender's certificate,
  // and a pump's solicitations differ only in their destinations. A pump records only unanswered
  // upward packets, so a copy without that flag must not displace one.
  const bool is_recorded = packet.is_unanswered && !packet.is_downward();
  std::uint64_t hash = mix_bits(secret_ ^ (std::uint64_t{to_underlying(packet.destination)} << 32U |
                                           to_underlying(packet.origin) << 8U |
                                           (is_recorded ? kSerialCount : 0U) | packet.serial));
  hash += packet.body.size();
  for (std::size_t offset = 0; offset < packet.body.size(); offset += sizeof(hash)) {
    std::uint64_t word = 0;
    std::memcpy(&word, packet.body.data() + offset,
                std::min(sizeof(word), packet.body.size() - offset));
    hash = mix_bits(hash ^ word);
  }
  return static_cast<std::uint32_t>(hash) + packet.search.value_or(0) / kSearchRadiusCount;
}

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
