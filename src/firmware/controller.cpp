#include "firmware/controller.h"

#include "core/controller_node.h"
#include "firmware/firmware_crypto.h"
#include "firmware/image_manager.h"
#include "firmware/static_instance.h"

namespace fieldmesh::firmware {

void run_controller(Board& board, BufferedRadio& radio, const Identity& identity,
                    const MeshSettings& settings) {
  auto& crypto = create_static_instance<FirmwareCrypto>();
  ImageManager images(board.find_update_board(), crypto, identity.root_key);
  const Platform platform{board.get_clock(), board.get_entropy(), crypto,
                          board.get_flash(), radio.get_radio(),   images.get_platform()};
  auto& node = create_static_instance<ControllerNode>(platform, identity, settings, board);
  while (true) {
    const Instant node_deadline = node.run_timers();
    const Instant image_deadline = images.run_timers(node, board.get_clock().get_time());
    const Instant radio_deadline = radio.run_timers();
    if (const auto result = radio.pop_result()) {
      node.handle_transmit_result(*result);
    } else if (const auto frame = radio.pop_frame()) {
      node.handle_frame(frame->get_view());
    } else if (const auto reading = board.pop_reading()) {
      node.set_battery_percent(board.measure_battery_percent());
      board.report_send_result(node.send_message(identity.pump_id, *reading));
    } else {
      board.sleep_until(std::min({node_deadline, image_deadline, radio_deadline}));
    }
  }
}

}  // namespace fieldmesh::firmware
