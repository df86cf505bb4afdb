#pragma once

#include "core/basic_node.h"
#include "core/controller/controller_transport.h"

namespace fieldmesh {

/// A battery-powered controller's node. It holds all of its state inline and uses no heap.
template <typename MeshMemoryType>
class BasicControllerNode final : public BasicNode<MeshMemoryType, ControllerTransport> {
  using Base = BasicNode<MeshMemoryType, ControllerTransport>;
  using Base::get_power_supply;
  using Base::get_transport;

 public:
  /// Copies `identity`. `mark` is the last get_high_water_mark() that the host has saved.
  /// `tag_archive` must outlive the node, and is null on a host without storage beside the flash.
  template <typename... MemoryArguments>
  BasicControllerNode(const Platform& platform, const Identity& identity,
                      const MeshSettings& settings, Observer& observer,
                      const HighWaterMark& mark = {}, TagArchive* tag_archive = nullptr,
                      MemoryArguments... memory_arguments)
      : Base(
            platform, identity, settings, observer,
            [&mark, tag_archive](const TransportContext& context, Flash& flash) {
              return ControllerTransport(context, flash, mark, tag_archive);
            },
            {}, memory_arguments...) {}

  void release_inbox(InboxCursor cursor) override { get_transport().release_inbox(cursor); }
  /// The pump in the identity, unless an order has assigned another.
  NodeId get_pump_id() const { return get_transport().get_pump_id(); }
  /// Sets the level that segments report to the pump and beacons to the neighbours, which route
  /// around a low battery. It is unknown at the start.
  void set_battery_percent(std::optional<std::uint8_t> percent) {
    get_transport().set_battery_percent(percent);
    get_power_supply().battery_percent = percent.value_or(PowerSupply::kFullPercent);
  }
  /// Neighbours prefer a relay with a solar panel to one that would drain its battery.
  void set_solar(bool is_solar) { get_power_supply().is_solar = is_solar; }
  /// A host with storage beside the flash saves it after each change.
  HighWaterMark get_high_water_mark() const {
    return get_transport().get_store().get_high_water_mark();
  }
  /// See InboxLog::is_control_log_full().
  bool is_control_log_full() const { return get_transport().get_store().is_control_log_full(); }
  /// Returns when the valve closes by itself, or nullopt if it is closed.
  std::optional<Instant> get_valve_close_time() const {
    return get_transport().get_valve().get_close_time();
  }
  /// True if the host should install the staged image now. A restart would close an open valve.
  bool is_installation_due() {
    const Updater* updater = this->find_updater();
    return updater != nullptr && updater->is_activation_due() && !get_valve_close_time();
  }
  const Settings& get_settings() const { return get_transport().get_settings(); }
  ValveVersion get_valve_version() const { return get_transport().get_valve().get_version(); }
};

using ControllerNode = BasicControllerNode<ControllerMeshMemory>;

}  // namespace fieldmesh
