#include "core/epoch/order.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kExtendedOrderVersion = 5;
constexpr std::uint8_t kHistoryOrderVersion = 3;
constexpr std::uint8_t kOrderVersion = 2;
constexpr std::uint8_t kTokenlessOrderVersion = 1;
constexpr std::string_view kSignatureLabel = "fieldmesh order:";
constexpr std::string_view kChunkLabel = "fieldmesh order chunk:";
constexpr std::string_view kTableLabel = "fieldmesh assignment table:";
constexpr std::size_t kTableFlag = 0x8000;
constexpr std::size_t kFlagsOffset = OrderLayout::kHeaderBytes;
constexpr unsigned kSealCountMask = 0x07;
constexpr unsigned kDelegationFlag = 0x08;
constexpr unsigned kDutyFlag = 0x10;
constexpr unsigned kEvidenceFlag = 0x20;
constexpr unsigned kReservedFlag = 0x40;
constexpr unsigned kPackedFlag = 0x80;
static_assert(kSealCountMask == OrderLayout::kMaxSealCount);
static_assert(kSignatureLabel.size() + kMaxOrderChunkBytes - sizeof(Signature) <=
              kMaxOrderHeadBytes);

ByteBuffer<kMaxOrderHeadBytes> build_signed_message(ByteView unsigned_head) {
  ByteBuffer<kMaxOrderHeadBytes> message;
  Writer(message).write_bytes(to_bytes(kSignatureLabel)).write_bytes(unsigned_head);
  return message;
}

ChunkHash compute_chunk_hash(Crypto& crypto, std::size_t chunk_index, ByteView chunk) {
  return take_prefix<ChunkHash>(
      crypto.compute_hash({to_bytes(kChunkLabel), encode_integer<2>(chunk_index), chunk}));
}

bool has_next_hash(OrderLayout layout, std::size_t chunk_index) {
  return chunk_index + 1 < layout.get_chunk_count();
}

std::size_t count_word_bytes(OrderLayout layout, std::size_t chunk_index) {
  return layout.get_chunk_size(chunk_index) - (chunk_index == 0 ? layout.get_head_overhead() : 0) -
         (has_next_hash(layout, chunk_index) ? sizeof(ChunkHash) : 0);
}

bool are_ids_ascending(NodeId previous_id, ByteView ids) {
  for (Reader reader(ids); reader.get_remaining_size() > 0;) {
    const NodeId id = reader.read_node_id();
    if (id <= previous_id) return false;
    previous_id = id;
  }
  return true;
}

NodeId read_last_id(ByteView ids) {
  return ids.empty() ? kNoNode : Reader(ids.last(kRevokedIdBytes)).read_node_id();
}

ByteView limit_size(ByteView bytes, std::size_t max_size) {
  return bytes.first(std::min(bytes.size(), max_size));
}

std::uint32_t get_word(const OrderContents& contents, std::size_t index) {
  if (contents.kind != OrderKind::kRoot)
    return Reader(contents.duty_words.subspan(index * kRevokedIdBytes)).read_u24();
  if (!contents.packed_words.empty() && index >= OrderLayout::kPackedHeadIdCount) {
    const std::size_t offset = (index - OrderLayout::kPackedHeadIdCount) * kRevokedIdBytes;
    return Reader(contents.packed_words.subspan(offset)).read_u24();
  }
  if (index < contents.ids.size()) return to_underlying(contents.ids[index]);
  index -= contents.ids.size();
  const std::size_t table_size = contents.table_words.size();
  return index < table_size ? contents.table_words[index]
                            : contents.history_words[index - table_size];
}

std::uint8_t select_version(const OrderContents& contents) {
  if (contents.has_extension()) return kExtendedOrderVersion;
  return contents.history_words.empty() ? kOrderVersion : kHistoryOrderVersion;
}

