#include "core/message.h"

namespace fieldmesh {

std::string_view describe_send_error(SendError error) {
  switch (error) {
    case SendError::kPayloadTooLarge:
      return "the payload exceeds 200 bytes";
    case SendError::kInvalidDestination:
      return "invalid destination: a controller sends to its own pump, and a pump to a controller "
             "that no order has moved away";
    case SendError::kDestinationRevoked:
      return "the destination is revoked";
    case SendError::kSenderRevoked:
      return "this node is revoked";
    case SendError::kOutboxFull:
      return "the outbox is full";
    case SendError::kStorageFailure:
      return "the storage write failed, so nothing was accepted; only a close waits in memory for "
             "a key and a route, and may not arrive; repeat it until it is accepted";
    case SendError::kOutcomeUnknown:
      return "the storage write failed and could not be undone; after a power loss the request may "
             "take effect, at most once";
    case SendError::kInvalidValveCommand:
      return "a valve command needs an expiry, and an open also a duration, from 1 s to 24 h";
    case SendError::kStandbyOnly:
      return "this pump is only a standby for the controller, so it can send it nothing but a "
             "close";
    case SendError::kVersionConflict:
      return "the valve has had another command or a restart since if_version was read, so this "
             "request has no effect; read its status before you send a new one";
    case SendError::kIdentityCloned:
      return "several devices have run this identity within a day, so a close may miss the open "
             "valve; run `fieldmesh replace`";
  }
  return "unknown send error";
}

}  // namespace fieldmesh
