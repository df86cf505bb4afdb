#include "pump/statement.h"

namespace fieldmesh {
namespace {

ByteVector build_statement_message(NodeId pump_id, SummaryVersion version, ByteView content) {
  ByteBuffer<kMaxSummaryBytes + 32> message;
  Writer(message)
      .write_bytes(to_bytes("fieldmesh statement:"))
      .write_node_id(pump_id)
      .write_bytes(encode_integer<6>(version))
      .write_bytes(content);
  return {message.begin(), message.end()};
}

}  // namespace

SignedStatement sign_statement(const DeviceSigner& signer, NodeId pump_id, SummaryVersion version,
                               ByteView content) {
  SignedStatement statement{pump_id, version, {content.begin(), content.end()}};
  const Signature signature =
      signer.sign_message(build_statement_message(pump_id, version, content));
  statement.bytes.insert(statement.bytes.end(), signature.begin(), signature.end());
  return statement;
}

bool verify_statement(Crypto& crypto, const VerificationKey& key,
                      const SignedStatement& statement) {
  const ByteView bytes = statement.bytes;
  if (bytes.size() < sizeof(Signature) || bytes.size() > kMaxSummaryBytes) return false;
  const ByteView content = bytes.first(bytes.size() - sizeof(Signature));
  return crypto.verify_signature(
      key, build_statement_message(statement.pump_id, statement.version, content),
      Reader(bytes.last(sizeof(Signature))).read_array<Signature>());
}

}  // namespace fieldmesh