void write_header(Crypto& crypto, OrderChunk& chunk, const OrderContents& contents) {
  const bool has_table = contents.table_version != 0;
  const OrderToken token = contents.token.value_or(OrderToken{});
  Writer(chunk)
      .write_u8(select_version(contents))
      .write_u24(contents.rotation_count)
      .write_u16(static_cast<std::uint16_t>(contents.ids.size() | (has_table ? kTableFlag : 0)))
      .write_u16(token.index)
      .write_bytes(token.value);
  const bool is_packed = !contents.packed_words.empty();
  const bool has_serial = contents.kind != OrderKind::kRoot;
  const unsigned kind_flag = contents.kind == OrderKind::kDuty ? kDutyFlag : kDelegationFlag;
  if (contents.has_extension())
    Writer(chunk).write_u8(static_cast<std::uint8_t>(
        contents.seals.size() | (is_packed ? kPackedFlag : 0) | (has_serial ? kind_flag : 0)));
  if (has_serial) Writer(chunk).write_u16(contents.duty_serial);
  if (is_packed || has_serial)
    Writer(chunk).write_u16(static_cast<std::uint16_t>(contents.get_word_count()));
  if (!has_table) return;
  Writer(chunk)
      .write_u16(contents.table_version)
      .write_u32(compute_table_hash(crypto, contents.table_words))
      .write_u16(static_cast<std::uint16_t>(contents.get_word_count() - contents.ids.size()));
}

void write_final_key(OrderChunk& chunk, const OrderContents& contents) {
  if (contents.seals.empty()) return;
  Writer writer(chunk);
  writer.write_u8(contents.final_key.state_tag).write_bytes(contents.final_key.commitment_prefix);
  for (const KeySeal& seal : contents.seals) writer.write_bytes(seal);
}

/// A duty key must not be able to sign anything but its ids and its own token.
bool has_valid_duty_fields(const OrderHeader& header, unsigned flags) {
  if (header.duty_serial == 0 || header.id_count != 0) return false;
  if (header.kind == OrderKind::kDelegation) {
    return (flags & ~kSealCountMask) == kDelegationFlag &&
           header.duty_word_count >= Delegation::kWordCount &&
           header.duty_word_count <= OrderLayout::kMaxWordCount;
  }
  return (flags & ~kEvidenceFlag) == kDutyFlag && header.rotation_count == 0 &&
         header.duty_word_count != 0 && header.duty_word_count <= kMaxDutyIdCount;
}

/// Parses the head at the start of `bytes` and ignores what follows it.
tl::expected<OrderHead, OrderError> parse_leading_head(ByteView bytes) {
  const auto header = parse_order_header(bytes);
  if (!header) return tl::unexpected(header.error());
  OrderHead head{*header};
  const std::size_t seal_bytes = head.final_key ? head.extension_size - 1 - sizeof(FinalKeyTag) : 0;
  Reader reader(bytes.subspan(head.header_size + head.extension_size - seal_bytes));
  head.seals = reader.read_view(seal_bytes);
  const OrderLayout layout = head.get_layout();
  head.chunk_count = layout.get_chunk_count();
  const ByteView words = reader.read_view(count_word_bytes(layout, 0));
  head.ids = limit_size(words, head.id_count * kRevokedIdBytes);
  head.duty_words = limit_size(words, head.count_duty_bytes());
  if (has_next_hash(layout, 0)) head.next_hash = reader.read_array<ChunkHash>();
  const auto signature = reader.read_array<Signature>();
  head.id = Reader(ByteView(signature).subspan(head.get_id_offset())).read_array<OrderId>();
  if (!reader.is_valid()) return tl::unexpected(OrderError::kTruncated);
  if (!are_ids_ascending(kNoNode, head.kind == OrderKind::kDuty ? head.duty_words : head.ids))
    return tl::unexpected(OrderError::kMalformed);
  head.bytes = layout.get_chunk(bytes, 0);
  return head;
}

}  // namespace

std::string_view describe_order_error(OrderError error) {
  switch (error) {
    case OrderError::kTruncated:
      return "the order is truncated";
    case OrderError::kMalformed:
      return "the order is malformed";
    case OrderError::kUnsupportedVersion:
      return "the order has an unsupported format version";
    case OrderError::kBadSignature:
      return "the order's signature is invalid: it is forged, corrupted or from another network";
    case OrderError::kUnexpectedChunk:
      return "a chunk of the order does not match its signed hash";
    case OrderError::kLimitExceeded:
      return "the order exceeds the limit on revoked ids, rotations or stored orders";
    case OrderError::kStorageFailure:
      return "the order could not be written to storage";
    case OrderError::kDutyKeyNotInForce:
      return "the order's duty key is cancelled, replaced, closed, or not delegated at this node";
    case OrderError::kIdNotDelegated:
      return "a duty key cannot revoke a pump, or an id that was issued after the key";
    case OrderError::kDutyLimitExceeded:
      return "the order exceeds the limit of its duty key";
  }
  return "unknown order error";
}

