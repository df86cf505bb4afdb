// The signed statement that each pump floods to all others. docs/summaries.md has the bytes.
#pragma once

#include "crypto/device_signature.h"
#include "pump/confirmation_table.h"

namespace fieldmesh {

/// Any one missing device withholds the answer, so a summary names only the lowest ids.
inline constexpr std::size_t kMaxMissingIdCount = 16;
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

struct Summary {
  NodeId pump_id{};
  SummaryVersion version = 0;
  /// Random. Versions with equal values are on one clock.
  std::uint32_t clock_id = 0;
  StateDigest digest{};
  /// The pump's wall clock, to a second.
  WallTime signed_at{};
  /// ContactSnapshot::ordered_at and `listening_since`, on that clock. Zero without a snapshot.
  WallTime state_changed_at{};
  WallTime listening_since{};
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
  /// Some of the devices that the pump has heard of, and that no summary lists.
  std::vector<NodeId> missing_ids;

  /// Unless it is zero, it challenges every pump. Each answers each serial once, with an echo.
  std::uint8_t roll_call_serial = 0;
  /// The same for `challenged_ids`.
  std::uint8_t challenge_serial = 0;
  std::vector<NodeId> challenged_ids;
  std::vector<SummaryEcho> echoes;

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
