#pragma once

#include "core/routing/packet.h"

namespace fieldmesh {

/// A lost link acknowledgement duplicates a packet, and the copies would multiply at every hop.
class DuplicateFilter {
 public:
  /// `secret` keeps an insider from building a packet that displaces another.
  explicit DuplicateFilter(std::uint64_t secret = 0) : secret_(secret) {}

  /// Returns false if `packet` is a copy of one of the last few.
  [[nodiscard]] bool accept_packet(const Packet& packet);
  /// True even for a copy that accept_packet() takes because it has returned.
  bool contains_packet(const Packet& packet) const;

 private:
  static constexpr std::size_t kSize = 40;

  std::uint32_t compute_fingerprint(const Packet& packet) const;

  std::uint64_t secret_;
  std::array<std::uint32_t, kSize> fingerprints_{};
  std::array<std::uint16_t, kSize> hop_counts_{};
  std::size_t next_index_ = 0;
};

}  // namespace fieldmesh
