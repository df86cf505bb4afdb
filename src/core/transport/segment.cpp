#include "core/transport/segment.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

/// The first byte of an upward message has these flags, then the top 4 bits of its send time.
constexpr std::uint8_t kMessageFlag = 0x80;
constexpr std::uint8_t kValveMessageFlag = 0x40;
constexpr std::uint8_t kFreshMessageFlag = 0x10;
constexpr std::uint8_t kOverloadFlag = 0x80;
constexpr std::size_t kHeaderBytes = 6;
static_assert(kHeaderBytes + kTagBytes == kSegmentOverheadBytes);

using ReceiptTag = Bytes<kTagBytes>;
using UpAssociatedData = ByteBuffer<sizeof(StateDigest) + 12>;

/// CCM authenticates its nonce, so the header need not also be associated data.
AeadNonce make_nonce(ByteView header) {
  AeadNonce nonce{};
  std::copy(header.begin(), header.end(), nonce.begin());
  return nonce;
}

/// Appends the sealed payload to `segment`, which holds the header.
void append_sealed(Crypto& crypto, const SymmetricKey& key, ByteView associated_data,
                   ByteView payload, Segment& segment) {
  const std::size_t header_size = segment.size();
  const AeadNonce nonce = make_nonce(segment);
  segment.resize(header_size + payload.size() + kTagBytes);
  crypto.seal_aead(key, nonce, associated_data, payload,
                   MutableByteView(segment).subspan(header_size));
}

std::optional<Payload> open_payload(Crypto& crypto, const SymmetricKey& key,
                                    ByteView associated_data, ByteView segment,
                                    std::size_t header_size) {
  Payload payload;
  payload.resize(segment.size() - header_size - kTagBytes);
  if (!crypto.open_aead(key, make_nonce(segment.first(header_size)), associated_data,
                        segment.subspan(header_size), payload)) {
    return std::nullopt;
  }
  return payload;
}

bool has_valid_size(ByteView segment, std::size_t header_size) {
  return segment.size() >= header_size + kTagBytes &&
         segment.size() <= header_size + kMaxPayloadBytes + kTagBytes;
}

UpAssociatedData encode_binding(const UpBinding& binding) {
  UpAssociatedData bytes;
  Writer(bytes).write_bytes(binding.state_digest).write_bytes(encode_message_id(binding.id));
  return bytes;
}

bool has_down_header(SegmentType type) {
  return (type >= SegmentType::kDownControl && type <= SegmentType::kDownValve) ||
         type == SegmentType::kDownMessageTag || type == SegmentType::kDownTaggedApplication ||
         type == SegmentType::kSettingsRequest;
}

std::size_t get_down_header_size(SegmentType type) {
  return kHeaderBytes + (DownHeader{type}.has_message_id() ? 0 : sizeof(DownHeader::salt));
}

SymmetricKey derive_down_key(Crypto& crypto, const SessionKeys& keys, MessageId id) {
  return take_prefix<SymmetricKey>(
      crypto.compute_prf(keys.down, {to_bytes("fieldmesh/1/command-key"), encode_message_id(id)}));
}

std::uint8_t encode_feedback(const DemandFeedback& feedback) {
  return static_cast<std::uint8_t>((feedback.is_overloaded ? kOverloadFlag : 0) |
                                   feedback.interval.count());
}

DemandFeedback parse_feedback(std::uint8_t byte) {
  return {byte >= kOverloadFlag, std::chrono::seconds(byte % kOverloadFlag)};
}

ReceiptTag compute_receipt_tag(Crypto& crypto, const SessionKeys& keys,
                               const ReceiptContent& content) {
  return take_prefix<ReceiptTag>(crypto.compute_prf(
      keys.down,
      {to_bytes("fieldmesh/1/receipt-tag"), encode_message_id(content.position),
       encode_integer<2>(content.echo), encode_integer<1>(encode_feedback(content.feedback))}));
}

template <typename SignedBits>
SequenceNumber expand_bits(std::uint32_t low_bits, SequenceNumber reference) {
  const auto offset = static_cast<SignedBits>(low_bits - to_underlying(reference));
  return SequenceNumber{to_underlying(reference) + offset};
}

}  // namespace

SegmentType get_segment_type(ByteView segment) {
  if (segment.empty()) return {};
  if ((segment[0] & kMessageFlag) == 0) return SegmentType{segment[0]};
  return segment[0] & kValveMessageFlag ? SegmentType::kUpValve : SegmentType::kUpApplication;
}

SequenceNumber expand_sequence(std::uint8_t low_bits, SequenceNumber reference) {
  return expand_bits<std::int8_t>(low_bits, reference);
}

Segment seal_up_segment(Crypto& crypto, const SessionKeys& keys, const UpHeader& header,
                        const UpBinding& binding, ByteView payload) {
  std::uint8_t type_byte = to_underlying(header.type);
  std::uint8_t detail_byte = header.battery_percent;
  if (header.is_message()) {
    const auto [high_bits, low_bits] = encode_integer<2>(header.send_time_bits);
    type_byte = kMessageFlag | high_bits;
    if (header.type == SegmentType::kUpValve) type_byte |= kValveMessageFlag;
    if (header.is_fresh) type_byte |= kFreshMessageFlag;
    detail_byte = low_bits;
  }
  Segment segment;
  Writer(segment)
      .write_u8(type_byte)
      .write_u16(header.counter)
      .write_u8(header.sequence_bits)
      .write_u8(detail_byte)
      .write_u8(header.state_hint);
  append_sealed(crypto, keys.up, encode_binding(binding), payload, segment);
  return segment;
}

