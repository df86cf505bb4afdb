// An order: the root's signed statement that a set of ids is revoked and that the rotation count
// is at least some value. It may also carry an assignment table (assignment.h).
//
// An encoded order is a concatenation of chunks. The first, the head, carries the signature, and
// each chunk carries the hash of the next. A node therefore verifies every chunk on arrival and
// never holds a whole order in RAM. An order for one id has 85 bytes.
//
//   header:       version 1, rotation count 3, id count 2, token index 2, token value 10, [flags
//   1],
//                 [packed word count 2, or table version 2, table hash 4, table word count 2]
//   head:         header, [final key], words, [next hash 16], signature 64
//   final key:    state tag 1, commitment prefix 8, seals 16 each (final_key.h)
//   later chunks: words, [next hash 16]
//
// Words have 3 bytes each: first the ids, strictly ascending, then the table. The top bit of the id
// count announces the table. The last chunk has no next hash.
// The header of version 1 ends after the id count. Version 3 differs from 2 only by a table's
// history, which the word count includes and the hash does not. Version 4 has either form, and
// is only read. Version 5 has the flags, which count the seals and say whether the order is packed.
// A packed order has no table, and the words of each chunk after the head hold a Rice code of its
// ids (packed_ids.h). The flags and the final key are the head's extension: they displace no word.
//
// A delegation and a duty order (OrderKind) have no ids and no table. A serial 2 and a word count 2
// follow their flags, and their words are a Delegation and the pumps' ids, or the revoked ids.
//
// See docs/credentials.md#order.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>
#include <tl/expected.hpp>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/epoch/assignment.h"
#include "core/epoch/packed_ids.h"
#include "core/identity/order_token.h"
#include "core/limits.h"
#include "core/platform/crypto.h"

namespace fieldmesh {

/// 8 bytes of the order's signature; see OrderHeader::get_id_offset().
using OrderId = Bytes<8>;
using OrderChunk = ByteBuffer<kMaxOrderChunkBytes>;
using ChunkHash = Bytes<16>;

/// Keeps the epoch of one order within kMaxEpoch.
inline constexpr std::uint32_t kMaxRotationCount = kMaxEpoch - kMaxOrderIdCount;

/// Identifies the final key of the state that the authority had when it signed an order.
struct FinalKeyTag {
  std::uint8_t state_tag = 0;  // The first byte of that state's digest.
  Bytes<8> commitment_prefix{};

  bool operator==(const FinalKeyTag&) const = default;
};

/// A final key, encrypted for one pump.
using KeySeal = Bytes<sizeof(SymmetricKey)>;

enum class OrderKind : std::uint8_t {
  kRoot,        // The root's ids, rotation count and table.
  kDelegation,  // The root names the duty key of a serial.
  kDuty,        // That key revokes ids.
};

/// The first words of a delegation, after its void serial. The ascending ids of all pumps follow
/// them.
struct Delegation {
  static constexpr std::size_t kWordCount = 16;

  /// 0 in a cancellation, whose other fields are zero too.
  std::uint32_t id_limit = 0;
  /// A higher id was issued later, and so may be a pump's.
  NodeId last_id{};
  RootPublicKey public_key{};
  /// Element kDutyAnchorIndex of the key's token chain.
  OrderToken::Value token_anchor{};

  bool operator==(const Delegation&) const = default;
};

/// The ids of a duty order, or an encoded Delegation.
using DutyWords = ByteBuffer<kMaxDutyIdCount * kRevokedIdBytes>;

Delegation parse_delegation(ByteView words);
DutyWords encode_delegation(const Delegation& delegation, std::uint16_t void_serial = 0);

/// The sizes and offsets within an encoded order, all of which follow from its header.
class OrderLayout {
 public:
  static constexpr std::size_t kHeaderBytes = 18;
  /// With an assignment table.
  static constexpr std::size_t kMaxHeaderBytes = kHeaderBytes + 8;
  static constexpr std::size_t kPackedHeaderBytes = kHeaderBytes + 2;
  static constexpr std::size_t kDutyHeaderBytes = kHeaderBytes + 4;
  static constexpr std::size_t kMaxExtensionBytes = kMaxOrderChunkBytes - kMaxOrderHeadBytes;
  /// The most that parse_order_header() reads.
  static constexpr std::size_t kMaxParsedBytes = kMaxHeaderBytes + 1 + sizeof(FinalKeyTag);
  static constexpr std::size_t kMaxSealCount = 7;
  static constexpr std::size_t kMaxWordCount = kMaxOrderIdCount;
  /// The most words in any chunk.
  static constexpr std::size_t kChunkWordCount =
      (kMaxOrderChunkBytes - sizeof(ChunkHash)) / kRevokedIdBytes;
  /// The largest order that consists of its head alone.
  static constexpr std::size_t kMaxSingleChunkIdCount =
      (kMaxOrderHeadBytes - kHeaderBytes - sizeof(Signature)) / kRevokedIdBytes;