Delegation parse_delegation(ByteView words) {
  Reader reader(words);
  reader.read_u16();  // The void serial.
  return {reader.read_u8(), reader.read_node_id(), reader.read_array<RootPublicKey>(),
          reader.read_array<OrderToken::Value>()};
}

std::uint16_t parse_void_serial(const OrderHeader& header, ByteView words) {
  if (header.kind != OrderKind::kDelegation) return 0;
  // The authority signs no value outside this range, which bounds the keys that a node reads.
  return static_cast<std::uint16_t>(std::clamp<int>(Reader(words).read_u16(),
                                                    header.duty_serial - int{kMaxDutySerialCount},
                                                    header.duty_serial - 1));
}

DutyWords encode_delegation(const Delegation& delegation, std::uint16_t void_serial) {
  DutyWords words;
  Writer(words)
      .write_u16(void_serial)
      .write_u8(static_cast<std::uint8_t>(delegation.id_limit))
      .write_node_id(delegation.last_id)
      .write_bytes(delegation.public_key)
      .write_bytes(delegation.token_anchor);
  return words;
}

tl::expected<OrderHeader, OrderError> parse_order_header(ByteView bytes) {
  if (bytes.empty()) return tl::unexpected(OrderError::kTruncated);
  Reader reader(bytes);
  const std::uint8_t version = reader.read_u8();
  if (version < kTokenlessOrderVersion || version > kExtendedOrderVersion) {
    return tl::unexpected(OrderError::kUnsupportedVersion);
  }
  OrderHeader header{.rotation_count = reader.read_u24(), .id_count = reader.read_u16()};
  unsigned flags = 0;
  if (version != kTokenlessOrderVersion) {
    const OrderToken token{reader.read_u16(), reader.read_array<OrderToken::Value>()};
    if (version == kExtendedOrderVersion) flags = reader.read_u8();
    if ((flags & kReservedFlag) != 0) return tl::unexpected(OrderError::kUnsupportedVersion);
    const bool is_duty = (flags & kDutyFlag) != 0;
    if (token.index != 0 && token.is_duty_token() == is_duty) header.token = token;
    if ((flags & (kDelegationFlag | kDutyFlag | kEvidenceFlag)) != 0) {
      header.kind = is_duty ? OrderKind::kDuty : OrderKind::kDelegation;
      header.is_evidence = (flags & kEvidenceFlag) != 0;
      header.duty_serial = reader.read_u16();
      header.duty_word_count = reader.read_u16();
      if (reader.is_valid() && !has_valid_duty_fields(header, flags))
        return tl::unexpected(OrderError::kMalformed);
    } else if ((flags & kPackedFlag) != 0) {
      header.packed_word_count = reader.read_u16();
    } else if ((header.id_count & kTableFlag) != 0) {
      header.id_count -= kTableFlag;
      header.table_id = {reader.read_u16(), reader.read_u32()};
      header.table_word_count = reader.read_u16();
    }
  }
  header.header_size = bytes.size() - reader.get_remaining_size();
  if (version == kExtendedOrderVersion) {
    const std::size_t seal_count = flags & kSealCountMask;
    --header.header_size;  // The flags belong to the extension.
    header.extension_size =
        static_cast<std::uint8_t>(OrderLayout::count_extension_bytes(seal_count));
    if (seal_count != 0) header.final_key = {reader.read_u8(), reader.read_array<Bytes<8>>()};
  }
  if (!reader.is_valid()) return tl::unexpected(OrderError::kTruncated);
  if (header.id_count + header.table_word_count > OrderLayout::kMaxWordCount ||
      header.packed_word_count > OrderLayout::kMaxWordCount ||
      header.rotation_count > kMaxRotationCount) {
    return tl::unexpected(OrderError::kLimitExceeded);
  }
  if (header.extension_size > OrderLayout::kMaxExtensionBytes &&
      header.get_layout().get_chunk_size(0) > kMaxOrderChunkBytes)
    return tl::unexpected(OrderError::kMalformed);
  if ((flags & kPackedFlag) != 0 &&
      (!header.is_packed() || header.get_layout().get_chunk_count() == 1 ||
       header.id_count <= OrderLayout::kPackedHeadIdCount)) {
    return tl::unexpected(OrderError::kMalformed);
  }
  return header;
}

