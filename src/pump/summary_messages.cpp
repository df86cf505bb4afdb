#include "pump/summary_messages.h"

#include <utility>

#include "pump/flag_byte.h"

namespace fieldmesh {
namespace {

using SegmentWriter = Writer<kMaxSegmentBytes>;

/// In the order of LinkMessage::Body.
constexpr std::array kLinkMessageTypes{SegmentType::kSummaryFragment, SegmentType::kSummaryVersions,
                                       SegmentType::kAttachmentRequest,
                                       SegmentType::kAttachmentChunk};

/// From the lowest bit of the flags byte.
constexpr std::array kVersionEntryFlags{&VersionEntry::is_subscribed, &VersionEntry::is_requested,
                                        &VersionEntry::is_overdue};
/// The top bit of the flags of a fragment or an entry is its RecordKind.
constexpr unsigned kKindShift = 7;
constexpr unsigned kSharedPrefixFlag = 0x20;
constexpr unsigned kLastFragmentFlag = 0x10;
constexpr unsigned kFragmentIndexMask = 0x0F;
constexpr std::size_t kSharedPrefixBytes = sizeof(StateDigest);
constexpr unsigned kQueryFlag = 4;
static_assert(kMaxSummaryBytes <= (kFragmentIndexMask + 1) * SummaryFragment::kMaxContentBytes);

/// The common start of a fragment and an entry.
struct RecordHeader {
  RecordId id;
  SummaryVersion version = 0;
  unsigned flags = 0;
};

void write_record_header(SegmentWriter& writer, const RecordHeader& header) {
  writer.write_node_id(header.id.pump_id)
      .write_bytes(encode_integer<6>(header.version))
      .write_u8(
          static_cast<std::uint8_t>(to_underlying(header.id.kind) << kKindShift | header.flags));
}

RecordHeader read_record_header(Reader& reader) {
  const NodeId pump_id = reader.read_node_id();
  const std::uint64_t high_bits = reader.read_u16();
  const SummaryVersion version = high_bits << 32U | reader.read_u32();
  const unsigned flags = reader.read_u8();
  return {{pump_id, static_cast<RecordKind>(flags >> kKindShift)},
          version,
          flags & ~(1U << kKindShift)};
}

/// Returns the number of leading bytes that the fragment at `index` omits.
std::size_t get_shared_size(const FragmentList& fragments, std::size_t index) {
  if (index == 0) return 0;
  const auto& content = fragments[index].content;
  const auto common_size =
      std::ranges::mismatch(content, fragments[index - 1].content).in1 - content.begin();
  return std::cmp_less(common_size, kSharedPrefixBytes) ? 0 : kSharedPrefixBytes;
}

void write_link_body(SegmentWriter& writer, const FragmentList& fragments) {
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    const SummaryFragment& fragment = fragments[index];
    const std::size_t shared_size = get_shared_size(fragments, index);
    write_record_header(writer, {fragment.id, fragment.version,
                                 fragment.index | (fragment.is_last ? kLastFragmentFlag : 0) |
                                     (shared_size > 0 ? kSharedPrefixFlag : 0)});
    const ByteView content = ByteView(fragment.content).subspan(shared_size);
    writer.write_u8(static_cast<std::uint8_t>(content.size())).write_bytes(content);
  }
}

std::optional<FragmentList> read_fragments(Reader& reader) {
  FragmentList fragments;
  while (reader.get_remaining_size() > 0 && reader.is_valid()) {
    const auto [id, version, flags] = read_record_header(reader);
    const ByteView content = reader.read_view(reader.read_u8());
    const std::size_t shared_size = (flags & kSharedPrefixFlag) != 0 ? kSharedPrefixBytes : 0;
    const ByteView previous = fragments.empty() ? ByteView{} : fragments.back().content;
    if (flags >= 2 * kSharedPrefixFlag || previous.size() < shared_size ||
        shared_size + content.size() > SummaryFragment::kMaxContentBytes)
      return std::nullopt;
    SummaryFragment fragment{id, version, static_cast<std::uint8_t>(flags & kFragmentIndexMask),
                             (flags & kLastFragmentFlag) != 0};
    Writer(fragment.content).write_bytes(previous.first(shared_size)).write_bytes(content);
    fragments.push_back(fragment);
    if (get_shared_size(fragments, fragments.size() - 1) != shared_size) return std::nullopt;
  }
  return fragments;
}

void write_link_body(SegmentWriter& writer, const VersionList& list) {
  writer.write_u8(
      static_cast<std::uint8_t>(to_underlying(list.role) | (list.is_query ? kQueryFlag : 0)));
  for (const VersionEntry& entry : list.entries) {
    write_record_header(writer, {entry.id, entry.version, encode_flags(entry, kVersionEntryFlags)});
    writer.write_u16(entry.distance);
  }
}

std::optional<VersionList> read_version_list(Reader& reader) {
  const unsigned list_flags = reader.read_u8();
  VersionList list{static_cast<LinkRole>(list_flags & ~kQueryFlag), (list_flags & kQueryFlag) != 0};
  if (list.role > LinkRole::kRegular) return std::nullopt;
  while (reader.get_remaining_size() > 0 && list.entries.size() < VersionList::kMaxCount) {
    const auto [id, version, flags] = read_record_header(reader);
    if (flags >> kVersionEntryFlags.size() != 0) return std::nullopt;
    list.entries.push_back({id, version, reader.read_u16()});
    decode_flags(flags, kVersionEntryFlags, list.entries.back());
  }
  return list;
}

void write_link_body(SegmentWriter& writer, const AttachmentRequest& request) {
  writer.write_bytes(request.key).write_u16(request.first_index);
}

void write_link_body(SegmentWriter& writer, const AttachmentChunk& chunk) {
  writer.write_bytes(chunk.key).write_u16(chunk.index).write_bytes(chunk.content);
}

std::optional<LinkMessage::Body> read_link_body(SegmentType type, Reader& reader) {
  switch (type) {
    case SegmentType::kSummaryFragment:
      return read_fragments(reader);
    case SegmentType::kSummaryVersions:
      return read_version_list(reader);
    case SegmentType::kAttachmentRequest:
      return AttachmentRequest{reader.read_array<AttachmentKey>(), reader.read_u16()};
    case SegmentType::kAttachmentChunk:
      return AttachmentChunk{reader.read_array<AttachmentKey>(), reader.read_u16(),
                             reader.read_buffer<decltype(AttachmentChunk::content)>()};
    default:
      return std::nullopt;
  }
}

}  // namespace

