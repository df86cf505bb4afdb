#include "firmware/mac_radio.h"

#include <mutex>
#include <utility>

#include "firmware/static_instance.h"

namespace fieldmesh::firmware {
namespace {

MacRadio* interrupt_radio = nullptr;

}  // namespace

void MacRadio::handle_interrupt() {
  while (const std::optional<RadioEvent> event = driver_.take_event()) {
    switch (event->kind) {
      case RadioEvent::Kind::kTimer:
        mac_.handle_timer(event->timer);
        break;
      case RadioEvent::Kind::kCarrier:
        mac_.handle_carrier();
        break;
      case RadioEvent::Kind::kFrame:
        mac_.handle_frame(
            {mac::parse_air_frame(event->bytes), event->start_time, event->channel, event->snr_db});
        break;
    }
  }
}

void MacRadio::configure_listening(const ListenSettings& settings) {
  const std::lock_guard lock(driver_);
  mac_.configure_listening(settings);
}

void MacRadio::start_transmit(const TransmitRequest& request) {
  request_ = request;  // No request is outstanding, so the interrupt does not read it.
  const std::lock_guard lock(driver_);
  mac_.start_transmit(request_);
}

void MacRadio::cancel_transmit() {
  const std::lock_guard lock(driver_);
  mac_.cancel_transmit();
}

std::optional<TransmitResult> MacRadio::pop_result() {
  const std::lock_guard lock(driver_);
  return std::exchange(result_, std::nullopt);
}

MacRadio* create_mac_radio(RadioDriver& driver, const RadioProfile& profile) {
  interrupt_radio = &create_static_instance<MacRadio>(driver, profile);
  return interrupt_radio;
}

void handle_radio_interrupt() { interrupt_radio->handle_interrupt(); }

}  // namespace fieldmesh::firmware
