// What the client of one node did and saw.
#pragma once

#include <functional>
#include <variant>

#include "harness/cluster/scenario_clock.h"
#include "harness/workload.h"

namespace fieldmesh::cluster {

/// Reported before the request is written to the socket.
struct SendRequest {
  harness::Offer offer;
};

struct SendReply {
  harness::MessageNumber number = 0;
  NodeId destination{};
  MessageId id;
  /// Empty if the node accepted the message.
  std::string error_code;
};

struct SubmitReply {
  std::vector<NodeId> revoked;
  /// Empty if the node accepted the order.
  std::string error_code;
};

struct InboxRead {
  client::BootId boot{};
  client::InboxItem item;
};

/// After a restart, the inbox lacks the last message that the client had read from it.
struct InboxLoss {
  ScenarioTime read_time{};
};

struct Observation {
  /// A client::CompletedEvent by itself is the reply to an `await`.
  using Detail = std::variant<SendRequest, SendReply, SubmitReply, InboxRead, InboxLoss,
                              client::Event, client::CompletedEvent>;

  ScenarioTime time{};
  NodeIndex node = 0;
  Detail detail;

  /// Returns nullptr unless this is a client::Event with a detail of type T.
  template <typename T>
  const T* find_event() const {
    const auto* event = std::get_if<client::Event>(&detail);
    return event == nullptr ? nullptr : std::get_if<T>(&event->detail);
  }
};

using ObservationSink = std::function<void(const Observation&)>;

}  // namespace fieldmesh::cluster