  /// The ids in the head of a packed order, which are not packed.
  static constexpr std::size_t kPackedHeadIdCount =
      (kMaxOrderHeadBytes - kPackedHeaderBytes - sizeof(Signature) - sizeof(ChunkHash)) /
      kRevokedIdBytes;

  /// Returns the size of the extension in version 5.
  static constexpr std::size_t count_extension_bytes(std::size_t seal_count) {
    return 1 + (seal_count == 0 ? 0 : sizeof(FinalKeyTag) + seal_count * sizeof(KeySeal));
  }

  /// `header_size` excludes the extension.
  constexpr explicit OrderLayout(std::size_t word_count, std::size_t header_size = kHeaderBytes,
                                 std::size_t extension_size = 0)
      : word_count_(word_count),
        header_size_(header_size + extension_size),
        max_head_size_(kMaxOrderHeadBytes + extension_size) {}

  /// The size of the header, the extension and the signature.
  constexpr std::size_t get_head_overhead() const { return header_size_ + sizeof(Signature); }

  /// Includes the head.
  constexpr std::size_t get_chunk_count() const {
    return word_count_ == 0 ? 1 : find_chunk_index(word_count_ - 1) + 1;
  }
  constexpr std::size_t get_total_size() const {
    return get_head_overhead() + word_count_ * kRevokedIdBytes +
           (get_chunk_count() - 1) * sizeof(ChunkHash);
  }
  constexpr std::size_t get_chunk_offset(std::size_t chunk_index) const {
    if (chunk_index == 0) return 0;
    if (chunk_index >= get_chunk_count()) return get_total_size();
    return get_head_overhead() + count_chained_head_words() * kRevokedIdBytes + sizeof(ChunkHash) +
           (chunk_index - 1) * kChainedChunkBytes;
  }
  constexpr std::size_t get_chunk_size(std::size_t chunk_index) const {
    return get_chunk_offset(chunk_index + 1) - get_chunk_offset(chunk_index);
  }
  /// Returns the offset from the start of the order of the word with index `word_index`.
  constexpr std::size_t get_word_offset(std::size_t word_index) const {
    const std::size_t chunk_index = find_chunk_index(word_index);
    return (chunk_index == 0 ? header_size_ : get_head_overhead()) + word_index * kRevokedIdBytes +
           chunk_index * sizeof(ChunkHash);
  }
  /// Returns the index after the last word of the chunk that holds `word_index`.
  constexpr std::size_t find_chunk_end(std::size_t word_index) const {
    const std::size_t chunk_index = find_chunk_index(word_index);
    if (chunk_index + 1 == get_chunk_count()) return word_count_;
    return count_chained_head_words() + chunk_index * kChunkWordCount;
  }
  /// `order` has get_total_size() bytes.
  constexpr ByteView get_chunk(ByteView order, std::size_t chunk_index) const {
    return order.subspan(get_chunk_offset(chunk_index), get_chunk_size(chunk_index));
  }

 private:
  static constexpr std::size_t kChainedChunkBytes =
      kChunkWordCount * kRevokedIdBytes + sizeof(ChunkHash);

