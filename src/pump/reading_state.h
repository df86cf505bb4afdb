// The part of a ControllerRecord that concerns the controller's messages.
#pragma once

#include "core/transport/inventory.h"
#include "pump/reading_range.h"

namespace fieldmesh {

/// It commits with the messages and the ranges, so every image of the disk has one that is true.
struct ReadingState {
  /// Of the present session.
  RangeRequest request;
  /// The last message that was stored in send order; zero if there is none.
  MessageId last_ordered;
  /// The log of the boot `order_boot_id` has the series of `last_ordered` at `order_sequence`. So
  /// any other series that follows there was sent later.
  std::uint32_t order_boot_id = 0;
  SequenceNumber order_sequence{};
  /// The stored range that new messages extend. Its row lacks them until it stops growing.
  ReadingRange open_range;
  /// When the pump last had the last page of an inventory, or zero.
  PumpTime inventoried_at{};

  /// The series whose clock the next fields describe.
  StreamId clock_series{};
  /// The time from which that of the requested message is expanded, and its clock's origin.
  TimeAnchor position_time;
  /// See InboxMessage::sent_error.
  decltype(InboxMessage::sent_error) sent_error{};
};

ByteBuffer<128> encode_reading_state(const ReadingState& state);
ReadingState read_reading_state(Reader& reader);

}  // namespace fieldmesh
