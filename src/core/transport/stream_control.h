// How a pump moves a controller to another stream of its messages.
//
// A controller has one position: the id of the only message that it will store next. A request
// moves the position by compare-and-swap and closes the stream that it leaves. A closed stream
// reopens only from its end on, so no request causes a duplicate.
//
// See docs/transport.md#messages-to-a-controller.
#pragma once

#include <optional>

#include "core/message.h"

namespace fieldmesh {

struct StreamRequest {
  /// The oldest message that the pump still has to deliver, or else the id of its next message.
  MessageId first;
  MessageId expected_position;
  /// Set if the controller may have closed the stream of `first`: the last stream that the pump's
  /// disk knows to have been opened. If it is still open at the controller, `first` follows it.
  std::optional<StreamId> anchor;

  /// True if a receiver at `position` must move to `first`, unless that is in a closed stream.
  bool is_applicable(MessageId position) const {
    return position == expected_position &&
           (first.stream != position.stream || first.sequence > position.sequence);
  }
};

/// The next expected message of a stream from a pump.
struct InboxMark : MessageId {
  /// Earlier messages may have been skipped, so they are not acknowledged.
  SequenceNumber begin{};
};

/// A controller's durable state.
struct StreamStatus {
  InboxMark position;
  /// DownHeader::timestamp of the latest segment received; 0 if none is new.
  std::uint32_t echo = 0;
  /// Set if the requested stream is closed: it holds the messages before this id, and no others.
  std::optional<InboxMark> closed_end;

  /// Returns kQueued unless the controller has passed the message `id`.
  MessageState get_message_state(MessageId id) const {
    for (const InboxMark& mark : {position, closed_end.value_or(position)}) {
      if (id.stream == mark.stream && id.sequence < mark.sequence)
        return id.sequence < mark.begin ? MessageState::kFailed : MessageState::kAcknowledged;
    }
    return MessageState::kQueued;
  }
};

}  // namespace fieldmesh
