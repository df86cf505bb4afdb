// Two radio co-processors in one image, on the host's terminals first.tty and second.tty. QEMU
// cannot time microseconds, so their scripted radios hear each other in a virtual time that follows
// the board's clock.

#include "firmware/coprocessor.h"
#include "firmware/mps2/devices.h"
#include "firmware/mps2/startup.h"
#include "scripted_radio.h"

namespace fieldmesh::test {
namespace {

class ScriptedBoard final : private firmware::CoprocessorBoard, private Clock {
 public:
  ScriptedBoard(const char* terminal_path, TimingErrors errors)
      : port_(terminal_path), driver_(kGfsk2m, errors) {
    driver_.handle_interrupt = [this] { radio_.handle_interrupt(); };
  }

  ScriptedRadio& get_driver() { return driver_; }
  void add_listener(ScriptedBoard& listener) {
    driver_.handle_transmission = [&listener](const Signal& signal) {
      listener.driver_.add_signal(signal);
    };
  }
  void run_coprocessor() {
    while (coprocessor_.run_step() <= get_time()) continue;
  }

 private:
  Instant get_time() override { return driver_.to_node_time(driver_.get_time()); }
  Clock& get_clock() override { return *this; }
  Entropy& get_entropy() override { return entropy_; }
  firmware::SerialPort& get_serial_port() override { return port_; }
  /// Only firmware::run_coprocessor() calls it, and that loop has room for one board.
  void sleep_until(Instant /*deadline*/) override {}

  mps2::HostEntropy entropy_;
  mps2::HostSerialPort port_;
  ScriptedRadio driver_;
  firmware::MacRadio radio_{driver_, kGfsk2m};
  firmware::Coprocessor coprocessor_{*this, radio_};
};

void run_radios_until(ScriptedRadio& first, ScriptedRadio& second, RadioInstant end_time) {
  for (RadioInstant time{}; time < end_time;) {
    time = std::min({first.get_next_event_time(), second.get_next_event_time(), end_time});
    first.run_until(time);
    second.run_until(time);
  }
}

}  // namespace
}  // namespace fieldmesh::test

int fieldmesh::mps2::run_program() {
  static test::ScriptedBoard first("first.tty", {kMaxReceptionError, kSleepTimerTick});
  static test::ScriptedBoard second("second.tty", {-kMaxReceptionError, 0us});
  first.add_listener(second);
  second.add_listener(first);
  for (TimerClock clock;; sleep_for(HostSerialPort::kPollInterval)) {
    test::run_radios_until(first.get_driver(), second.get_driver(),
                           RadioInstant{clock.get_time().time_since_epoch()});
    first.run_coprocessor();
    second.run_coprocessor();
  }
}
