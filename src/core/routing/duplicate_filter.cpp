#include "core/routing/duplicate_filter.h"

#include "core/base/mix_bits.h"
#include "core/wire/codec.h"

namespace fieldmesh {

bool DuplicateFilter::accept_packet(const Packet& packet) {
  // A segment ends in a tag, which tells it from an older one with the same serial.
  const ByteView body(packet.body);
  const std::uint64_t tag = Reader(body.last(std::min<std::size_t>(body.size(), 4))).read_u32();
  const auto fingerprint = static_cast<std::uint32_t>(
      mix_bits(tag << 32U | to_underlying(packet.origin) << 8U | packet.serial));
  const Entry entry{fingerprint & 0x3FFFFFU, packet.hop_count & 0x3FFU};
  // An upward packet with two more hops may have returned after a route change, and be the only
  // copy.
  const auto is_original = [&](Entry other) {
    return other.fingerprint == entry.fingerprint &&
           (packet.is_downward() || entry.hop_count < other.hop_count + 2);
  };
  if (std::ranges::any_of(entries_, is_original)) return false;
  entries_[next_index_++ % entries_.size()] = entry;
  return true;
}

}  // namespace fieldmesh
