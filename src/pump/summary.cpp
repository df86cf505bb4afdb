#include "pump/summary.h"

#include "pump/flag_byte.h"
#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

/// From the lowest bit of the flags byte.
constexpr std::array kSummaryFlags{&Summary::is_unconfirmed, &Summary::is_urgent,
                                   &Summary::has_table, &Summary::is_status_outdated};
constexpr Duration kHoldTimeUnit = 10ms;

using SummaryWriter = Writer<kMaxSummaryBytes>;

ByteVector build_signed_bytes(const Summary& summary, ByteView fields) {
  ByteBuffer<kMaxSummaryBytes + 32> message;
  Writer(message)
      .write_bytes(to_bytes("fieldmesh summary:"))
      .write_node_id(summary.pump_id)
      .write_bytes(encode_integer<6>(summary.version))
      .write_bytes(fields);
  return {message.begin(), message.end()};
}

void write_id_list(SummaryWriter& writer, const std::vector<NodeId>& ids) {
  writer.write_u8(static_cast<std::uint8_t>(ids.size()));
  for (const NodeId id : ids) writer.write_node_id(id);
}

std::vector<NodeId> read_id_list(Reader& reader) {
  std::vector<NodeId> ids(reader.read_u8());
  for (NodeId& id : ids) id = reader.read_node_id();
  return ids;
}

Signature get_signature(const SignedSummary& summary) {
  return Reader(ByteView(summary.bytes).last(sizeof(Signature))).read_array<Signature>();
}

}  // namespace

SummaryToken SignedSummary::get_token() const {
  return take_prefix<SummaryToken>(get_signature(*this));
}

AttachmentId compute_attachment_id(Crypto& crypto, ByteView content) {
  return {take_prefix<Bytes<16>>(crypto.compute_hash({to_bytes("fieldmesh attachment:"), content})),
          static_cast<std::uint32_t>(content.size())};
}

SignedSummary sign_summary(const DeviceSigner& signer, const Summary& summary) {
  ByteBuffer<kMaxSummaryBytes> bytes;
  SummaryWriter writer(bytes);
  writer.write_u32(summary.clock_id)
      .write_u8(encode_flags(summary, kSummaryFlags))
      .write_bytes(summary.digest);
  for (const WallTime time : {summary.signed_at, summary.state_changed_at, summary.listening_since})
    writer.write_u32(static_cast<std::uint32_t>(time.time_since_epoch() / 1s));
  for (const AttachmentId& id : summary.list_attachments())
    writer.write_bytes(id.hash).write_u24(id.size);
  write_id_list(writer, summary.missing_ids);
  writer.write_u8(summary.roll_call_serial).write_u8(summary.challenge_serial);
  write_id_list(writer, summary.challenged_ids);
  writer.write_u8(static_cast<std::uint8_t>(summary.echoes.size()));
  for (const auto& [token, hold_time] : summary.echoes) {
    writer.write_bytes(token).write_u16(
        static_cast<std::uint16_t>(std::min<std::int64_t>(hold_time / kHoldTimeUnit, UINT16_MAX)));
  }
  writer.write_bytes(summary.table_changes);
  writer.write_bytes(signer.sign_message(build_signed_bytes(summary, bytes)));
  return {summary, {bytes.begin(), bytes.end()}};
}

std::optional<SignedSummary> parse_summary(NodeId pump_id, SummaryVersion version, ByteView bytes) {
  if (bytes.size() < sizeof(Signature) || bytes.size() > kMaxSummaryBytes) return std::nullopt;
  Reader reader(bytes.first(bytes.size() - sizeof(Signature)));
  Summary summary{pump_id, version, reader.read_u32()};
  decode_flags(reader.read_u8(), kSummaryFlags, summary);
  summary.digest = reader.read_array<StateDigest>();
  for (WallTime* time : {&summary.signed_at, &summary.state_changed_at, &summary.listening_since})
    *time = WallTime{std::chrono::seconds{reader.read_u32()}};
  for (AttachmentId* id : {&summary.table, &summary.table_patch, &summary.status})
    *id = {reader.read_array<Bytes<16>>(), reader.read_u24()};
  summary.missing_ids = read_id_list(reader);
  summary.roll_call_serial = reader.read_u8();
  summary.challenge_serial = reader.read_u8();
  summary.challenged_ids = read_id_list(reader);
  summary.echoes.resize(reader.read_u8());
  for (SummaryEcho& echo : summary.echoes)
    echo = {reader.read_array<SummaryToken>(), reader.read_u16() * kHoldTimeUnit};
  const ByteView changes = reader.read_remaining();
  summary.table_changes.assign(changes.begin(), changes.end());
  if (!reader.is_valid() || summary.missing_ids.size() > kMaxMissingIdCount ||
      std::max({summary.table.size, summary.table_patch.size, summary.status.size}) >
          kMaxAttachmentBytes)
    return std::nullopt;
  return SignedSummary{std::move(summary), {bytes.begin(), bytes.end()}};
}

bool verify_summary(Crypto& crypto, const VerificationKey& key, const SignedSummary& summary) {
  const ByteView fields = ByteView(summary.bytes).first(summary.bytes.size() - sizeof(Signature));
  return crypto.verify_signature(key, build_signed_bytes(summary.summary, fields),
                                 get_signature(summary));
}

}  // namespace fieldmesh
