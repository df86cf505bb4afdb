// The requests that reply with a series of items. A stream holds only its position and reads each
// item on demand, so a slow client costs no memory.
#pragma once

#include "daemon/node_host.h"

namespace fieldmesh::daemon {

class Stream {
 public:
  virtual ~Stream() = default;

  /// Returns nullopt if there is no item at present. May throw RequestFailure.
  virtual std::optional<Json> read_item() = 0;
  /// After read_item() returned nullopt: the request's result, or nullopt to wait for more items.
  virtual std::optional<Json> get_result() const = 0;
  /// The client has been sent every message of the present inbox up to this cursor.
  virtual InboxCursor get_read_cursor() const { return {}; }
};

/// Both throw RequestFailure if `request` is invalid.
std::unique_ptr<Stream> open_inbox_stream(NodeHost& host, Request& request);
std::unique_ptr<Stream> open_event_stream(NodeHost& host, Request& request);

}  // namespace fieldmesh::daemon
