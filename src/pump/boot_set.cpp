#include "pump/boot_set.h"

#include "core/wire/codec.h"
#include "pump/summary_limits.h"

namespace fieldmesh {

void BootSet::add_boot(NodeId pump_id, std::uint32_t clock_id, Instant now) {
  const auto boot = boots_.find(pump_id);
  if (boot != boots_.end() && boot->second.clock_id == clock_id) return;
  boots_[pump_id] = {clock_id, now};
  hash_.reset();
}

void BootSet::remove_pump(NodeId pump_id) {
  boots_.erase(pump_id);
  hash_.reset();
}

const BootEcho::Hash& BootSet::get_hash() {
  if (hash_) return *hash_;
  ByteVector bytes;
  for (const auto& [id, boot] : boots_) {
    const auto entry = encode_integer<7>(std::uint64_t{to_underlying(id)} << 32U | boot.clock_id);
    bytes.insert(bytes.end(), entry.begin(), entry.end());
  }
  return hash_.emplace(
      take_prefix<BootEcho::Hash>(crypto_.compute_hash({to_bytes("fieldmesh boot set:"), bytes})));
}

BootEcho BootSet::build_echo(Instant now) {
  BootEcho echo{get_hash()};
  for (const auto& [id, boot] : boots_) {
    const auto hold_seconds = (now - boot.first_summary_at) / 1s;
    echo.hold_seconds.push_back(
        static_cast<std::uint8_t>(std::min<std::int64_t>(hold_seconds, UINT8_MAX)));
  }
  return echo;
}

std::optional<Instant> BootSet::find_signing_bound(const BootEcho& echo, NodeId own_id) {
  const auto own = boots_.find(own_id);
  if (own == boots_.end() || echo.hold_seconds.size() != boots_.size() || echo.hash != get_hash())
    return std::nullopt;
  const std::chrono::seconds hold_time{echo.hold_seconds[std::distance(boots_.begin(), own)]};
  return own->second.first_summary_at + subtract_clock_drift(hold_time);
}

}  // namespace fieldmesh
