#pragma once

#include "core/transport/control_message.h"
#include "core/transport/message_store.h"
#include "core/transport/segment.h"
#include "core/transport/transport_context.h"
#include "core/valve/valve.h"

namespace fieldmesh {

/// Stores the pump's messages in a controller's inbox, once each and in order.
class CommandReceiver {
 public:
  CommandReceiver(const TransportContext& context, MessageStore& store, const Valve& valve)
      : context_(context), store_(store), valve_(valve) {}

  MessageId get_position() const;
  /// Takes the request in a handshake reply, and Outbox::find_departure_bits(). If its pump has
  /// opened no later stream on this disk, a stream that another pump's has closed is reopened.
  void start_session(MessageId first, std::optional<StreamId> anchor,
                     std::optional<std::uint32_t> departure_bits);
  /// `timestamp` is echoed in the next status.
  void handle_request(const StreamRequest& request, std::uint32_t timestamp);
  /// True if the segment with `header` can be handled only after another one.
  bool is_segment_early(const DownHeader& header) const;
  /// Takes an authenticated message of the open stream, or its SegmentType::kDownMessageTag.
  void handle_message(const DownHeader& header, MessageId id, const Payload& payload);

  void schedule_status() { is_status_due_ = true; }
  bool is_status_due() const { return is_status_due_; }
  UpControl take_status();

 private:
  /// Returns the end of the requested stream if it is closed, or may have been.
  std::optional<InboxMark> find_closed_end(const StreamRequest& request) const;
  /// True if `stream` was open when the controller last left the present pump.
  bool is_departure_stream(StreamId stream) const {
    return departure_bits_ == static_cast<std::uint32_t>(stream);
  }
  /// True if `stream` is later than the last one that the present pump has opened on this disk,
  /// and only other pumps have opened streams since.
  bool follows_departure(StreamId stream, StreamId anchor) const;
  [[nodiscard]] bool move_position(MessageId position);
  /// True if `header` is that of a tagged message, and its tag has not arrived.
  bool lacks_tag(const DownHeader& header) const;
  /// Only advances the position if the inbox already has a message with `tag_`.
  [[nodiscard]] bool store_tagged_message(MessageId id, const Payload& payload);
  [[nodiscard]] bool store_message(const DownHeader& header, MessageId id, const Payload& payload);

  const TransportContext& context_;
  MessageStore& store_;
  const Valve& valve_;
  bool is_status_due_ = false;
  std::uint32_t echo_ = 0;
  std::optional<InboxMark> closed_end_;
  /// The oldest message that the pump has not had acknowledged, as of its last request.
  MessageId first_requested_;
  /// The `departure_bits` of start_session(), until the present pump opens a stream.
  std::optional<std::uint32_t> departure_bits_;
  /// The message that `tag_` belongs to.
  std::optional<MessageId> tagged_id_;
  MessageTag tag_{};
};

}  // namespace fieldmesh
