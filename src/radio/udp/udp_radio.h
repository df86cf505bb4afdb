// The Radio of a node process: a client of RealTimeMedium.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <functional>
#include <memory>

#include "core/platform/platform.h"

namespace fieldmesh::radio {

/// Tolerates datagram loss and a medium that starts late or restarts. Every request gets exactly
/// one result, which is kChannelBusy if the medium is unreachable or has lost the request.
///
/// Not thread-safe: use it only on the thread that runs `io_context`.
class UdpRadio final : public Radio {
 public:
  /// Called from `io_context`, never from a method of the radio. They may call those methods.
  struct Handlers {
    std::function<void(const ReceivedFrame&)> handle_frame;
    std::function<void(const TransmitResult&)> handle_transmit_result;
  };

  /// `node_id` selects the position in the medium's field, and `clock` is the node's boot clock.
  /// Throws std::system_error if no socket can be opened.
  UdpRadio(asio::io_context& io_context, const asio::ip::udp::endpoint& medium_endpoint,
           NodeId node_id, Clock& clock, Handlers handlers);
  ~UdpRadio();

  void configure_listening(const ListenSettings& settings) override;
  void start_transmit(const TransmitRequest& request) override;
  void cancel_transmit() override;

  /// See Medium::set_promiscuous().
  void set_promiscuous(bool is_promiscuous);
  /// True while the medium answers.
  bool is_connected() const;

 private:
  class Client;
  std::unique_ptr<Client> client_;
};

}  // namespace fieldmesh::radio
