#include "pump/summary.h"

#include <utility>

#include "pump/flag_byte.h"
#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

/// From the lowest bit of the flags byte.
constexpr std::array kSummaryFlags{&Summary::is_unconfirmed, &Summary::is_urgent,
                                   &Summary::has_table, &Summary::is_status_outdated};
constexpr Duration kHoldTimeUnit = 10ms;

/// The other bits of the flags byte say which optional fields follow.
constexpr unsigned kEvidenceFlag = 0x10;
constexpr unsigned kSilentPumpsFlag = 0x20;
constexpr unsigned kMissingDevicesFlag = 0x40;
constexpr unsigned kChallengeFlag = 0x80;
constexpr std::uint32_t kMaxU24 = 0xFF'FFFF;
constexpr std::uint32_t kUnknownAge = kMaxU24;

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

void write_seconds(SummaryWriter& writer, WallTime time) {
  writer.write_u32(static_cast<std::uint32_t>(time.time_since_epoch() / 1s));
}

WallTime read_seconds(Reader& reader) { return WallTime{std::chrono::seconds{reader.read_u32()}}; }

void write_short_table(SummaryWriter& writer, const ConfirmationTable& table) {
  if (table.empty()) return;
  writer.write_u8(static_cast<std::uint8_t>(table.size()));
  for (const auto& [id, value] : table) {
    ByteVector bytes;
    append_varint(bytes, value);
    writer.write_node_id(id).write_bytes(bytes);
  }
}

/// Returns false unless there are 1 to `max_count` entries, with ascending ids and 24-bit values.
bool read_short_table(Reader& reader, std::size_t max_count, ConfirmationTable& table) {
  table.resize(reader.read_u8());
  for (NodeId previous_id = kNoNode; TableEntry & entry : table) {
    entry = {reader.read_node_id(), read_varint(reader)};
    if (std::exchange(previous_id, entry.id) >= entry.id || entry.value > kMaxU24) return false;
  }
  return !table.empty() && table.size() <= max_count;
}

void write_evidence(SummaryWriter& writer, const OrderEvidence& evidence) {
  const auto saturate_count = [](std::int64_t count) {
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(count, 0, kMaxU24));
  };
  write_seconds(writer, evidence.ordered_at);
  writer.write_u24(saturate_count(evidence.listening_time.count()))
      .write_u24(evidence.age ? saturate_count(*evidence.age / kOrderAgeUnit) : kUnknownAge)
      .write_bytes(evidence.previous_digest);
  write_short_table(writer, evidence.silent_pumps);
}

OrderEvidence read_evidence(Reader& reader) {
  OrderEvidence evidence{read_seconds(reader), std::chrono::seconds{reader.read_u24()}};
  if (const std::uint32_t age = reader.read_u24(); age != kUnknownAge)
    evidence.age = age * kOrderAgeUnit;
  evidence.previous_digest = reader.read_array<DigestPrefix>();
  return evidence;
}

void write_challenge(SummaryWriter& writer, const Summary& summary) {
  writer.write_u8(summary.roll_call_serial).write_u8(summary.challenge_serial);
  write_id_list(writer, summary.challenged_ids);
  writer.write_u8(static_cast<std::uint8_t>(summary.echoes.size()));
  for (const auto& [token, hold_time] : summary.echoes) {
    writer.write_bytes(token).write_u16(
        static_cast<std::uint16_t>(std::min<std::int64_t>(hold_time / kHoldTimeUnit, UINT16_MAX)));
  }
  const std::optional<BootEcho>& boot_echo = summary.boot_echo;
  writer.write_u8(static_cast<std::uint8_t>(boot_echo ? boot_echo->hold_seconds.size() : 0));
  if (boot_echo) writer.write_bytes(boot_echo->hash).write_bytes(boot_echo->hold_seconds);
}

void read_challenge(Reader& reader, Summary& summary) {
  summary.roll_call_serial = reader.read_u8();
  summary.challenge_serial = reader.read_u8();
  summary.challenged_ids = read_id_list(reader);
  summary.echoes.resize(reader.read_u8());
  for (SummaryEcho& echo : summary.echoes)
    echo = {reader.read_array<SummaryToken>(), reader.read_u16() * kHoldTimeUnit};
  if (const std::size_t boot_count = reader.read_u8(); boot_count > 0) {
    summary.boot_echo = {reader.read_array<BootEcho::Hash>(), ByteVector(boot_count)};
    for (std::uint8_t& seconds : summary.boot_echo->hold_seconds) seconds = reader.read_u8();
  }
}

bool has_challenge_fields(const Summary& summary) {
  return summary.roll_call_serial != 0 || !summary.challenged_ids.empty() || summary.has_echo();
}

std::uint8_t encode_summary_flags(const Summary& summary) {
  const std::optional<OrderEvidence>& evidence = summary.evidence;
  return static_cast<std::uint8_t>(
      encode_flags(summary, kSummaryFlags) | (evidence ? kEvidenceFlag : 0) |
      (evidence && !evidence->silent_pumps.empty() ? kSilentPumpsFlag : 0) |
      (summary.missing_devices.empty() ? 0 : kMissingDevicesFlag) |
      (has_challenge_fields(summary) ? kChallengeFlag : 0));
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
      .write_u8(encode_summary_flags(summary))
      .write_bytes(summary.digest)
      .write_u32(summary.device_hash);
  write_seconds(writer, summary.signed_at);
  for (const AttachmentId& id : summary.list_attachments())
    writer.write_bytes(id.hash).write_u24(id.size);
  if (summary.evidence) write_evidence(writer, *summary.evidence);
  write_short_table(writer, summary.missing_devices);
  if (has_challenge_fields(summary)) write_challenge(writer, summary);
  writer.write_bytes(summary.table_changes);
  writer.write_bytes(signer.sign_message(build_signed_bytes(summary, bytes)));
  return {summary, {bytes.begin(), bytes.end()}};
}

std::optional<SignedSummary> parse_summary(NodeId pump_id, SummaryVersion version, ByteView bytes) {
  if (bytes.size() < sizeof(Signature) || bytes.size() > kMaxSummaryBytes) return std::nullopt;
  Reader reader(bytes.first(bytes.size() - sizeof(Signature)));
  Summary summary{pump_id, version, reader.read_u32()};
  const unsigned flags = reader.read_u8();
  decode_flags(flags, kSummaryFlags, summary);
  summary.digest = reader.read_array<StateDigest>();
  summary.device_hash = reader.read_u32();
  summary.signed_at = read_seconds(reader);
  for (AttachmentId* id : {&summary.table, &summary.table_patch, &summary.status})
    *id = {reader.read_array<Bytes<16>>(), reader.read_u24()};
  if ((flags & kEvidenceFlag) != 0) {
    summary.evidence = read_evidence(reader);
    if ((flags & kSilentPumpsFlag) != 0 &&
        !read_short_table(reader, kMaxSilentPumpCount, summary.evidence->silent_pumps))
      return std::nullopt;
  }
  if ((flags & kMissingDevicesFlag) != 0 &&
      !read_short_table(reader, kMaxMissingIdCount, summary.missing_devices))
    return std::nullopt;
  if ((flags & kChallengeFlag) != 0) read_challenge(reader, summary);
  const ByteView changes = reader.read_remaining();
  summary.table_changes.assign(changes.begin(), changes.end());
  if (!reader.is_valid() || flags != encode_summary_flags(summary) ||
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
