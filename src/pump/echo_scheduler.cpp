#include "pump/echo_scheduler.h"

#include <utility>

#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

using std::chrono::milliseconds;

/// A summary that is due anyway improves the bounds that would gain more than this. That also
/// makes up for the drift of the clocks.
constexpr Duration kMinEchoGain = 2s;
/// So many optional echoes leave a summary in one frame.
constexpr std::size_t kMaxOptionalEchoCount = 4;

}  // namespace

GroupEcho::Hash compute_group_hash(Crypto& crypto, std::span<const ClockEcho> echoes) {
  ByteVector bytes;
  for (const ClockEcho& echo : echoes) {
    const auto entry =
        encode_integer<7>(std::uint64_t{to_underlying(echo.pump_id)} << 32U | echo.clock_id);
    bytes.insert(bytes.end(), entry.begin(), entry.end());
  }
  return take_prefix<GroupEcho::Hash>(
      crypto.compute_hash({to_bytes("fieldmesh clock ids:"), bytes}));
}

milliseconds EchoScheduler::ClockSample::get_bound(Instant now) const {
  return version + std::chrono::floor<milliseconds>(subtract_clock_drift(now - time));
}

Duration EchoScheduler::Peer::get_gain() const {
  if (!echoed) return Duration::max();
  const Instant time = std::max(best.time, echoed->time);
  return best.get_bound(time) - echoed->get_bound(time);
}

bool EchoScheduler::Peer::needs_echo(const EchoRules& rules) const {
  return !echoed || is_echo_requested || get_gain() > rules.max_error ||
         (has_open_challenge() && echoed->get_bound(rules.now) < required_version + kVersionError);
}

bool EchoScheduler::Peer::repeats_echo(RecordKind kind, Instant now) const {
  // A summary also replaces the base that the last statement needs.
  return now < repeat_until.at(to_underlying(kind)) ||
         now < repeat_until.at(to_underlying(RecordKind::kStatement));
}

void EchoScheduler::replace_clock(Peer& peer, std::uint32_t clock_id, ClockSample sample) {
  // The other pumps can match a group only while they have its clock ids.
  const bool spoils_group =
      peer.is_in_group && peer.repeats_echo(RecordKind::kSummary, sample.time);
  peer = {.clock_id = clock_id,
          .best = sample,
          .has_spoiled_group = peer.has_spoiled_group || spoils_group};
  if (!spoils_group) return;
  for (auto& [id, other] : peers_) {
    if (std::exchange(other.is_in_group, false)) other.echoed.reset();
  }
}

void EchoScheduler::handle_summary(const Summary& summary, Instant now) {
  const ClockSample sample{milliseconds(summary.version), now};
  const auto [entry, is_new] = peers_.try_emplace(summary.pump_id);
  Peer& peer = entry->second;
  if (is_new || peer.clock_id != summary.clock_id) replace_clock(peer, summary.clock_id, sample);
  if (sample.version > peer.best.get_bound(now)) peer.best = sample;

  const Challenges& challenges = summary.challenges;
  const bool is_named = std::ranges::count(challenges.ids, own_id_) != 0 ||
                        challenges.roll_call_version == challenges.version;
  peer.required_version =
      std::max({peer.required_version, milliseconds(challenges.roll_call_version),
                milliseconds(is_named ? challenges.version : 0)});
  if (!is_named || !challenges.requires_echoes || challenges.version <= peer.echo_request_version)
    return;
  peer.echo_request_version = challenges.version;
  peer.is_echo_requested = true;
  if (!peer.echoed) return;
  // Its clock may have lost time since the earlier samples.
  peer.echoed = peer.best = sample;
  peer.proved_version = {};
}

bool EchoScheduler::is_answer_due() const {
  return std::ranges::any_of(peers_, [](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.echoed || peer.has_open_challenge() || peer.is_echo_requested;
  });
}

bool EchoScheduler::has_inexact_echo(Duration max_error) const {
  return std::ranges::any_of(
      peers_, [=](const auto& entry) { return entry.second.get_gain() > max_error; });
}

