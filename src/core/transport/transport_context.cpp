#include "core/transport/transport_context.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr int kLoadedRouteEstimates = 4;
/// A lost segment is then still repeated before the next reading.
constexpr Duration kMaxLoadedRoundTrip = 25s;

}  // namespace

bool TransportContext::is_either_revoked(NodeId peer) const {
  return revocations.is_revoked(peer) || revocations.is_revoked(identity.get_id());
}

tl::expected<void, SendError> TransportContext::check_message(NodeId destination,
                                                              ByteView payload) const {
  if (payload.size() > kMaxPayloadBytes) return tl::unexpected(SendError::kPayloadTooLarge);
  const bool is_peer = identity.is_pump()
                           ? destination != identity.get_id()
                           : destination == pump_id || destination == identity.pump_id;
  if (!is_peer || destination == kNoNode || to_underlying(destination) > kMaxNodeId) {
    return tl::unexpected(SendError::kInvalidDestination);
  }
  if (revocations.is_revoked(identity.get_id())) return tl::unexpected(SendError::kSenderRevoked);
  if (!identity.is_pump()) return {};  // Readings wait for a revoked pump's successor.
  if (revocations.is_excluded(destination)) return tl::unexpected(SendError::kDestinationRevoked);
  return {};
}

Duration TransportContext::estimate_loaded_round_trip(NodeId pump) const {
  return std::min(kLoadedRouteEstimates * network.estimate_round_trip(pump), kMaxLoadedRoundTrip);
}

Duration TransportContext::get_min_timeout() const {
  return is_secondary ? estimate_loaded_round_trip(pump_id) : Duration{};
}

Duration TransportContext::get_max_timeout() const {
  return kMaxRetransmitTimeout + network.estimate_round_trip(pump_id) / 2;
}

std::uint64_t TransportContext::generate_u64() const {
  return Reader(entropy.generate_array<Bytes<8>>()).read_u64();
}

Duration TransportContext::generate_delay(Duration limit) const {
  return Duration{generate_u64() % static_cast<std::uint64_t>(limit.count() + 1)};
}

}  // namespace fieldmesh
