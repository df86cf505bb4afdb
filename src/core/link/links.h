#pragma once
#include "core/link/link_cipher.h"
#include "core/link/load_meter.h"
#include "core/link/power_supply.h"
#include "core/link/restart_watch.h"

namespace fieldmesh {

/// The link layer, as the epoch and routing layers use it.
struct Links {
  Links(Environment& environment, Radio& radio)
      : boot_id(Reader(environment.entropy.generate_array<Bytes<4>>()).read_u32()),
        cipher(environment, keys),
        scheduler(environment),
        duty_cycle(environment, radio, scheduler),
        transmitter(environment, radio, scheduler, duty_cycle, neighbors) {}

  /// Seals and sends one control frame.
  void send_frame(Neighbor& neighbor, FrameType type, ByteView payload) {
    transmitter.send_unicast(neighbor, cipher.seal_frame(neighbor, type, payload));
  }

  /// Beacons are fresh if they continue the boot id and counter of the sender's last status.
  const std::uint32_t boot_id;
  std::uint32_t beacon_counter = 0;
  LoadMeter load;
  PowerSupply power_supply;
  RestartWatch restart_watch;
  KeyRing keys;
  LinkCipher cipher;
  TransmitScheduler scheduler;
  DutyCycle duty_cycle;
  Transmitter transmitter;
  NeighborTable neighbors;
};

}  // namespace fieldmesh
