// The short signed record that a question waits for. docs/summaries.md has the bytes.
#pragma once

#include "pump/summary.h"

namespace fieldmesh {

/// A summary that omits the fields of an earlier one. The overlay can verify it without that.
struct SignedStatement {
  NodeId pump_id{};
  /// On the same clock as the versions of the pump's summaries.
  SummaryVersion version = 0;
  /// The pump's state. Most statements have the same, so they can share it on a link.
  StateDigest digest{};
  /// The content and the signature. At most kMaxSummaryBytes.
  ByteVector bytes;
};

SignedStatement sign_statement(const DeviceSigner& signer, NodeId pump_id, SummaryVersion version,
                               const StateDigest& digest, ByteView content);
[[nodiscard]] bool verify_statement(Crypto& crypto, const VerificationKey& key,
                                    const SignedStatement& statement);

/// `base` is null, or the latest summary that the pump has published.
SignedStatement sign_statement(const DeviceSigner& signer, const Summary& summary,
                               const SignedSummary* base);
/// Returns nullopt if the statement is malformed, or needs another base. Does not check the
/// signature.
[[nodiscard]] std::optional<Summary> parse_statement(const SignedStatement& statement,
                                                     const SignedSummary* base);

}  // namespace fieldmesh
