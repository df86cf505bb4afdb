#include "pump/statement.h"

#include "pump/summary_fields.h"

namespace fieldmesh {
namespace {

ByteVector build_statement_message(const SignedStatement& statement, ByteView content) {
  ByteBuffer<kMaxSummaryBytes + 64> message;
  Writer(message)
      .write_bytes(to_bytes("fieldmesh statement:"))
      .write_node_id(statement.pump_id)
      .write_bytes(encode_integer<6>(statement.version))
      .write_bytes(statement.digest)
      .write_bytes(content);
  return {message.begin(), message.end()};
}

}  // namespace

SignedStatement sign_statement(const DeviceSigner& signer, NodeId pump_id, SummaryVersion version,
                               const StateDigest& digest, ByteView content) {
  SignedStatement statement{pump_id, version, digest, {content.begin(), content.end()}};
  const Signature signature = signer.sign_message(build_statement_message(statement, content));
  statement.bytes.insert(statement.bytes.end(), signature.begin(), signature.end());
  return statement;
}

bool verify_statement(Crypto& crypto, const VerificationKey& key,
                      const SignedStatement& statement) {
  const ByteView bytes = statement.bytes;
  if (bytes.size() < sizeof(Signature) || bytes.size() > kMaxSummaryBytes) return false;
  const ByteView content = bytes.first(bytes.size() - sizeof(Signature));
  return crypto.verify_signature(key, build_statement_message(statement, content),
                                 Reader(bytes.last(sizeof(Signature))).read_array<Signature>());
}

SignedStatement sign_statement(const DeviceSigner& signer, const Summary& summary,
                               const SignedSummary* base) {
  return sign_statement(signer, summary.pump_id, summary.version, summary.digest,
                        encode_summary_fields(summary, base));
}

std::optional<Summary> parse_statement(const SignedStatement& statement,
                                       const SignedSummary* base) {
  const ByteView bytes = statement.bytes;
  if (bytes.size() < sizeof(Signature)) return std::nullopt;
  return parse_summary_fields(statement.pump_id, statement.version, statement.digest,
                              bytes.first(bytes.size() - sizeof(Signature)), base);
}

}  // namespace fieldmesh