  constexpr std::size_t count_chained_head_words() const {
    return (max_head_size_ - get_head_overhead() - sizeof(ChunkHash)) / kRevokedIdBytes;
  }
  constexpr std::size_t find_chunk_index(std::size_t word_index) const {
    const bool is_single_chunk =
        get_head_overhead() + word_count_ * kRevokedIdBytes <= max_head_size_;
    if (is_single_chunk || word_index < count_chained_head_words()) return 0;
    return 1 + (word_index - count_chained_head_words()) / kChunkWordCount;
  }

  std::size_t word_count_;
  std::size_t header_size_;
  std::size_t max_head_size_;
};
static_assert(OrderLayout::count_extension_bytes(2) == OrderLayout::kMaxExtensionBytes,
              "every head has room for two seals");
static_assert(OrderLayout(kMaxDutyIdCount, OrderLayout::kDutyHeaderBytes).get_chunk_count() == 1);

enum class OrderError : std::uint8_t {
  kTruncated,
  kMalformed,
  kUnsupportedVersion,
  kBadSignature,  // Forged, damaged or signed by another network's root.
  kUnexpectedChunk,
  kLimitExceeded,
  kStorageFailure,
  kDutyKeyNotInForce,
  kIdNotDelegated,
  kDutyLimitExceeded,
};

std::string_view describe_order_error(OrderError error);

/// The fields that precede the ids.
struct OrderHeader {
  std::uint32_t rotation_count = 0;
  std::size_t id_count = 0;
  /// Empty in version 1, and once the authority has revealed its whole chain.
  std::optional<OrderToken> token;
  AssignmentTableId table_id;
  std::size_t table_word_count = 0;
  /// Zero unless the order is packed.
  std::size_t packed_word_count = 0;
  std::size_t header_size = OrderLayout::kHeaderBytes;
  std::uint8_t extension_size = 0;
  std::optional<FinalKeyTag> final_key;
  OrderKind kind = OrderKind::kRoot;
  /// The duty order only proves that its key has exceeded the limit, and revokes nobody. Each node
  /// sets this flag itself, so the signature does not cover it.
  bool is_evidence = false;
  /// These are zero in an order of OrderKind::kRoot.
  std::uint16_t duty_serial = 0;
  std::uint16_t duty_word_count = 0;

  /// The size of OrderHead::duty_words.
  std::size_t count_duty_bytes() const {
    return (kind == OrderKind::kDelegation ? Delegation::kWordCount : duty_word_count) *
           kRevokedIdBytes;
  }
  /// Returns the offset of the OrderId in the signature. A signer can choose the first half, so the
  /// id of a duty order is in the second. A thief can still find two orders that agree in 8 bytes
  /// of it, but not in all that `salt` selects for an OrderFilter.
  std::size_t get_id_offset(std::uint8_t salt = 0) const {
    return kind == OrderKind::kDuty ? sizeof(Signature) / 2 + salt % 3 * sizeof(OrderId) : 0;
  }
  std::uint16_t get_token_index() const { return token ? token->index : 0; }
  bool is_packed() const { return packed_word_count != 0; }
  bool is_version_1() const { return header_size < OrderLayout::kHeaderBytes; }
  OrderLayout get_layout() const {
    return OrderLayout(
        is_packed() ? packed_word_count : id_count + table_word_count + duty_word_count,
        header_size, extension_size);
  }
};

/// Parses the header at the start of `bytes` and ignores what follows it.
[[nodiscard]] tl::expected<OrderHeader, OrderError> parse_order_header(ByteView bytes);

/// Returns the serial up to which an order declares every duty key void. It is 0 unless the order
/// is a delegation. `words` are its OrderHead::duty_words.
std::uint16_t parse_void_serial(const OrderHeader& header, ByteView words);

/// A parsed, unverified head. It refers to the bytes that it was parsed from.
struct OrderHead : OrderHeader {
  OrderId id{};
  std::size_t chunk_count = 0;  // Including the head.
  ByteView ids;                 // The head's share of the ids: 3 bytes each, ascending.
  ByteView seals;               // sizeof(KeySeal) bytes each.
  ByteView duty_words;          // As DutyWords.
  ByteView bytes;
  ChunkHash next_hash{};  // All zero if chunk_count is 1.

