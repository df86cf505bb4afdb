// The segments on a link between two pumps. docs/summaries.md has the bytes.
#pragma once

#include <variant>

#include "core/identity/identity.h"
#include "core/transport/segment.h"
#include "pump/summary.h"

namespace fieldmesh {

/// The keys of any pump. It needs no tag, because the root has signed the certificate.
struct PumpIntroduction {
  bool is_request = false;  // The sender lacks the receiver's certificate.
  Certificate certificate;
  VerificationKey verification_key{};
};

Segment encode_introduction(const PumpIntroduction& introduction);
[[nodiscard]] std::optional<PumpIntroduction> parse_introduction(ByteView segment);

/// Less the type, the link id and the tag.
inline constexpr std::size_t kMaxLinkBodyBytes = kMaxSegmentBytes - 1 - 4 - kTagBytes;

enum class RecordKind : std::uint8_t { kSummary, kStatement };
inline constexpr std::array kRecordKinds{RecordKind::kSummary, RecordKind::kStatement};

/// The overlay carries the latest record of each id.
struct RecordId {
  NodeId pump_id{};
  RecordKind kind{};

  /// An operator may wait for a statement.
  bool is_urgent() const { return kind == RecordKind::kStatement; }
  auto operator<=>(const RecordId&) const = default;
};

struct SummaryFragment {
  static constexpr std::size_t kHeaderBytes = 11;
  static constexpr std::size_t kMaxContentBytes = kMaxLinkBodyBytes - kHeaderBytes;

  RecordId id;
  SummaryVersion version = 0;
  std::uint8_t index = 0;
  bool is_last = true;
  ByteBuffer<kMaxContentBytes> content;

  static std::size_t count_fragments(std::size_t record_size) {
    return (record_size + kMaxContentBytes - 1) / kMaxContentBytes;
  }
};

/// Short records share a segment. A fragment omits a leading StateDigest if the previous one has
/// the same, as the statements of one state do.
using FragmentList = std::vector<SummaryFragment>;

/// The size of `fragments` in a segment.
std::size_t count_encoded_bytes(const FragmentList& fragments);

/// The sum of SummaryLink::get_weight() along a path from a record's pump.
using OverlayDistance = std::uint16_t;
inline constexpr OverlayDistance kMaxOverlayDistance = UINT16_MAX;

/// The sender's latest version of one record, and how it gets the next ones of that pump.
struct VersionEntry {
  RecordId id;
  SummaryVersion version = 0;
  /// From that pump to the receiver, through the sender.
  OverlayDistance distance = kMaxOverlayDistance;
  /// The receiver is to send each later record of that pump.
  bool is_subscribed = false;
  /// The receiver is to send one later version.
  bool is_requested = false;
  /// The receiver has not listed `version` in time, and is to answer with its own entry.
  bool is_overdue = false;
};

/// What one end needs a link for. The link has the higher role of its two ends.
enum class LinkRole : std::uint8_t {
  kNone,
  /// A direct link. It carries only what the others do not deliver.
  kRepair,
  kRegular,
};

/// It is the offer, the subscription, the acknowledgement and the keepalive.
struct VersionList {
  static constexpr std::size_t kMaxCount = (kMaxLinkBodyBytes - 1) / 12;

  LinkRole role = LinkRole::kNone;
  /// The receiver is to answer at once.
  bool is_query = false;
  std::vector<VersionEntry> entries;
};

/// The first bytes of AttachmentId::hash.
using AttachmentKey = Bytes<8>;

/// Asks for all chunks from `first_index` on. An index past the end cancels the request.
struct AttachmentRequest {
  AttachmentKey key{};
  std::uint16_t first_index = 0;
};

struct AttachmentChunk {
  static constexpr std::size_t kMaxContentBytes = kMaxLinkBodyBytes - 10;

  AttachmentKey key{};
  std::uint16_t index = 0;
  ByteBuffer<kMaxContentBytes> content;
};

struct LinkMessage {
  using Body = std::variant<FragmentList, VersionList, AttachmentRequest, AttachmentChunk>;

  /// Random for each link that the sender creates, so a change means that it has lost its state.
  std::uint32_t link_id = 0;
  Body body;
};

bool is_summary_segment(ByteView segment);
/// Without the tag.
Segment encode_link_message(const LinkMessage& message);
[[nodiscard]] std::optional<LinkMessage> parse_link_message(ByteView bytes);

/// Authenticates the segments between this pump and one other. Its keys are static, and only ever
/// key a MAC, so no restart or restored disk can repeat a nonce.
class SummaryCodec {
 public:
  /// `peer` is verified. Returns nullopt if its key has low order.
  static std::optional<SummaryCodec> create_codec(Crypto& crypto, const Identity& identity,
                                                  const Certificate& peer);

  Segment seal_message(const LinkMessage& message) const;
  [[nodiscard]] std::optional<LinkMessage> open_message(ByteView segment) const;
  void append_tag(Segment& segment) const;
  /// True if `segment` ends with the peer's tag of its other bytes.
  [[nodiscard]] bool has_valid_tag(ByteView segment) const;

 private:
  explicit SummaryCodec(Crypto& crypto) : crypto_(&crypto) {}

  Bytes<kTagBytes> compute_tag(const Secret<32>& key, ByteView content) const;

  Crypto* crypto_;
  Secret<32> send_key_;
  Secret<32> receive_key_;
};

}  // namespace fieldmesh
