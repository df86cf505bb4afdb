// The payload of control segments, with which a sender moves a receiver to another stream.
//
// A receiver has one position: the id of the only message that it will store next. A request moves
// the position by compare-and-swap and closes the stream that it leaves. A closed stream never
// reopens, so a position never recurs, and a delayed or replayed request has no effect.
#pragma once

#include <optional>

#include "core/base/time.h"
#include "core/transport/message.h"

namespace fieldmesh {

struct StreamRequest {
  /// The oldest message that the sender still has to deliver, or else the id of its next message.
  MessageId first;
  MessageId expected_position;
  /// Set by a pump if `first` is from an earlier boot: the last stream that its disk knows to have
  /// been opened. A controller that remembers the anchor also remembers every later stream.
  std::optional<StreamId> anchor;
  /// Set by a controller if the stream may be older than a message that the pump has stored. The
  /// pump closes it instead of opening it.
  bool is_unordered = false;

  /// True if a receiver at `position` must move to `first`, unless that stream is closed.
  bool is_applicable(MessageId position) const {
    return position == expected_position &&
           (first.stream != position.stream || first.sequence > position.sequence);
  }
};

/// A receiver's durable state.
struct StreamStatus {
  MessageId position;
  /// UpHeader::counter or DownHeader::timestamp of the latest segment received; 0 if none is new.
  std::uint32_t echo = 0;
  /// The receiver's clock. A pump derives valve deadlines from a controller's.
  Instant time{};
  /// Set if the requested stream is closed: it holds the messages before this id, and no others.
  std::optional<MessageId> closed_end;
  /// The sequence number to which a request last moved a pump, in the stream of `position` and in
  /// that of `closed_end`. Earlier messages may have been skipped, so they are not acknowledged.
  SequenceNumber open_begin{};
  SequenceNumber closed_begin{};

  /// Returns kAcknowledged or kFailed if this status settles the message `id`, and else kQueued.
  MessageState get_message_state(MessageId id) const;
};

struct StreamControl {
  std::optional<StreamStatus> status;
  std::optional<StreamRequest> request;
  /// No message waits for the request, so a pump may confirm it with a receipt, which is cheaper.
  bool accepts_receipt = false;
};

Payload encode_stream_control(const StreamControl& control);
[[nodiscard]] std::optional<StreamControl> parse_stream_control(ByteView bytes);

}  // namespace fieldmesh
