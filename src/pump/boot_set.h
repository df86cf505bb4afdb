// One echo for the first roll calls of many pumps, in one byte for each instead of eight.
//
// When all N pumps start together, each floods an echo for every other, which grows with N cubed.
// But every pump then has the same set of random clock ids. A summary that has the hash of that set
// was signed after each of them was drawn.
#pragma once

#include <map>

#include "core/platform/crypto.h"
#include "pump/summary.h"

namespace fieldmesh {

/// The present boot of each pump with a summary, including this one.
class BootSet {
 public:
  explicit BootSet(Crypto& crypto) : crypto_(crypto) {}

  /// Keeps `now` as the time of the boot's first summary, unless it has that boot already.
  void add_boot(NodeId pump_id, std::uint32_t clock_id, Instant now);
  void remove_pump(NodeId pump_id);

  BootEcho build_echo(Instant now);
  /// Returns the earliest time at which `echo` may have been signed, or nullopt if it is of another
  /// set. The first summary of `own_id` must have been added when it was signed.
  std::optional<Instant> find_signing_bound(const BootEcho& echo, NodeId own_id);

 private:
  struct Boot {
    std::uint32_t clock_id = 0;
    Instant first_summary_at{};
  };

  const BootEcho::Hash& get_hash();

  Crypto& crypto_;
  std::map<NodeId, Boot> boots_;
  std::optional<BootEcho::Hash> hash_;
};

}  // namespace fieldmesh
