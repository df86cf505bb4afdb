#pragma once

#include "core/routing/packet.h"

namespace fieldmesh {

/// A lost link acknowledgement duplicates a packet, and the copies would multiply at every hop.
class DuplicateFilter {
 public:
  /// Returns false if `packet` is a copy of one of the last few.
  [[nodiscard]] bool accept_packet(const Packet& packet);

 private:
  struct Entry {
    std::uint32_t fingerprint : 22 = 0;
    std::uint32_t hop_count : 10 = 0;
  };

  std::array<Entry, 48> entries_{};
  std::size_t next_index_ = 0;
};

}  // namespace fieldmesh
