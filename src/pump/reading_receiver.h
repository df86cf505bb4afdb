#pragma once

#include <map>

#include "pump/group_commit.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// Stages one controller's messages for the pump's inbox, once each and in order.
class ReadingReceiver {
 public:
  ReadingReceiver(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller) {}

  /// Takes an authenticated message of the open stream.
  void handle_message(SequenceNumber sequence, MessageKind kind, const Payload& payload,
                      ControllerRecord& record);
  /// Returns the requested stream if it is closed and ends after `request.first`.
  std::optional<ClosedStream> handle_request(const StreamRequest& request,
                                             ControllerRecord& record);

 private:
  struct BufferedMessage {
    MessageKind kind{};
    Payload payload;
  };

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  std::map<SequenceNumber, BufferedMessage> reorder_buffer_;
};

}  // namespace fieldmesh
