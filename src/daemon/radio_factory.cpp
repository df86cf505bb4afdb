#include "daemon/radio_factory.h"

#include "radio/serial/serial_radio.h"
#include "radio/udp/endpoint.h"
#include "radio/udp/udp_radio.h"

namespace fieldmesh::daemon {

RadioFactory make_udp_radio_factory(asio::io_context& io_context,
                                    const asio::ip::udp::endpoint& medium) {
  return [&io_context, medium](NodeId node_id, HostClock& clock, auto handlers) {
    return std::make_unique<radio::UdpRadio>(io_context, medium, node_id, clock,
                                             std::move(handlers));
  };
}

Result<RadioFactory> prepare_radio(asio::io_context& io_context, const DaemonOptions& options) {
  if (options.serial_device.empty()) {
    FIELDMESH_TRY_ASSIGN(const auto medium,
                         add_context("--medium", radio::resolve_endpoint(options.medium_address)));
    return make_udp_radio_factory(io_context, medium);
  }
  const std::filesystem::path device = options.serial_device;
  // The port keeps the device locked from this check on.
  const auto port = std::make_shared<asio::serial_port>(io_context);
  // A device that does not exist may be plugged in later.
  if (std::error_code error; std::filesystem::exists(device, error) || error) {
    FIELDMESH_TRY_ASSIGN(*port,
                         add_context("--radio", radio::open_serial_device(io_context, device)));
  }
  return [&io_context, device, port](NodeId node_id, HostClock& clock, auto handlers) {
    return std::make_unique<radio::SerialRadio>(
        io_context, device, std::move(*port), node_id, clock,
        std::bind_front(&HostClock::adjust_time, &clock), std::move(handlers));
  };
}

}  // namespace fieldmesh::daemon
