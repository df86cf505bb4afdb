// The Radio of a node process that has a co-processor on a serial line; see docs/serial-radio.md.
#pragma once

#include <asio/io_context.hpp>
#include <asio/serial_port.hpp>
#include <asio/steady_timer.hpp>
#include <filesystem>

#include "host/result.h"
#include "radio/host_radio.h"
#include "radio/remote/serial_framing.h"
#include "radio/serial/clock_follower.h"

namespace fieldmesh::radio {

/// Opens and locks `device`, and sets the line's parameters.
[[nodiscard]] Result<asio::serial_port> open_serial_device(asio::io_context& io_context,
                                                           const std::filesystem::path& device);

/// Opens its device again after any error. `io_context` must not run after its destruction.
class SerialRadio final : public HostRadio {
 public:
  /// `port` is from open_serial_device(), or closed.
  /// `adjust_clock` adds its argument to `clock`, without letting it run backwards.
  SerialRadio(asio::io_context& io_context, std::filesystem::path device, asio::serial_port port,
              NodeId node_id, Clock& clock, std::function<void(Duration)> adjust_clock,
              Handlers handlers);

 private:
  void send_datagram(const Datagram& datagram) override;
  void set_timer(Instant deadline) override;
  void maintain_link(bool is_radio_lost) override;
  void record_delay(Duration delay) override;

  void open_port();
  void close_port(std::error_code error);
  void start_read();
  void decode_input(std::size_t byte_count);
  void start_write();
  /// Logs `problem` unless it is the one that was logged last.
  void report_problem(std::string problem);

  asio::io_context& io_context_;
  std::filesystem::path device_;
  Clock& clock_;
  std::function<void(Duration)> adjust_clock_;
  ClockFollower clock_follower_;
  asio::serial_port port_;
  asio::steady_timer timer_;
  /// Asio cannot cancel a handler that is already queued, so each compares one of these.
  std::uint64_t timer_generation_ = 0;
  std::uint64_t port_generation_ = 0;

  Bytes<4096> input_{};
  SerialDecoder decoder_;
  /// Empty unless a write is in progress.
  std::vector<std::uint8_t> written_packet_;
  /// Each datagram restates the earlier ones, so only the latest waits for the line.
  std::optional<Datagram> waiting_datagram_;

  std::string problem_;
  std::uint64_t reported_drop_count_ = 0;
  Instant next_drop_report_time_{};
};

}  // namespace fieldmesh::radio
