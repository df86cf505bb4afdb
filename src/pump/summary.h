// The signed statement that each pump floods to all others. docs/summaries.md has the bytes.
#pragma once

#include "crypto/device_signature.h"
#include "pump/confirmation_table.h"

namespace fieldmesh {

/// Successive summaries name further ones.
inline constexpr std::size_t kMaxMissingIdCount = 16;
/// Further pumps do not count as silent.
inline constexpr std::size_t kMaxSilentPumpCount = 32;
/// A challenge of more pumps is a roll call.
inline constexpr std::size_t kMaxChallengedIdCount = 16;
inline constexpr std::size_t kMaxSummaryBytes = 2048;

/// Milliseconds on the monotonic clock of a summary's pump, from an origin above its earlier boots.
/// 48 bits. Zero means that there is no summary.
using SummaryVersion = std::uint64_t;
inline constexpr SummaryVersion kMaxSummaryVersion = (1ULL << 48U) - 1;

/// Names content that is too large for a summary, and that changes less often.
struct AttachmentId {
  Bytes<16> hash{};
  std::uint32_t size = 0;

  auto operator<=>(const AttachmentId&) const = default;
};

/// The first bytes of a summary's signature, which only its pump can predict.
using SummaryToken = Bytes<6>;

/// Proves that a summary was signed at least `hold_time` after the one with `token`.
struct SummaryEcho {
  SummaryToken token{};
  Duration hold_time{};

  bool operator==(const SummaryEcho&) const = default;
};

/// Answers the first roll call of every pump at once. See BootSet.
struct BootEcho {
  using Hash = Bytes<16>;

  Hash hash{};
  /// In the order of the pump ids: the time since the first summary of that boot arrived.
  ByteVector hold_seconds;

  bool operator==(const BootEcho&) const = default;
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
  /// The pump's wall clock, to a second.
  WallTime signed_at{};
  std::optional<OrderEvidence> evidence;
  /// DeviceCensus::get_hash().
  std::uint32_t device_hash = 0;
  /// Network::is_state_unconfirmed().
  bool is_unconfirmed = false;
  /// An operator waits for it, so it takes every link at once.
  bool is_urgent = false;

  /// `table_patch` and then `table_changes` apply to `table`, and the result is for `digest`.
  /// Otherwise all three are outdated.
  bool has_table = false;
  AttachmentId table;
  AttachmentId table_patch;
  ByteVector table_changes;
  /// A PumpStatus.
  AttachmentId status;
  /// That status has changed, and waits for its next interval.
  bool is_status_outdated = false;
  /// Some of the devices that the pump has heard of, and that no summary lists. Each value is the
  /// device's reporter if that is revoked, and otherwise 0.
  ConfirmationTable missing_devices;

  /// Unless it is zero, it challenges every pump. Each answers each serial once, with an echo.
  std::uint8_t roll_call_serial = 0;
  /// The same for `challenged_ids`.
  std::uint8_t challenge_serial = 0;
  std::vector<NodeId> challenged_ids;
  std::vector<SummaryEcho> echoes;
  std::optional<BootEcho> boot_echo;

  bool has_echo() const { return !echoes.empty() || boot_echo; }
  std::array<AttachmentId, 3> list_attachments() const { return {table, table_patch, status}; }
  bool operator==(const Summary&) const = default;
};

/// A summary as it travels.
struct SignedSummary {
  Summary summary;
  /// The fields after `pump_id` and `version`, and the signature.
  ByteVector bytes;

  SummaryToken get_token() const;
};

AttachmentId compute_attachment_id(Crypto& crypto, ByteView content);
SignedSummary sign_summary(const DeviceSigner& signer, const Summary& summary);
/// Does not check the signature.
[[nodiscard]] std::optional<SignedSummary> parse_summary(NodeId pump_id, SummaryVersion version,
                                                         ByteView bytes);
[[nodiscard]] bool verify_summary(Crypto& crypto, const VerificationKey& key,
                                  const SignedSummary& summary);

}  // namespace fieldmesh
