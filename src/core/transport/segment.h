// The layout and protection of the segments of a session. docs/transport.md has the bytes.
//
// A data segment carries 8 bits of its message id, but its tag covers all 96. A receiver whose
// position is wrong, for example after a restored backup, therefore fails to open the segment and
// cannot store it under another id.
#pragma once

#include <optional>

#include "core/message.h"
#include "core/network.h"
#include "core/platform/crypto.h"

namespace fieldmesh {

using Segment = ByteBuffer<kMaxSegmentBytes>;

/// The first byte of a segment, except that kUpApplication and kUpValve share theirs with other
/// fields. The frame's version covers the format.
enum class SegmentType : std::uint8_t {
  // From a controller to its pump.
  kHello = 0x10,
  kUpControl = 0x11,
  kUpApplication = 0x12,
  kUpValve = 0x13,
  kKeepalive = 0x14,  // Answered only if the pump's position differs.
  kProbe = 0x15,      // A keepalive that is always answered.
  kPingReply = 0x16,
  // From a pump to a controller.
  kSolicitation = 0x17,  // Only this byte: the pump has a command, but no session.
  kHelloReply = 0x18,
  kDownControl = 0x19,
  kDownApplication = 0x1A,
  kDownValve = 0x1B,  // A ValveRequest. Only this byte: a standby has a close, but no keys.
  kReject = 0x1C,
  // Between two pumps.
  kPumpIntroduction = 0x1D,
  kSummaryFragment = 0x1E,
  kSummaryVersions = 0x1F,
  kAttachmentRequest = 0x30,
  kAttachmentChunk = 0x31,
  kCloseQuery = 0x3A,  // See StandbyInquirer.
  kCloseAnswer = 0x3B,
  kPacingRequest = 0x20,  // Only this byte; see DemandMeter.
  // From a pump to a controller that has left it.
  kInventoryRequest = 0x21,  // Only this byte; see InventoryRequester.
  // From a pump to a controller. A message can fill its segment, so its MessageTag precedes it.
  kDownMessageTag = 0x22,
  kDownTaggedApplication = 0x23,
  // From a controller to its pump.
  kValveStatus = 0x24,
  kStateConfirmations = 0x32,  // Of several controllers.
  // From a pump to a controller, and the answer. See SettingsReceiver.
  kSettingsRequest = 0x38,
  kSettingsReport = 0x39,
};

SegmentType get_segment_type(ByteView segment);

struct SessionKeys {
  SymmetricKey up;
  SymmetricKey down;  // Used only as a PRF key: for receipts and for each command's key.
};

/// Returns the sequence number nearest to `reference` whose low 8 bits are `low_bits`.
SequenceNumber expand_sequence(std::uint8_t low_bits, SequenceNumber reference);

constexpr std::uint8_t truncate_sequence(SequenceNumber sequence) {
  return static_cast<std::uint8_t>(sequence);
}

// ---- Upward ----

inline constexpr std::uint8_t kUnknownBatteryPercent = 0x7F;

struct UpHeader {
  SegmentType type{};
  /// The nonce. A controller keeps its session only in RAM, so no disk can bring a value back.
  std::uint16_t counter = 0;
  std::uint8_t sequence_bits = 0;
  /// Not in a message.
  std::uint8_t battery_percent = kUnknownBatteryPercent;
  std::uint8_t state_hint = 0;  // The first byte of UpBinding::state_digest.
  /// Only in a message: truncate_send_time() of its send time, and whether that is the present.
  std::uint16_t send_time_bits = 0;
  bool is_fresh = false;

  bool is_message() const {
    return type == SegmentType::kUpApplication || type == SegmentType::kUpValve;
  }
  bool has_message_id() const {
    return type != SegmentType::kUpControl && type != SegmentType::kPingReply &&
           type != SegmentType::kValveStatus && type != SegmentType::kSettingsReport;
  }
};

/// Authenticated, but not sent.
struct UpBinding {
  StateDigest state_digest{};
  MessageId id;  // Zero unless UpHeader::has_message_id().
};

Segment seal_up_segment(Crypto& crypto, const SessionKeys& keys, const UpHeader& header,
                        const UpBinding& binding, ByteView payload);
[[nodiscard]] std::optional<UpHeader> parse_up_header(ByteView segment);
/// `segment` has passed parse_up_header().
[[nodiscard]] std::optional<Payload> open_up_segment(Crypto& crypto, const SessionKeys& keys,
                                                     const UpBinding& binding, ByteView segment);

// ---- Downward ----

/// The whole header is the nonce, and each message id has its own key. An id names one payload on
/// every copy of the pump's disk, so equal keys and nonces imply equal segments.
struct DownHeader {
  SegmentType type{};
  std::uint8_t sequence_bits = 0;
  /// The pump's clock in milliseconds, from an origin that is random for each boot.
  std::uint32_t timestamp = 0;
  /// Random, unless has_message_id().
  Bytes<7> salt{};

  bool has_message_id() const {
    return type != SegmentType::kDownControl && type != SegmentType::kDownValve &&
           type != SegmentType::kSettingsRequest;
  }
};

/// `id` is zero unless DownHeader::has_message_id().
Segment seal_down_segment(Crypto& crypto, const SessionKeys& keys, const DownHeader& header,
                          MessageId id, ByteView payload);
[[nodiscard]] std::optional<DownHeader> parse_down_header(ByteView segment);
/// `segment` has passed parse_down_header().
[[nodiscard]] std::optional<Payload> open_down_segment(Crypto& crypto, const SessionKeys& keys,
                                                       MessageId id, ByteView segment);

// ---- Both directions ----

/// True if `later` repeats `earlier`, or is a newer copy of the same status or request. A relay has
/// only the cleartext, so it takes control segments of one type and size to have the same parts. A
/// wrong match is a loss, which the sender repairs.
bool is_segment_superseded(ByteView earlier, ByteView later);

// ---- Receipts ----

/// What the demand of all of a pump's controllers means for each of them.
struct DemandFeedback {
  static constexpr int kPacedMessageCount = 4;

  /// If set, each sends at most kPacedMessageCount messages per `interval`. Otherwise, they spread
  /// the readings that they offer at the same instant over `interval`, which is usually zero. A
  /// standby's guests also send only one message per `interval`, unless their backlog is long.
  bool is_overloaded = false;
  std::chrono::seconds interval{};
};

struct ReceiptContent {
  MessageId position;      // Every earlier message of this stream is durable.
  std::uint16_t echo = 0;  // The highest UpHeader::counter that the pump has seen.
  DemandFeedback feedback;
};

Receipt seal_receipt(Crypto& crypto, const SessionKeys& keys, const ReceiptContent& content);
/// Succeeds only for a position in the stream of `reference` and within 32,767 of it.
[[nodiscard]] std::optional<ReceiptContent> open_receipt(Crypto& crypto, const SessionKeys& keys,
                                                         MessageId reference,
                                                         const Receipt& receipt);

// ---- Rejects ----

/// Quotes an upward segment that the pump could not open. Only a node that saw that segment can
/// forge it.
struct Reject {
  std::uint16_t counter = 0;
  Bytes<4> tag_suffix{};

  bool operator==(const Reject&) const = default;
};

/// `up_segment` has passed parse_up_header().
Reject make_reject(ByteView up_segment);
Segment encode_reject(const Reject& reject);
[[nodiscard]] std::optional<Reject> parse_reject(ByteView segment);

}  // namespace fieldmesh