  /// Searches `ids`, which is complete only if chunk_count is 1.
  bool contains_id(NodeId node_id) const;
};

/// `bytes` is exactly one head.
[[nodiscard]] tl::expected<OrderHead, OrderError> parse_order_head(ByteView bytes);

/// Returns the head of a whole encoded order after checking the order's size. Verifies nothing.
[[nodiscard]] tl::expected<OrderHead, OrderError> parse_order(ByteView order);

/// Returns the duty order `head` with OrderHeader::is_evidence set.
OrderChunk mark_as_evidence(const OrderHead& head);

/// For a duty order, `root_key` is the duty key.
[[nodiscard]] bool verify_order_head(Crypto& crypto, const RootPublicKey& root_key,
                                     const OrderHead& head);

/// Parses a whole encoded order, and verifies its signature and every chunk.
[[nodiscard]] tl::expected<OrderHead, OrderError> verify_order(Crypto& crypto,
                                                               const RootPublicKey& root_key,
                                                               ByteView order);

/// Follows the hash chain from a verified head. It keeps no reference to the head's bytes.
class ChunkVerifier {
 public:
  explicit ChunkVerifier(const OrderHead& head);

  bool is_complete() const { return next_index_ == layout_.get_chunk_count(); }
  std::size_t get_next_index() const { return next_index_; }

  /// Advances if `chunk` is the next chunk, and returns its revoked ids. On an error nothing
  /// changes: kUnexpectedChunk if the hash differs, kMalformed if the root signed ids that do not
  /// ascend or decode.
  [[nodiscard]] tl::expected<IdRun, OrderError> verify_chunk(Crypto& crypto, ByteView chunk);

 private:
  OrderLayout layout_;
  std::size_t next_index_ = 1;
  ChunkHash next_hash_;
  NodeId last_id_;
  std::size_t next_id_index_;
  std::size_t id_count_;
  bool is_packed_;
};

/// The holder of the root private key, or of a duty key.
class RootSigner {
 public:
  virtual Signature sign_message(ByteView message) const = 0;

 protected:
  ~RootSigner() = default;
};

struct OrderContents {
  std::uint32_t rotation_count = 0;
  std::span<const NodeId> ids;  // Strictly ascending.
  std::optional<OrderToken> token;
  std::uint16_t table_version = 0;  // 0 if there is no assignment table.
  std::span<const std::uint32_t> table_words;
  std::span<const std::uint32_t> history_words;
  /// If not empty, the result of pack_order_ids() for `ids`. There must then be no table.
  ByteView packed_words;
  FinalKeyTag final_key;  // Ignored if there is no seal.
  /// At most count_seal_capacity().
  std::span<const KeySeal> seals;
  /// Any other kind has no ids and no table, and `duty_words` are all of its words.
  OrderKind kind = OrderKind::kRoot;
  std::uint16_t duty_serial = 0;
  ByteView duty_words;

  bool has_extension() const {
    return !packed_words.empty() || !seals.empty() || kind != OrderKind::kRoot;
  }
  /// Returns the number of seals that fit in the head: from 2 to OrderLayout::kMaxSealCount.
  std::size_t count_seal_capacity() const;
  std::size_t get_word_count() const {
    if (!packed_words.empty())
      return OrderLayout::kPackedHeadIdCount + packed_words.size() / kRevokedIdBytes;
    return ids.size() + table_words.size() + history_words.size() +
           duty_words.size() / kRevokedIdBytes;
  }
  OrderLayout get_layout() const {
    return get_layout(has_extension() ? OrderLayout::count_extension_bytes(seals.size()) : 0);
  }
  OrderLayout get_layout(std::size_t extension_size) const;
};

/// Returns the words after the head of a packed order for `ids`, as a prefix of `buffer`, which has
/// 3 bytes for each id. The result is empty if packing would not make the order smaller.
ByteView pack_order_ids(std::span<const NodeId> ids, MutableByteView buffer);

/// Returns AssignmentTableId::hash.
std::uint32_t compute_table_hash(Crypto& crypto, std::span<const std::uint32_t> table_words);

/// `output` has contents.get_layout().get_total_size() bytes.
void encode_order(Crypto& crypto, const RootSigner& signer, const OrderContents& contents,
                  MutableByteView output);

}  // namespace fieldmesh
