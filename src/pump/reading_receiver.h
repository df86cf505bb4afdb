#pragma once

#include <map>

#include "pump/group_commit.h"
#include "pump/origin_estimator.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// Stages one controller's messages for the pump's inbox, once each and in order.
class ReadingReceiver {
 public:
  ReadingReceiver(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller) {}

  /// Takes an authenticated message of the open stream.
  void handle_message(const UpHeader& header, SequenceNumber sequence, const Payload& payload,
                      ControllerRecord& record);
  /// Returns the requested stream if it is closed and ends after `request.first`.
  std::optional<ClosedStream> handle_request(const StreamRequest& request, const StreamClock& clock,
                                             ControllerRecord& record);
  /// Takes the clock of the open stream. Returns true if the controller needs a better origin.
  bool handle_clock(const StreamClock& clock, ControllerRecord& record);

 private:
  struct BufferedMessage {
    UpHeader header;
    Payload payload;
  };

  /// Stages the message at the position, and advances the position.
  void store_message(const BufferedMessage& message, ControllerRecord& record);
  PumpTime compute_send_time(const UpHeader& header, ControllerRecord& record);
  void update_origin(ControllerRecord& record) const;

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::map<SequenceNumber, BufferedMessage> reorder_buffer_;
  OriginEstimator origin_;
};

}  // namespace fieldmesh
