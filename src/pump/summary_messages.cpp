#include "pump/summary_messages.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

// Of an acknowledgement.
constexpr unsigned kAppliedFlag = 0x01;
constexpr unsigned kUnconfirmedFlag = 0x02;

using Kind = SummaryChange::Kind;
using std::chrono::seconds;

constexpr std::string_view kKeyLabel = "fieldmesh summary key:";
constexpr std::string_view kTagLabel = "fieldmesh summary tag:";
constexpr unsigned kResetFlag = 0x01;
constexpr unsigned kCompleteFlag = 0x02;
/// The rest of the flags byte is the number of missing ids.
constexpr unsigned kMissingCountShift = 2;
/// Type, update id, flags and digest.
constexpr std::size_t kUpdateHeaderBytes = 1 + 12 + 1 + sizeof(StateDigest);
constexpr std::size_t kMaxChangeBytes = kMaxSegmentBytes - kUpdateHeaderBytes - kTagBytes;
constexpr std::uint32_t kKindModulus = 4;
/// Kind::kConfirmed for one id. Most take one byte, even if the pumps' ids are interleaved.
constexpr std::uint32_t kSingleConfirmedKind = 3;

/// LEB128.
void write_varint(Writer<kMaxSegmentBytes>& writer, std::uint32_t value) {
  for (; value >= 0x80; value >>= 7U) writer.write_u8(static_cast<std::uint8_t>(value | 0x80U));
  writer.write_u8(static_cast<std::uint8_t>(value));
}

/// Reads at most 28 bits.
std::uint32_t read_varint(Reader& reader) {
  std::uint32_t value = 0;
  for (unsigned shift = 0; shift < 28; shift += 7) {
    const std::uint32_t byte = reader.read_u8();
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

void write_change(Writer<kMaxSegmentBytes>& writer, const SummaryChange& change,
                  std::uint32_t previous_end, WallTime now) {
  const std::uint32_t gap = to_underlying(change.first_id) - previous_end;
  if (change.kind == Kind::kConfirmed && change.id_count == 1)
    return write_varint(writer, gap * kKindModulus + kSingleConfirmedKind);
  write_varint(writer, gap * kKindModulus + to_underlying(change.kind));
  if (change.kind != Kind::kUnconfirmed) return write_varint(writer, change.id_count);
  const std::int64_t age_s = (now - change.last_seen_at) / 1s;
  writer.write_u32(static_cast<std::uint32_t>(std::clamp<std::int64_t>(age_s, 0, UINT32_MAX)));
}

SummaryChange read_change(Reader& reader, std::uint32_t previous_end, WallTime now) {
  const std::uint32_t prefix = read_varint(reader);
  SummaryChange change{static_cast<Kind>(prefix % kKindModulus),
                       NodeId{previous_end + prefix / kKindModulus}};
  if (prefix % kKindModulus == kSingleConfirmedKind) {
    change.kind = Kind::kConfirmed;
  } else if (change.kind == Kind::kUnconfirmed) {
    change.last_seen_at = std::max<WallTime>(now - seconds{reader.read_u32()}, WallTime{});
  } else {
    change.id_count = read_varint(reader);
  }
  return change;
}

Segment start_segment(SegmentType type, const SummaryUpdateId& id) {
  Segment segment;
  Writer(segment).write_u8(to_underlying(type)).write_u64(id.boot_id).write_u32(id.serial);
  return segment;
}

}  // namespace

Segment encode_introduction(const PumpIntroduction& introduction) {
  Segment segment;
  Writer(segment)
      .write_u8(to_underlying(SegmentType::kPumpIntroduction))
      .write_u8(introduction.is_request ? 1 : 0)
      .write_bytes(encode_certificate(introduction.certificate));
  return segment;
}

std::optional<PumpIntroduction> parse_introduction(ByteView segment) {
  Reader reader(segment);
  reader.read_u8();  // The type.
  const bool is_request = reader.read_u8() != 0;
  const auto certificate = parse_certificate(reader.read_remaining());
  if (!certificate) return std::nullopt;
  return PumpIntroduction{is_request, *certificate};
}

std::size_t count_fitting_changes(const SummaryUpdate& update) {
  const std::vector<SummaryChange>& changes = update.changes;
  Segment bytes;
  Writer writer(bytes);
  for (const NodeId id : update.missing_ids) writer.write_node_id(id);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    write_change(writer, changes[index], index == 0 ? 0 : changes[index - 1].get_end(), {});
    if (bytes.size() > kMaxChangeBytes) return index;
  }
  return changes.size();
}

