#include "radio/serial/serial_radio.h"

#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <termios.h>

#include <asio/write.hpp>

namespace fieldmesh::radio {
namespace {

constexpr unsigned kBaudRate = 1'000'000;
constexpr Duration kDropReportInterval = 1min;

}  // namespace

Result<asio::serial_port> open_serial_device(asio::io_context& io_context,
                                             const std::filesystem::path& device) {
  using Port = asio::serial_port;
  Port port(io_context);
  std::error_code error;
  if (port.open(device, error)) {
    if (error.value() == ENOTTY) {
      return make_input_error("{} is not a serial device", device.native());
    }
    return make_input_error("cannot open {}: {}", device.native(), error.message());
  }
  if (flock(port.native_handle(), LOCK_EX | LOCK_NB) != 0) {
    return make_failure("{} is in use by another process", device.native());
  }
  if (port.set_option(Port::baud_rate(kBaudRate), error) ||
      port.set_option(Port::stop_bits(), error) || port.set_option(Port::flow_control(), error)) {
    return make_failure("cannot set {} to {} baud, 8N1: {}", device.native(), kBaudRate,
                        error.message());
  }
  tcflush(port.native_handle(), TCIOFLUSH);
  return port;
}

SerialRadio::SerialRadio(asio::io_context& io_context, std::filesystem::path device,
                         asio::serial_port port, NodeId node_id, Clock& clock,
                         std::function<void(Duration)> adjust_clock, Handlers handlers)
    : HostRadio(node_id, clock, std::move(handlers)),
      io_context_(io_context),
      device_(std::move(device)),
      clock_(clock),
      adjust_clock_(std::move(adjust_clock)),
      port_(std::move(port)),
      timer_(io_context) {
  if (port_.is_open()) {
    start_read();
  } else {
    open_port();
  }
  start_session();
}

void SerialRadio::send_datagram(const Datagram& datagram) {
  if (!port_.is_open()) return;
  waiting_datagram_ = datagram;
  if (written_packet_.empty()) start_write();
}

void SerialRadio::set_timer(Instant deadline) {
  timer_.expires_after(deadline - clock_.get_time());
  timer_.async_wait([this, generation = ++timer_generation_](std::error_code error) {
    if (!error && generation == timer_generation_) poll_radio();
  });
}

void SerialRadio::maintain_link(bool is_radio_lost) {
  if (!port_.is_open()) return open_port();
  if (is_radio_lost) {
    report_problem(fmt::format("{} does not answer in version {} of the radio protocol",
                               device_.native(), kUdpProtocolVersion));
  }
}

void SerialRadio::record_delay(Duration delay) {
  if (!std::exchange(problem_, {}).empty()) spdlog::info("{} answers", device_.native());
  adjust_clock_(clock_follower_.record_delay(clock_.get_time(), delay));
}

void SerialRadio::open_port() {
  Result<asio::serial_port> port = open_serial_device(io_context_, device_);
  if (!port) return report_problem(port.error().message);
  port_ = std::move(*port);
  start_read();
}

void SerialRadio::close_port(std::error_code error) {
  report_problem(fmt::format("{} is disconnected: {}", device_.native(), error.message()));
  ++port_generation_;
  port_.close(error);
  written_packet_.clear();
  waiting_datagram_.reset();
  handle_link_failure();
}

void SerialRadio::start_read() {
  port_.async_read_some(asio::buffer(input_), [this, generation = port_generation_](
                                                  std::error_code error, std::size_t byte_count) {
    if (generation != port_generation_) return;
    if (error) return close_port(error);
    decode_input(byte_count);
    start_read();
  });
}

void SerialRadio::decode_input(std::size_t byte_count) {
  for (const std::uint8_t byte : ByteView(input_).first(byte_count)) {
    if (const std::optional<ByteView> datagram = decoder_.decode_byte(byte)) {
      apply_datagram(*datagram);
    }
  }
  finish_batch();
  const Instant now = clock_.get_time();
  if (decoder_.get_dropped_count() == reported_drop_count_ || now < next_drop_report_time_) return;
  reported_drop_count_ = decoder_.get_dropped_count();
  next_drop_report_time_ = now + kDropReportInterval;
  spdlog::warn("corrupt packets from {}: {} since the start", device_.native(),
               reported_drop_count_);
}

void SerialRadio::start_write() {
  encode_serial_packet(*waiting_datagram_,
                       [this](std::uint8_t byte) { written_packet_.push_back(byte); });
  waiting_datagram_.reset();
  asio::async_write(port_, asio::buffer(written_packet_),
                    [this, generation = port_generation_](std::error_code error, std::size_t) {
                      if (generation != port_generation_) return;
                      if (error) return close_port(error);
                      written_packet_.clear();
                      if (waiting_datagram_) start_write();
                    });
}

void SerialRadio::report_problem(std::string problem) {
  if (problem == problem_) return;
  problem_ = std::move(problem);
  spdlog::warn("{}; retrying", problem_);
}

}  // namespace fieldmesh::radio
