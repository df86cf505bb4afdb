#include "harness/sim/phase_limits.h"

#include "core/epoch/key_wrap.h"
#include "core/transport/state_confirmation.h"
#include "harness/graph.h"
#include "harness/sim/cost_model.h"

namespace fieldmesh::harness {
namespace {

constexpr CpuTime kShortHashCost = get_hash_cost(1, /*is_keyed=*/false);
/// A broadcast's header, an epoch, a commitment, one addressed wrap and the checksum.
constexpr std::size_t kMinKeyOfferBytes =
    6 + 3 + sizeof(KeyCommitment) + sizeof(ShortId) + sizeof(KeyWrap) + kChecksumBytes;
constexpr std::size_t kPacketOverheadBytes = kMaxAirFrameBytes - kMaxSegmentBytes;
/// A group's count, its tag and one id.
constexpr std::size_t kMinGroupBytes = 1 + sizeof(ConfirmationTag) + 3;
/// Most ids of a group take 2 bytes.
constexpr std::size_t kBatchEntryCount = (kMaxSegmentBytes - kConfirmationHeaderBytes) *
                                         kClosedGroupSize /
                                         (kMinGroupBytes + 2 * (kClosedGroupSize - 1));

CpuTime get_write_cost(std::size_t byte_count) {
  return count_blocks(byte_count, kFlashWordBytes) * kControllerCosts.word_write;
}

CpuTime get_frame_time(const RadioProfile& profile, std::size_t air_bytes) {
  return profile.turnaround + profile.get_airtime(air_bytes);
}

/// A relay opens and seals the packet while the link acknowledgement is in the air.
CpuTime get_packet_hop_time(const RadioProfile& profile, std::size_t air_bytes) {
  return get_frame_time(profile, air_bytes) + kHandleFrameCost +
         2 * get_aead_cost(kLinkHeaderBytes, air_bytes - kLinkHeaderBytes - kTagBytes);
}

/// An unreached node has the depth 0, so that it is never the last.
std::vector<std::uint32_t> count_depths(const Field& field, std::vector<NodeIndex> sources) {
  auto depths = count_hops(
      field, [](NodeIndex, NodeIndex) { return true; }, std::move(sources));
  std::ranges::replace(depths, kUnreached, 0U);
  return depths;
}

}  // namespace

PhaseLimits compute_phase_limits(const Field& field, const RadioProfile& profile,
                                 const Step& step) {
  const std::size_t order_bytes = step.order.bytes.size();
  const CpuTime wake_hop =
      get_frame_time(profile, kWakeFrameBytes) + kHandleFrameCost + kShortHashCost;
  const CpuTime order_hop = get_frame_time(profile, std::min(order_bytes, kMaxAirFrameBytes)) +
                            kHandleFrameCost + kShortHashCost;
  // Every node verifies and stores the order after it has relayed it, so this counts once.
  const CpuTime storage_time = kSignatureCheckCost + get_write_cost(order_bytes);
  // The pad of the received wrap, the commitment, and the pad of the next wrap.
  const CpuTime key_hop = get_frame_time(profile, kMinKeyOfferBytes) + kHandleFrameCost +
                          3 * kShortHashCost + get_write_cost(sizeof(SymmetricKey));
  const CpuTime batch_hop = get_packet_hop_time(
      profile, kPacketOverheadBytes + kConfirmationHeaderBytes + kMinGroupBytes);
  const CpuTime summary_hop = get_packet_hop_time(profile, kMaxAirFrameBytes);
  const CpuTime full_batch_time =
      get_frame_time(profile, kMaxAirFrameBytes) + get_frame_time(profile, kLinkAckBytes);

  const std::vector<std::uint32_t> depths = count_depths(field, step.via);
  const auto get_adoption_time = [&](std::uint32_t depth) {
    return storage_time + depth * std::max(order_hop, key_hop);
  };
  CpuTime confirmed{};
  CpuTime answered{};
  for (const NodeIndex pump : field.get_pumps()) {
    const std::vector<std::uint32_t> pump_depths = count_depths(field, {pump});
    CpuTime last_arrival{};
    std::size_t entry_count = 0;
    for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
      if (field.get_pump(node) != pump) continue;
      ++entry_count;
      last_arrival =
          std::max(last_arrival, get_adoption_time(depths[node]) + pump_depths[node] * batch_hop);
    }
    // The pump's radio receives one batch at a time.
    last_arrival =
        std::max(last_arrival, get_adoption_time(depths[pump]) +
                                   count_blocks(entry_count, kBatchEntryCount) * full_batch_time);
    confirmed = std::max(confirmed, last_arrival);
    for (const NodeIndex other : field.get_pumps()) {
      answered = std::max(answered, last_arrival + pump_depths[other] * summary_hop +
                                        2 * kSignatureCheckCost / kPumpCosts.speedup);
    }
  }
  const std::uint32_t max_depth = std::ranges::max(depths);
  const auto round_time = [](CpuTime time) { return std::chrono::round<Duration>(time); };
  return {round_time(max_depth * wake_hop), round_time(storage_time + max_depth * order_hop),
          round_time(get_adoption_time(max_depth)), round_time(confirmed), round_time(answered)};
}

}  // namespace fieldmesh::harness