std::size_t count_encoded_bytes(const FragmentList& fragments) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    count += SummaryFragment::kHeaderBytes + fragments[index].content.size() -
             get_shared_size(fragments, index);
  }
  return count;
}

Segment encode_introduction(const PumpIntroduction& introduction) {
  Segment segment;
  Writer(segment)
      .write_u8(to_underlying(SegmentType::kPumpIntroduction))
      .write_u8(introduction.is_request ? 1 : 0)
      .write_bytes(introduction.verification_key)
      .write_bytes(encode_certificate(introduction.certificate));
  return segment;
}

std::optional<PumpIntroduction> parse_introduction(ByteView segment) {
  Reader reader(segment);
  reader.read_u8();  // The type.
  const bool is_request = reader.read_u8() != 0;
  const auto verification_key = reader.read_array<VerificationKey>();
  const auto certificate = parse_certificate(reader.read_remaining());
  if (!certificate) return std::nullopt;
  return PumpIntroduction{is_request, *certificate, verification_key};
}

bool is_summary_segment(ByteView segment) {
  const SegmentType type = get_segment_type(segment);
  return type == SegmentType::kPumpIntroduction || std::ranges::count(kLinkMessageTypes, type) != 0;
}

Segment encode_link_message(const LinkMessage& message) {
  Segment segment;
  SegmentWriter writer(segment);
  writer.write_u8(to_underlying(kLinkMessageTypes.at(message.body.index())))
      .write_u32(message.link_id);
  std::visit([&writer](const auto& body) { write_link_body(writer, body); }, message.body);
  return segment;
}

std::optional<LinkMessage> parse_link_message(ByteView bytes) {
  Reader reader(bytes);
  const SegmentType type{reader.read_u8()};
  const std::uint32_t link_id = reader.read_u32();
  auto body = read_link_body(type, reader);
  if (!body || !reader.is_complete()) return std::nullopt;
  return LinkMessage{link_id, *std::move(body)};
}

std::optional<SummaryCodec> SummaryCodec::create_codec(Crypto& crypto, const Identity& identity,
                                                       const Certificate& peer) {
  const auto secret = crypto.compute_shared_secret(identity.private_key, peer.public_key);
  if (!secret) return std::nullopt;
  const auto derive_key = [&](NodeId sender, NodeId receiver) {
    return crypto.compute_prf(*secret, {to_bytes("fieldmesh summary key:"), encode_node_id(sender),
                                        encode_node_id(receiver)});
  };
  SummaryCodec codec(crypto);
  codec.send_key_ = derive_key(identity.get_id(), peer.id);
  codec.receive_key_ = derive_key(peer.id, identity.get_id());
  return codec;
}

Segment SummaryCodec::seal_message(const LinkMessage& message) const {
  Segment segment = encode_link_message(message);
  append_tag(segment);
  return segment;
}

std::optional<LinkMessage> SummaryCodec::open_message(ByteView segment) const {
  if (!has_valid_tag(segment)) return std::nullopt;
  return parse_link_message(segment.first(segment.size() - kTagBytes));
}

void SummaryCodec::append_tag(Segment& segment) const {
  Writer(segment).write_bytes(compute_tag(send_key_, segment));
}

bool SummaryCodec::has_valid_tag(ByteView segment) const {
  return segment.size() > kTagBytes &&
         is_equal_constant_time(
             compute_tag(receive_key_, segment.first(segment.size() - kTagBytes)),
             segment.last(kTagBytes));
}

Bytes<kTagBytes> SummaryCodec::compute_tag(const Secret<32>& key, ByteView content) const {
  return take_prefix<Bytes<kTagBytes>>(
      crypto_->compute_prf(key, {to_bytes("fieldmesh summary tag:"), content}));
}

}  // namespace fieldmesh
