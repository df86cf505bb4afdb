// The two messages of range reconciliation. A controller lists its log in pages, and the pump
// answers each page with the first range that it needs. See docs/transport.md#reconciliation.
#pragma once

#include <optional>

#include "core/transport/stream_clock.h"
#include "core/transport/stream_series.h"
#include "core/wire/codec.h"

namespace fieldmesh {

/// The end of a range that grows with the log.
inline constexpr SequenceNumber kNoEnd{UINT32_MAX};

/// Consecutive messages of one series and one holder. It begins where its predecessor ends.
struct InventoryEntry {
  /// The stream of the first message, or kUnknownStream if the messages are evicted or corrupt.
  StreamId stream{};
  SequenceNumber end{};
  /// The pump that has acknowledged them, or this one if `is_queued`; kNoNode if it is unknown.
  NodeId holder{};
  /// They await this pump's acknowledgement.
  bool is_queued = false;
  /// The running boot has appended them.
  bool is_running_boot = false;
  /// Further messages will extend it. Only such an entry can be empty.
  bool is_open = false;
  /// `holder` has them, or gets them, only as a standby. So the owner needs them too.
  bool is_standby = false;
  /// Of the first message, or of the next one if the entry is empty.
  TimeAnchor time;

  std::size_t get_encoded_size() const { return stream == kUnknownStream ? 8 : 25; }
};

struct InventoryPage {
  /// Counts the pages of a session from 1. A retransmission has the same number.
  std::uint16_t number = 0;
  SequenceNumber begin{};
  /// The page skips the messages before `begin`, as SessionOffer::resume_point allows.
  bool is_resumed = false;
  /// It reaches the end of the log.
  bool is_last = false;
  /// The controller is assigned to another pump, so this one gets only what it has acknowledged.
  bool is_secondary = false;
  /// With `is_secondary`: this pump is a standby, and also gets the queued messages.
  bool is_standby = false;
  /// The HolderLedger names this pump, so that pump has answered an earlier session.
  bool has_earlier_session = false;
  /// The controller expects a request for the whole last entry, so a cheaper receipt can give it.
  bool accepts_receipt = false;
  /// Queued messages are due, so the pump defers the ranges that it would store as unordered.
  bool has_backlog = false;
  /// get_series_tag() of ResumePoint::id, if Outbox::has_evicted_series(). Every other series in
  /// the log is then later.
  std::optional<std::uint32_t> evicted_series_tag;
  StaticVector<InventoryEntry, 12> entries;

  SequenceNumber get_end() const { return entries.empty() ? begin : (entries.end() - 1)->end; }
};

Payload encode_inventory_page(const InventoryPage& page);
/// Returns nullopt if the page is malformed. The caller checks that `reader` has had enough bytes.
[[nodiscard]] std::optional<InventoryPage> read_inventory_page(Reader& reader);

/// A pump's durable progress through a controller's log. Except for `rescan_begin`, it needs
/// nothing before `position`.
struct RangeRequest {
  /// The last InventoryPage that the pump has handled.
  std::uint16_t page_number = 0;
  /// Acknowledges the messages of the series of `position` from `begin` to just before `position`.
  SequenceNumber begin{};
  /// The only message that the pump stores next.
  MessageId position;
  /// Once `position` has reached it, the pump needs the page that begins there.
  SequenceNumber end{};
  /// Otherwise the messages from `begin` on are stored as MessageKind::kUnordered.
  bool is_ordered = false;
  /// The pump has deferred earlier messages, or has become responsible for them, and needs the page
  /// that begins here.
  SequenceNumber rescan_begin = kNoEnd;
  /// The messages from `begin` on are stored as MessageKind::kStandby.
  bool is_standby = false;

  bool needs_rescan() const { return rescan_begin != kNoEnd; }
  bool expects_message() const { return position.sequence < end; }
  bool operator==(const RangeRequest&) const = default;
};

ByteBuffer<27> encode_range_request(const RangeRequest& request);
RangeRequest read_range_request(Reader& reader);

/// Lets a session's first page begin at `id`, if the log has that message and has evicted all those
/// before `absent_end`. The pump then has every earlier message of the log.
struct ResumePoint {
  /// The pump's last ordered message, or zero.
  MessageId id;
  /// kNoEnd if the pump needs the whole inventory.
  SequenceNumber absent_end = kNoEnd;
};

}  // namespace fieldmesh