bool OrderHead::contains_id(NodeId node_id) const {
  for (Reader reader(ids); reader.get_remaining_size() > 0;) {
    if (reader.read_node_id() == node_id) return true;
  }
  return false;
}

tl::expected<OrderHead, OrderError> parse_order_head(ByteView bytes) {
  auto head = parse_leading_head(bytes);
  if (head && head->bytes.size() != bytes.size()) return tl::unexpected(OrderError::kMalformed);
  return head;
}

tl::expected<OrderHead, OrderError> parse_order(ByteView order) {
  auto head = parse_leading_head(order);
  if (!head) return head;
  const std::size_t expected_size = head->get_layout().get_total_size();
  if (order.size() < expected_size) return tl::unexpected(OrderError::kTruncated);
  if (order.size() > expected_size) return tl::unexpected(OrderError::kMalformed);
  return head;
}

OrderChunk mark_as_evidence(const OrderHead& head) {
  OrderChunk bytes(head.bytes);
  bytes[kFlagsOffset] |= kEvidenceFlag;
  return bytes;
}

bool verify_order_head(Crypto& crypto, const RootPublicKey& root_key, const OrderHead& head) {
  Reader reader(head.bytes);
  auto message = build_signed_message(reader.read_view(head.bytes.size() - sizeof(Signature)));
  if (head.is_evidence) message[kSignatureLabel.size() + kFlagsOffset] ^= kEvidenceFlag;
  return crypto.verify_signature(root_key, message, reader.read_array<Signature>());
}

tl::expected<OrderHead, OrderError> verify_order(Crypto& crypto, const RootPublicKey& root_key,
                                                 ByteView order) {
  auto head = parse_order(order);
  if (!head) return head;
  if (!verify_order_head(crypto, root_key, *head)) return tl::unexpected(OrderError::kBadSignature);
  for (ChunkVerifier verifier(*head); !verifier.is_complete();) {
    const ByteView chunk = head->get_layout().get_chunk(order, verifier.get_next_index());
    const auto verified = verifier.verify_chunk(crypto, chunk);
    if (!verified) return tl::unexpected(verified.error());
  }
  return head;
}

ChunkVerifier::ChunkVerifier(const OrderHead& head)
    : layout_(head.get_layout()),
      next_hash_(head.next_hash),
      last_id_(read_last_id(head.ids)),
      next_id_index_(head.ids.size() / kRevokedIdBytes),
      id_count_(head.id_count),
      is_packed_(head.is_packed()) {}

tl::expected<IdRun, OrderError> ChunkVerifier::verify_chunk(Crypto& crypto, ByteView chunk) {
  if (is_complete() || chunk.size() != layout_.get_chunk_size(next_index_) ||
      compute_chunk_hash(crypto, next_index_, chunk) != next_hash_) {
    return tl::unexpected(OrderError::kUnexpectedChunk);
  }
  Reader reader(chunk);
  Reader words(reader.read_view(count_word_bytes(layout_, next_index_)));
  const bool is_last = !has_next_hash(layout_, next_index_);
  IdRun ids;
  if (is_packed_) {
    const auto header = words.read_array<RiceHeader>();
    if (!words.is_valid() || unpack_ids(header, words.read_remaining(), ids) != next_id_index_ ||
        next_id_index_ + ids.size() > id_count_ ||
        is_last != (next_id_index_ + ids.size() == id_count_)) {
      return tl::unexpected(OrderError::kMalformed);
    }
  } else {
    while (words.get_remaining_size() != 0 && next_id_index_ + ids.size() < id_count_)
      ids.push_back(words.read_array<EncodedId>());
  }
  const ByteView id_bytes = view_id_bytes(ids);
  if (!are_ids_ascending(last_id_, id_bytes)) return tl::unexpected(OrderError::kMalformed);
  if (!is_last) next_hash_ = reader.read_array<ChunkHash>();
  last_id_ = read_last_id(id_bytes);
  next_id_index_ += ids.size();
  ++next_index_;
  return ids;
}

