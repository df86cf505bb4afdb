#include "pump/summary_messages.h"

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
                                        &VersionEntry::is_overdue, &VersionEntry::is_urgent};

SummaryVersion read_summary_version(Reader& reader) {
  const std::uint64_t high_bits = reader.read_u16();
  return high_bits << 32U | reader.read_u32();
}

void write_link_body(SegmentWriter& writer, const SummaryFragment& fragment) {
  writer.write_node_id(fragment.pump_id)
      .write_bytes(encode_integer<6>(fragment.version))
      .write_u8(static_cast<std::uint8_t>(fragment.index << 4U | fragment.count))
      .write_bytes(fragment.content);
}

void write_link_body(SegmentWriter& writer, const VersionList& list) {
  writer.write_u8(list.is_selected ? 1 : 0);
  for (const VersionEntry& entry : list.entries) {
    writer.write_node_id(entry.pump_id)
        .write_bytes(encode_integer<6>(entry.version))
        .write_u16(entry.distance)
        .write_u8(encode_flags(entry, kVersionEntryFlags));
  }
}

void write_link_body(SegmentWriter& writer, const AttachmentRequest& request) {
  writer.write_bytes(request.key).write_u16(request.first_index);
}

void write_link_body(SegmentWriter& writer, const AttachmentChunk& chunk) {
  writer.write_bytes(chunk.key).write_u16(chunk.index).write_bytes(chunk.content);
}

std::optional<LinkMessage::Body> read_link_body(SegmentType type, Reader& reader) {
  switch (type) {
    case SegmentType::kSummaryFragment: {
      SummaryFragment fragment{reader.read_node_id(), read_summary_version(reader)};
      const std::uint8_t position = reader.read_u8();
      fragment.index = position >> 4U;
      fragment.count = position & 0x0FU;
      fragment.content = reader.read_buffer<decltype(fragment.content)>();
      if (fragment.index >= fragment.count) return std::nullopt;
      return fragment;
    }
    case SegmentType::kSummaryVersions: {
      const std::uint8_t selection = reader.read_u8();
      if (selection > 1) return std::nullopt;
      VersionList list{selection == 1};
      while (reader.get_remaining_size() > 0 && list.entries.size() < VersionList::kMaxCount) {
        VersionEntry entry{reader.read_node_id(), read_summary_version(reader), reader.read_u16()};
        const std::uint8_t flags = reader.read_u8();
        if (flags >> kVersionEntryFlags.size() != 0) return std::nullopt;
        decode_flags(flags, kVersionEntryFlags, entry);
        list.entries.push_back(entry);
      }
      return list;
    }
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
  Writer(segment).write_bytes(compute_tag(send_key_, segment));
  return segment;
}

std::optional<LinkMessage> SummaryCodec::open_message(ByteView segment) const {
  if (segment.size() <= kTagBytes) return std::nullopt;
  const ByteView content = segment.first(segment.size() - kTagBytes);
  if (!is_equal_constant_time(compute_tag(receive_key_, content), segment.last(kTagBytes)))
    return std::nullopt;
  return parse_link_message(content);
}

Bytes<kTagBytes> SummaryCodec::compute_tag(const Secret<32>& key, ByteView content) const {
  return take_prefix<Bytes<kTagBytes>>(
      crypto_->compute_prf(key, {to_bytes("fieldmesh summary tag:"), content}));
}

}  // namespace fieldmesh