std::optional<SummaryCodec> SummaryCodec::create_codec(Crypto& crypto, const Identity& identity,
                                                       const Certificate& peer) {
  if (peer.role != Role::kPump || !verify_certificate(crypto, identity.root_key, peer))
    return std::nullopt;
  const auto secret = crypto.compute_shared_secret(identity.private_key, peer.public_key);
  if (!secret) return std::nullopt;
  const auto derive_key = [&](NodeId sender, NodeId receiver) {
    return crypto.compute_prf(
        *secret, {to_bytes(kKeyLabel), encode_node_id(sender), encode_node_id(receiver)});
  };
  SummaryCodec codec(crypto);
  codec.send_key_ = derive_key(identity.get_id(), peer.id);
  codec.receive_key_ = derive_key(peer.id, identity.get_id());
  return codec;
}

Segment SummaryCodec::seal_update(const SummaryUpdate& update, WallTime now) const {
  Segment segment = start_segment(SegmentType::kSummaryUpdate, update.id);
  Writer writer(segment);
  const std::size_t flags = (update.is_reset ? kResetFlag : 0) |
                            (update.is_complete ? kCompleteFlag : 0) |
                            update.missing_ids.size() << kMissingCountShift;
  writer.write_u8(static_cast<std::uint8_t>(flags)).write_bytes(update.digest);
  for (const NodeId id : update.missing_ids) writer.write_node_id(id);
  std::uint32_t end = 0;
  for (const SummaryChange& change : update.changes) {
    write_change(writer, change, end, now);
    end = change.get_end();
  }
  append_tag(segment);
  return segment;
}

std::optional<SummaryUpdate> SummaryCodec::open_update(ByteView segment, WallTime now) const {
  Reader reader(verify_tag(segment));
  const SummaryUpdateId id{reader.read_u64(), reader.read_u32()};
  const unsigned flags = reader.read_u8();
  SummaryUpdate update{id, (flags & kResetFlag) != 0, (flags & kCompleteFlag) != 0,
                       reader.read_array<StateDigest>()};
  update.missing_ids.resize(flags >> kMissingCountShift);
  for (NodeId& missing_id : update.missing_ids) missing_id = reader.read_node_id();
  for (std::uint32_t end = 0; reader.is_valid() && !reader.is_complete();) {
    const SummaryChange& change = update.changes.emplace_back(read_change(reader, end, now));
    end = change.get_end();
    if (end > kMaxNodeId + 1) return std::nullopt;
  }
  if (!reader.is_valid()) return std::nullopt;
  return update;
}

Segment SummaryCodec::seal_acknowledgement(const SummaryAcknowledgement& acknowledgement) const {
  Segment segment = start_segment(SegmentType::kSummaryAcknowledgement, acknowledgement.id);
  Writer(segment).write_u8(
      static_cast<std::uint8_t>((acknowledgement.is_applied ? kAppliedFlag : 0) |
                                (acknowledgement.is_unconfirmed ? kUnconfirmedFlag : 0)));
  for (const NodeId id : acknowledgement.missing_ids) Writer(segment).write_node_id(id);
  append_tag(segment);
  return segment;
}

std::optional<SummaryAcknowledgement> SummaryCodec::open_acknowledgement(ByteView segment) const {
  Reader reader(verify_tag(segment));
  SummaryAcknowledgement acknowledgement{{reader.read_u64(), reader.read_u32()}};
  const unsigned flags = reader.read_u8();
  acknowledgement.is_applied = (flags & kAppliedFlag) != 0;
  acknowledgement.is_unconfirmed = (flags & kUnconfirmedFlag) != 0;
  while (reader.is_valid() && !reader.is_complete())
    acknowledgement.missing_ids.push_back(reader.read_node_id());
  if (!reader.is_complete()) return std::nullopt;
  return acknowledgement;
}

void SummaryCodec::append_tag(Segment& segment) const {
  const Secret<32> tag = crypto_->compute_prf(send_key_, {to_bytes(kTagLabel), segment});
  Writer(segment).write_bytes(ByteView(tag).first(kTagBytes));
}

ByteView SummaryCodec::verify_tag(ByteView segment) const {
  if (segment.size() <= kTagBytes) return {};
  const ByteView content = segment.first(segment.size() - kTagBytes);
  const Secret<32> tag = crypto_->compute_prf(receive_key_, {to_bytes(kTagLabel), content});
  if (!is_equal_constant_time(ByteView(tag).first(kTagBytes), segment.last(kTagBytes))) return {};
  return content.subspan(1);
}

}  // namespace fieldmesh
