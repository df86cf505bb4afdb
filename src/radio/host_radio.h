// What the radios of a node process have in common, whichever link they use.
#pragma once

#include <functional>

#include "radio/medium.h"
#include "radio/random_id.h"
#include "radio/remote/radio_client.h"

namespace fieldmesh::radio {

/// Not thread-safe: use it only on the thread that runs its `io_context`.
class HostRadio : public RadioClient {
 public:
  /// Called from `io_context`, never from a method of the radio. They may call those methods.
  struct Handlers {
    std::function<void(const ReceivedFrame&)> handle_frame;
    std::function<void(const TransmitResult&)> handle_transmit_result;
  };

  virtual ~HostRadio() = default;

  /// Calls check_request().
  void start_transmit(const TransmitRequest& request) final {
    check_request(request, has_request());
    RadioClient::start_transmit(request);
  }

 protected:
  HostRadio(NodeId node_id, Clock& clock, Handlers handlers)
      : RadioClient(node_id, clock), handlers_(std::move(handlers)) {}

 private:
  std::uint64_t generate_session_id() final { return generate_id(); }
  void deliver_frame(const QueuedFrame& frame) final { handlers_.handle_frame(frame.get_view()); }
  void deliver_result(const TransmitResult& result) final {
    handlers_.handle_transmit_result(result);
  }

  Handlers handlers_;
};

}  // namespace fieldmesh::radio