bool EchoScheduler::has_several_new_clocks() const {
  const std::size_t count =
      std::ranges::count_if(peers_, [](const auto& entry) { return !entry.second.echoed; });
  return count > 1;
}

bool EchoScheduler::needs_group(const EchoRules& rules) const {
  const std::size_t count = std::ranges::count_if(peers_, [&](const auto& entry) {
    return entry.second.needs_echo(rules) ||
           entry.second.repeats_echo(RecordKind::kStatement, rules.now);
  });
  return count > kMaxSingleEchoCount;
}

std::vector<NodeId> EchoScheduler::select_pumps(RecordKind kind, const EchoRules& rules) const {
  const Instant now = rules.now;
  std::vector<NodeId> ids;
  std::vector<NodeId> optional_ids;
  for (const auto& [id, peer] : peers_) {
    if (peer.needs_echo(rules) || peer.repeats_echo(kind, now)) {
      ids.push_back(id);
    } else if (peer.has_open_challenge() ||
               (kind == RecordKind::kSummary && peer.get_gain() > kMinEchoGain)) {
      optional_ids.push_back(id);
    }
  }
  const auto get_gain = [this](NodeId id) { return peers_.at(id).get_gain(); };
  for (std::vector<NodeId>* list : {&ids, &optional_ids})
    std::ranges::stable_sort(*list, std::greater{}, get_gain);
  std::stable_partition(ids.begin(), ids.end(), [&](NodeId id) {
    const Peer& peer = peers_.at(id);
    return kind == RecordKind::kStatement ? peer.repeats_echo(kind, now)
                                          : peer.prefers_single_echo();
  });
  const bool has_group = kind == RecordKind::kSummary && ids.size() > kMaxSingleEchoCount;
  for (const NodeId id : optional_ids) {
    if (has_group ? get_gain(id) > kMinEchoGain : ids.size() < kMaxOptionalEchoCount)
      ids.push_back(id);
  }
  ids.resize(std::min(ids.size(), has_group ? kMaxEchoCount : kMaxSingleEchoCount));
  return ids;
}

void EchoScheduler::add_echoes(Summary& summary, RecordKind kind, const EchoRules& rules) {
  const Instant now = rules.now;
  const std::vector<NodeId> ids = select_pumps(kind, rules);
  const milliseconds own_version(summary.version);
  summary.echoes.clear();
  GroupEcho group;
  for (const NodeId id : ids) {
    const Peer& peer = peers_.at(id);
    const bool is_single =
        ids.size() <= kMaxSingleEchoCount ||
        (peer.prefers_single_echo() && summary.echoes.size() < kMaxSingleEchoCount);
    (is_single ? summary.echoes : group.members)
        .push_back({id, peer.clock_id, peer.best.get_bound(now) - own_version});
  }
  const milliseconds unit = group.get_offset_unit();
  for (ClockEcho& echo : group.members) echo.offset -= (echo.offset % unit + unit) % unit;
  for (auto& [id, peer] : peers_) {
    peer.proved_version = peer.echoed ? peer.echoed->get_bound(now) - kVersionError : 0ms;
    peer.is_in_group &= kind != RecordKind::kSummary;
  }
  for (std::vector<ClockEcho>* echoes : {&summary.echoes, &group.members}) {
    std::ranges::sort(*echoes, {}, &ClockEcho::pump_id);
    for (const ClockEcho& echo : *echoes) {
      Peer& peer = peers_.at(echo.pump_id);
      if (peer.needs_echo(rules) || peer.has_open_challenge() || !peer.repeats_echo(kind, now))
        peer.repeat_until.at(to_underlying(kind)) = now + rules.repeat_time;
      peer.echoed = {own_version + echo.offset, now};
      peer.proved_version = std::max(peer.proved_version, peer.echoed->version);
      peer.is_echo_requested = false;
    }
  }
  summary.group_echo.reset();
  if (group.members.empty()) return;
  group.hash = compute_group_hash(crypto_, group.members);
  for (ClockEcho& echo : group.members) {
    echo.clock_id = 0;
    peers_.at(echo.pump_id).is_in_group = true;
  }
  summary.group_echo = std::move(group);
}

}  // namespace fieldmesh
