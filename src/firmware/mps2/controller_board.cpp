// The controller on QEMU's mps2-an386. docs/porting.md describes how to run it.

#include "firmware/controller.h"
#include "firmware/mps2/devices.h"
#include "firmware/mps2/memory_map.h"
#include "firmware/mps2/startup.h"
#include "firmware/serial_radio.h"
#include "firmware/static_instance.h"

namespace fieldmesh::mps2 {
namespace {

/// Takes each datagram of the sensor port as a reading, and prints its events. With a reading
/// interval, the last datagram is the sensor's value instead, and is sampled at that interval.
class EmulatedBoard final : public firmware::Board, private firmware::UpdateBoard {
 public:
  firmware::SerialPort& get_radio_port() { return radio_port_; }

  firmware::UpdateBoard* find_update_board() override { return this; }
  Clock& get_clock() override { return clock_; }
  Entropy& get_entropy() override { return entropy_; }
  Flash& get_flash() override { return flash_; }

  void sleep_until(Instant deadline) override {
    while (!radio_port_.has_input() && !sensor_port_.has_input()) {
      const Instant now = clock_.get_time();
      if (sensor_value_) deadline = std::min(deadline, next_sample_at_);
      if (now >= deadline) return;
      sleep_for(std::min(deadline - now, HostSerialPort::kPollInterval));
    }
  }

  std::optional<Payload> pop_reading() override {
    while (const std::optional<ByteView> reading = sensor_link_.receive_datagram()) {
      if (reading->size() > Payload::capacity()) {
        report_send_result(tl::unexpected(SendError::kPayloadTooLarge));
        continue;
      }
      sensor_value_ = Payload(*reading);
      if (!reading_interval_) return sensor_value_;
    }
    if (!reading_interval_ || !sensor_value_ || clock_.get_time() < next_sample_at_)
      return std::nullopt;
    next_sample_at_ = clock_.get_time() + *reading_interval_;
    return sensor_value_;
  }
  void report_send_result(const tl::expected<MessageId, SendError>& result) override {
    if (result) return print_line("reading_accepted", to_underlying(result->sequence));
    print_line("reading_refused", to_underlying(result.error()));
  }
  std::optional<std::uint8_t> measure_battery_percent() override { return std::nullopt; }

  void on_valve_changed(bool is_open) override { print_line("valve", is_open ? "open" : "closed"); }
  void on_settings_changed(const Settings& settings) override {
    const auto interval_s = settings.find_value(kReadingIntervalSetting).value_or(0);
    reading_interval_.reset();
    if (interval_s > 0) reading_interval_ = std::chrono::seconds(interval_s);
    next_sample_at_ = reading_interval_ ? Instant{} : kNever;
    print_line("reading_interval_s", static_cast<std::uint32_t>(interval_s));
  }
  void on_epoch_adopted(Epoch epoch, const KeyCommitment& commitment) override {
    print_line("epoch_adopted", to_underlying(epoch), Reader(commitment).read_u32());
  }
  void on_revocation(NodeId id) override { print_line("revocation", to_underlying(id)); }
  void on_route_changed(bool is_reachable) override {
    print_line("route", is_reachable ? "up" : "down");
  }
  void on_packet_forwarded(NodeId origin, NodeId destination, NodeId /*next_hop*/) override {
    print_line("packet_forwarded", to_underlying(origin), to_underlying(destination));
  }
  void on_key_wrapped(NodeId neighbor, const KeyCommitment& /*commitment*/) override {
    print_line("key_wrapped", to_underlying(neighbor));
  }
  void on_frame_accepted(NodeId neighbor, Epoch /*epoch*/) override {
    print_line("frame_accepted", to_underlying(neighbor));
  }
  void on_image_stored(std::uint32_t serial) override { print_line("image_stored", serial); }

 private:
  UpdateName get_name() const override { return kBoardName; }
  Flash& get_program_flash() override { return program_flash_; }
  Flash& get_update_flash() override { return update_flash_; }
  void stop_trial_timer() override {
    stop_watchdog();
    print_line("image_confirmed");
  }
  [[noreturn]] void reset_processor() override { request_reset(); }

  TimerClock clock_;
  HostEntropy entropy_;
  MappedFlash flash_{kDataMemory.get_bytes(), clock_};
  MappedFlash program_flash_{kProgramMemory.get_bytes(), clock_};
  MappedFlash update_flash_{kUpdateMemory.get_bytes(), clock_};
  HostSerialPort radio_port_{"radio.tty"};
  HostSerialPort sensor_port_{"sensor.tty"};
  firmware::SerialLink sensor_link_{sensor_port_};
  std::optional<Payload> sensor_value_;
  std::optional<Duration> reading_interval_;
  Instant next_sample_at_ = kNever;
};

}  // namespace

int run_program() {
  const std::optional<Identity> identity = load_identity();
  if (!identity) {
    print_line("error: the flash has no controller identity");
    return 1;
  }
  const NodeId node_id = identity->get_id();
  auto& board = firmware::create_static_instance<EmulatedBoard>();
  auto& radio = firmware::create_static_instance<firmware::SerialRadio>(
      board.get_radio_port(), node_id, board.get_clock(), board.get_entropy());
  firmware::run_controller(board, radio, *identity, MeshSettings{});
}

}  // namespace fieldmesh::mps2
