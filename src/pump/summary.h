// The signed record that each pump floods to all others. docs/summaries.md has the bytes.
#pragma once

#include "crypto/device_signature.h"
#include "pump/confirmation_table.h"

namespace fieldmesh {

/// Successive summaries name further ones.
inline constexpr std::size_t kMaxMissingIdCount = 16;
/// A challenge of more pumps is a roll call.
inline constexpr std::size_t kMaxChallengedIdCount = 16;
/// Further echoes of a summary form a GroupEcho, and those beyond that wait for the next summary.
inline constexpr std::size_t kMaxSingleEchoCount = 12;
inline constexpr std::size_t kMaxEchoCount = 128;
inline constexpr std::size_t kMaxSummaryBytes = 3000;

/// Milliseconds on the monotonic clock of a summary's pump, from an origin above its earlier boots.
/// 48 bits. Zero means that there is no summary.
using SummaryVersion = std::uint64_t;
inline constexpr SummaryVersion kMaxSummaryVersion = (1ULL << 48U) - 1;
/// The most by which rounding makes two pumps infer different bounds from two versions.
inline constexpr std::chrono::milliseconds kVersionError = 2ms;

/// Names content that is too large for a summary, and that changes less often.
struct AttachmentId {
  Bytes<16> hash{};
  std::uint32_t size = 0;

  auto operator<=>(const AttachmentId&) const = default;
};

/// States that another pump's clock was at least `offset` ahead of the summary's version.
struct ClockEcho {
  NodeId pump_id{};
  std::uint32_t clock_id = 0;
  std::chrono::milliseconds offset{};

  bool operator==(const ClockEcho&) const = default;
};

/// Many echoes, with one hash instead of their clock ids.
struct GroupEcho {
  using Hash = Bytes<16>;

  Hash hash{};
  /// By ascending id. Each `clock_id` is 0, and each `offset` a multiple of get_offset_unit().
  std::vector<ClockEcho> members;

  std::chrono::milliseconds get_offset_unit() const { return members.size() <= 32 ? 100ms : 1s; }
  bool operator==(const GroupEcho&) const = default;
};

/// Asks other pumps for a summary that is provably later than a version of this pump.
struct Challenges {
  /// For every pump, or 0.
  SummaryVersion roll_call_version = 0;
  /// For `ids`, or for every pump if it equals `roll_call_version`.
  SummaryVersion version = 0;
  std::vector<NodeId> ids;
  /// The answers to `version` cannot rely on an earlier echo, which may have been lost.
  bool requires_echoes = false;

  bool operator==(const Challenges&) const = default;
};

/// Some of the confirmed entries of a table, as changes to an attachment that is not new.
struct ConfirmedSubset {
  AttachmentId base;
  ByteVector changes;

  bool operator==(const ConfirmedSubset&) const = default;
};

/// The first bytes of a StateDigest.
using DigestPrefix = Bytes<2>;

/// What a pump observed when it stored its state. See ContactSnapshot.
struct OrderEvidence {
  /// On the clock of the times in the table. It also identifies the snapshot.
  WallTime ordered_at{};
  std::chrono::seconds listening_time{};
  /// The monotonic time from `ordered_at` to the signature, rounded down to kOrderAgeUnit. A later
  /// boot does not know it.
  std::optional<Duration> age;
  DigestPrefix previous_digest{};
  /// Each value is the number of seconds for which that pump had left a challenge unanswered.
  ConfirmationTable silent_pumps;

  bool operator==(const OrderEvidence&) const = default;
};
inline constexpr Duration kOrderAgeUnit = 100ms;

struct Summary {
  NodeId pump_id{};
  SummaryVersion version = 0;
  /// Random. Versions with equal values are on one clock.
  std::uint32_t clock_id = 0;
  StateDigest digest{};
  /// The pump's wall clock minus `version`, which is 0 unless that clock has stepped.
  std::chrono::seconds wall_offset{};
  std::optional<OrderEvidence> evidence;
  /// DeviceCensus::get_hash().
  std::uint32_t device_hash = 0;
  /// DeviceCensus::compute_unheard_hash().
  std::uint32_t unheard_hash = 0;
  /// Network::is_state_unconfirmed().
  bool is_unconfirmed = false;
  /// The pump has stored `digest` during this boot, and awaits no further confirmation.
  bool is_complete = false;

  /// `table_patch` and then `table_changes` apply to `table`, and the result is for `digest`.
  /// Otherwise all three are outdated.
  bool has_table = false;
  AttachmentId table;
  AttachmentId table_patch;
  ByteVector table_changes;
  /// For `digest`. It serves the pumps that do not have those attachments yet.
  std::optional<ConfirmedSubset> confirmed_subset;
  /// A PumpStatus.
  AttachmentId status;
  /// That status has changed, and waits for its next interval.
  bool is_status_outdated = false;
  /// Some of the devices that the pump has heard of, and that no summary lists. Each value is the
  /// device's reporter if that is revoked, and otherwise 0.
  ConfirmationTable missing_devices;

  Challenges challenges;
  std::vector<ClockEcho> echoes;
  std::optional<GroupEcho> group_echo;

  bool has_echo() const { return !echoes.empty() || group_echo; }
  WallTime get_wall_time() const {
    return WallTime{std::chrono::milliseconds(version) + wall_offset};
  }
  std::array<AttachmentId, 4> list_attachments() const {
    return {table, table_patch, status, confirmed_subset ? confirmed_subset->base : AttachmentId{}};
  }
  bool operator==(const Summary&) const = default;
};

/// A summary as it travels.
struct SignedSummary {
  Summary summary;
  /// The fields after `pump_id` and `version`, and the signature.
  ByteVector bytes;
};

AttachmentId compute_attachment_id(Crypto& crypto, ByteView content);
SignedSummary sign_summary(const DeviceSigner& signer, const Summary& summary);
/// Does not check the signature.
[[nodiscard]] std::optional<SignedSummary> parse_summary(NodeId pump_id, SummaryVersion version,
                                                         ByteView bytes);
[[nodiscard]] bool verify_summary(Crypto& crypto, const VerificationKey& key,
                                  const SignedSummary& summary);

}  // namespace fieldmesh