std::optional<UpHeader> parse_up_header(ByteView segment) {
  Reader reader(segment);
  const std::uint8_t type_byte = reader.read_u8();
  UpHeader header{get_segment_type(segment), reader.read_u16(), reader.read_u8()};
  const std::uint8_t detail_byte = reader.read_u8();
  header.state_hint = reader.read_u8();
  if (header.is_message()) {
    header.is_fresh = (type_byte & kFreshMessageFlag) != 0;
    header.send_time_bits =
        static_cast<std::uint16_t>(type_byte % kFreshMessageFlag << 8U | detail_byte);
  } else {
    header.battery_percent = detail_byte;
  }
  const bool is_up_type =
      (header.type >= SegmentType::kUpControl && header.type <= SegmentType::kPingReply) ||
      header.type == SegmentType::kValveStatus || header.type == SegmentType::kSettingsReport;
  if (!is_up_type || !has_valid_size(segment, kHeaderBytes)) return std::nullopt;
  return header;
}

std::optional<Payload> open_up_segment(Crypto& crypto, const SessionKeys& keys,
                                       const UpBinding& binding, ByteView segment) {
  return open_payload(crypto, keys.up, encode_binding(binding), segment, kHeaderBytes);
}

Segment seal_down_segment(Crypto& crypto, const SessionKeys& keys, const DownHeader& header,
                          MessageId id, ByteView payload) {
  Segment segment;
  Writer writer(segment);
  writer.write_u8(to_underlying(header.type))
      .write_u8(header.sequence_bits)
      .write_u32(header.timestamp);
  if (!header.has_message_id()) writer.write_bytes(header.salt);
  append_sealed(crypto, derive_down_key(crypto, keys, id), {}, payload, segment);
  return segment;
}

std::optional<DownHeader> parse_down_header(ByteView segment) {
  Reader reader(segment);
  DownHeader header{SegmentType{reader.read_u8()}, reader.read_u8(), reader.read_u32()};
  if (!has_down_header(header.type) || !has_valid_size(segment, get_down_header_size(header.type)))
    return std::nullopt;
  if (!header.has_message_id()) header.salt = reader.read_array<Bytes<7>>();
  return header;
}

std::optional<Payload> open_down_segment(Crypto& crypto, const SessionKeys& keys, MessageId id,
                                         ByteView segment) {
  return open_payload(crypto, derive_down_key(crypto, keys, id), {}, segment,
                      get_down_header_size(get_segment_type(segment)));
}

bool is_segment_superseded(ByteView earlier, ByteView later) {
  const SegmentType type = get_segment_type(later);
  if (earlier.size() != later.size() || get_segment_type(earlier) != type) return false;
  if (const auto header = parse_up_header(later)) {
    const UpHeader old = parse_up_header(earlier).value_or(UpHeader{});
    return header->counter > old.counter &&
           (!header->is_message() || header->sequence_bits == old.sequence_bits);
  }
  if (const auto header = parse_down_header(later)) {
    const DownHeader old = parse_down_header(earlier).value_or(DownHeader{});
    return static_cast<std::int32_t>(header->timestamp - old.timestamp) >= 0 &&
           header->sequence_bits == old.sequence_bits;
  }
  return type == SegmentType::kHello || type == SegmentType::kHelloReply ||
         type == SegmentType::kSolicitation || type == SegmentType::kInventoryRequest;
}

Receipt seal_receipt(Crypto& crypto, const SessionKeys& keys, const ReceiptContent& content) {
  ByteBuffer<kReceiptBytes> bytes;
  Writer(bytes)
      .write_u16(static_cast<std::uint16_t>(content.position.sequence))
      .write_u16(content.echo)
      .write_u8(encode_feedback(content.feedback))
      .write_bytes(compute_receipt_tag(crypto, keys, content));
  return Reader(bytes).read_array<Receipt>();
}

std::optional<ReceiptContent> open_receipt(Crypto& crypto, const SessionKeys& keys,
                                           MessageId reference, const Receipt& receipt) {
  Reader reader(receipt);
  const ReceiptContent content{
      {reference.stream, expand_bits<std::int16_t>(reader.read_u16(), reference.sequence)},
      reader.read_u16(),
      parse_feedback(reader.read_u8())};
  if (!is_equal_constant_time(reader.read_remaining(),
                              compute_receipt_tag(crypto, keys, content))) {
    return std::nullopt;
  }
  return content;
}

Reject make_reject(ByteView up_segment) {
  return {Reader(up_segment.subspan(1)).read_u16(),
          Reader(up_segment.last(4)).read_array<Bytes<4>>()};
}

Segment encode_reject(const Reject& reject) {
  Segment segment;
  Writer(segment)
      .write_u8(to_underlying(SegmentType::kReject))
      .write_u16(reject.counter)
      .write_bytes(reject.tag_suffix);
  return segment;
}

std::optional<Reject> parse_reject(ByteView segment) {
  Reader reader(segment);
  if (SegmentType{reader.read_u8()} != SegmentType::kReject) return std::nullopt;
  const Reject reject{reader.read_u16(), reader.read_array<Bytes<4>>()};
  if (!reader.is_complete()) return std::nullopt;
  return reject;
}

}  // namespace fieldmesh
