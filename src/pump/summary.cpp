#include "pump/summary.h"

#include "pump/summary_fields.h"

namespace fieldmesh {
namespace {

ByteVector build_signed_bytes(const Summary& summary, ByteView content) {
  ByteBuffer<kMaxSummaryBytes + 32> message;
  Writer(message)
      .write_bytes(to_bytes("fieldmesh summary:"))
      .write_node_id(summary.pump_id)
      .write_bytes(encode_integer<6>(summary.version))
      .write_bytes(content);
  return {message.begin(), message.end()};
}

}  // namespace

AttachmentId compute_attachment_id(Crypto& crypto, ByteView content) {
  return {take_prefix<Bytes<16>>(crypto.compute_hash({to_bytes("fieldmesh attachment:"), content})),
          static_cast<std::uint32_t>(content.size())};
}

SignedSummary sign_summary(const DeviceSigner& signer, const Summary& summary) {
  ByteBuffer<kMaxSummaryBytes> bytes;
  Writer writer(bytes);
  writer.write_bytes(summary.digest).write_bytes(encode_summary_fields(summary, nullptr));
  writer.write_bytes(signer.sign_message(build_signed_bytes(summary, bytes)));
  return {summary, {bytes.begin(), bytes.end()}};
}

std::optional<SignedSummary> parse_summary(NodeId pump_id, SummaryVersion version, ByteView bytes) {
  if (bytes.size() < sizeof(Signature) || bytes.size() > kMaxSummaryBytes) return std::nullopt;
  Reader reader(bytes.first(bytes.size() - sizeof(Signature)));
  const auto digest = reader.read_array<StateDigest>();
  auto summary = parse_summary_fields(pump_id, version, digest, reader.read_remaining(), nullptr);
  if (!summary) return std::nullopt;
  return SignedSummary{*std::move(summary), {bytes.begin(), bytes.end()}};
}

bool verify_summary(Crypto& crypto, const VerificationKey& key, const SignedSummary& summary) {
  const ByteView bytes = summary.bytes;
  const ByteView content = bytes.first(bytes.size() - sizeof(Signature));
  return crypto.verify_signature(key, build_signed_bytes(summary.summary, content),
                                 Reader(bytes.last(sizeof(Signature))).read_array<Signature>());
}

}  // namespace fieldmesh
