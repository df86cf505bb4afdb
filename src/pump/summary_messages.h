// The segments between two pumps. docs/lockout.md has the bytes.
#pragma once

#include "core/identity/identity.h"
#include "core/transport/segment.h"
#include "pump/summary.h"

namespace fieldmesh {

/// Needs no tag, because the root has signed the certificate.
struct PumpIntroduction {
  bool is_request = false;  // The sender lacks the receiver's certificate.
  Certificate certificate;
};

struct SummaryUpdateId {
  std::uint64_t boot_id = 0;  // Random for each start of the update's sender.
  std::uint32_t serial = 0;

  bool operator==(const SummaryUpdateId&) const = default;
};

struct SummaryUpdate {
  SummaryUpdateId id;
  /// The changes apply to an empty table, and not to the result of the previous update.
  bool is_reset = false;
  /// The result is the sender's whole table for `digest`.
  bool is_complete = false;
  StateDigest digest{};
  std::vector<SummaryChange> changes;
  std::vector<NodeId> missing_ids;  // As in Summary.
};

struct SummaryAcknowledgement {
  SummaryUpdateId id;
  bool is_applied = false;  // False if the receiver lacks the previous update.
  /// As in Summary, given that update. Only for a complete one.
  std::vector<NodeId> missing_ids;
  /// Network::is_state_unconfirmed() at its sender.
  bool is_unconfirmed = false;
};

Segment encode_introduction(const PumpIntroduction& introduction);
[[nodiscard]] std::optional<PumpIntroduction> parse_introduction(ByteView segment);

/// Returns how many of the first changes of `update` fit in one segment.
std::size_t count_fitting_changes(const SummaryUpdate& update);

/// Encodes and authenticates the segments between this pump and one other. Its keys are static, and
/// only ever key a MAC, so no restart or restored disk can repeat a nonce.
class SummaryCodec {
 public:
  /// Returns nullopt unless the root has certified `peer` as a pump.
  static std::optional<SummaryCodec> create_codec(Crypto& crypto, const Identity& identity,
                                                  const Certificate& peer);

  /// Times travel as ages, so each pump passes its own clock as `now`.
  Segment seal_update(const SummaryUpdate& update, WallTime now) const;
  [[nodiscard]] std::optional<SummaryUpdate> open_update(ByteView segment, WallTime now) const;
  Segment seal_acknowledgement(const SummaryAcknowledgement& acknowledgement) const;
  [[nodiscard]] std::optional<SummaryAcknowledgement> open_acknowledgement(ByteView segment) const;

 private:
  explicit SummaryCodec(Crypto& crypto) : crypto_(&crypto) {}

  void append_tag(Segment& segment) const;
  /// Returns the bytes between the type and the tag, or none if the tag is wrong.
  ByteView verify_tag(ByteView segment) const;

  Crypto* crypto_;
  Secret<32> send_key_;
  Secret<32> receive_key_;
};

}  // namespace fieldmesh