OrderLayout OrderContents::get_layout(std::size_t extension_size) const {
  std::size_t header_size = OrderLayout::kHeaderBytes;
  if (table_version != 0) header_size = OrderLayout::kMaxHeaderBytes;
  if (!packed_words.empty()) header_size = OrderLayout::kPackedHeaderBytes;
  if (kind != OrderKind::kRoot) header_size = OrderLayout::kDutyHeaderBytes;
  return OrderLayout(get_word_count(), header_size, extension_size);
}

std::size_t OrderContents::count_seal_capacity() const {
  const std::size_t free_bytes =
      kMaxOrderChunkBytes - get_layout(OrderLayout::count_extension_bytes(1)).get_chunk_size(0);
  return std::min(1 + free_bytes / sizeof(KeySeal), OrderLayout::kMaxSealCount);
}

ByteView pack_order_ids(std::span<const NodeId> ids, MutableByteView buffer) {
  constexpr std::size_t kChunkBytes = OrderLayout::kChunkWordCount * kRevokedIdBytes;
  // A packed order has at least two chunks.
  constexpr std::size_t kMinWordCount =
      OrderLayout::kMaxSingleChunkIdCount - OrderLayout::kPackedHeadIdCount;
  if (ids.size() <= OrderLayout::kMaxSingleChunkIdCount) return {};
  std::ranges::fill(buffer, 0);
  std::size_t word_count = 0;
  for (std::size_t index = OrderLayout::kPackedHeadIdCount, offset = 0; index < ids.size();
       offset += kChunkBytes) {
    if (offset + kRiceHeaderBytes > buffer.size()) return {};
    const MutableByteView chunk = buffer.subspan(offset);
    const PackedSize size = pack_ids(ids, index, chunk.first(std::min(chunk.size(), kChunkBytes)));
    index += size.id_count;
    word_count =
        std::max(kMinWordCount, (offset + size.byte_count + kRevokedIdBytes - 1) / kRevokedIdBytes);
  }
  // The longer header takes at most one word.
  if (OrderLayout::kPackedHeadIdCount + word_count >= ids.size()) return {};
  return buffer.first(word_count * kRevokedIdBytes);
}

std::uint32_t compute_table_hash(Crypto& crypto, std::span<const std::uint32_t> table_words) {
  Digest chain{};
  for (const std::uint32_t word : table_words) {
    chain = crypto.compute_hash({to_bytes(kTableLabel), chain, encode_integer<3>(word)});
  }
  return Reader(chain).read_u32();
}

void encode_order(Crypto& crypto, const RootSigner& signer, const OrderContents& contents,
                  MutableByteView output) {
  std::size_t end_index = contents.get_word_count();
  const OrderLayout layout = contents.get_layout();
  assert(output.size() == layout.get_total_size());

  // Each chunk contains the hash of its successor, so encoding starts with the last one.
  ChunkHash next_hash{};
  for (std::size_t chunk_index = layout.get_chunk_count(); chunk_index-- > 0;) {
    const bool is_head = chunk_index == 0;
    const std::size_t begin_index =
        end_index - count_word_bytes(layout, chunk_index) / kRevokedIdBytes;
    OrderChunk chunk;
    Writer writer(chunk);
    if (is_head) {
      write_header(crypto, chunk, contents);
      write_final_key(chunk, contents);
    }
    for (std::size_t index = begin_index; index < end_index; ++index) {
      writer.write_u24(get_word(contents, index));
    }
    if (has_next_hash(layout, chunk_index)) writer.write_bytes(next_hash);
    if (is_head) writer.write_bytes(signer.sign_message(build_signed_message(chunk)));

    std::copy(chunk.begin(), chunk.end(), output.data() + layout.get_chunk_offset(chunk_index));
    next_hash = compute_chunk_hash(crypto, chunk_index, chunk);
    end_index = begin_index;
  }
}

}  // namespace fieldmesh
