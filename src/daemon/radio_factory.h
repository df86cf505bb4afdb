#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "daemon/host_clock.h"
#include "daemon/options.h"
#include "host/result.h"
#include "radio/host_radio.h"

namespace fieldmesh::daemon {

using RadioFactory = std::function<std::unique_ptr<radio::HostRadio>(
    NodeId node_id, HostClock& clock, radio::HostRadio::Handlers handlers)>;

RadioFactory make_udp_radio_factory(asio::io_context& io_context,
                                    const asio::ip::udp::endpoint& medium);

/// Checks `--medium` or `--radio`, so that a wrong value changes no file.
[[nodiscard]] Result<RadioFactory> prepare_radio(asio::io_context& io_context,
                                                 const DaemonOptions& options);

}  // namespace fieldmesh::daemon
