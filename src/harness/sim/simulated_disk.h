// A node's stored state in virtual time: its flash and, on a pump, its PumpStore.
#pragma once

#include <list>
#include <memory>
#include <utility>

#include "flash/memory_flash.h"
#include "harness/sim/cpu.h"
#include "pump/memory_pump_store.h"
#include "radio/random.h"

namespace fieldmesh::harness {

/// Totals over all boots and disks.
struct FlashWear {
  std::uint64_t written_byte_count = 0;
  // The parts of written_byte_count that are records of these types.
  std::uint64_t key_byte_count = 0;
  std::uint64_t order_byte_count = 0;
  std::uint64_t erase_count = 0;
};

struct DiskImage {
  MemoryFlash flash;
  std::optional<MemoryPumpStore> pump_store;
};

/// A handler's operations change the contents at once, ahead of virtual time. Before each one that
/// lies beyond Scheduler::get_horizon() the disk therefore saves a checkpoint, from which a power
/// loss or a snapshot recovers the contents at its own time.
class SimulatedDisk final : public Flash {
 public:
  SimulatedDisk(const Scheduler& scheduler, Cpu& cpu, bool is_pump);
  ~SimulatedDisk();

  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override;
  /// Reads take CPU time only during `handler`, so that inspecting a node does not delay it.
  template <typename Handler>
  void meter_reads(Handler&& handler) {
    is_metering_reads_ = true;
    handler();
    is_metering_reads_ = false;
  }
  /// Pumps only.
  PumpStore& get_pump_store();

  /// Returns the contents at the present virtual time, with their unsynced writes.
  DiskImage capture_image() const;
  /// Replaces the contents with what a power loss leaves of `image`. No firmware may be running.
  void restore_image(DiskImage image, std::uint64_t tear_seed);
  /// Changes a few of the flash's programmed bytes.
  void corrupt_flash(radio::Random& random);
  /// While set, every flash write and commit fails.
  void set_full(bool is_full) { is_full_ = is_full; }

  /// Counts writes, erase steps, syncs and commits, over all boots.
  std::uint64_t get_operation_count() const { return operation_count_; }
  /// After `skipped_count` more operations, `handler` interrupts the next: a write or an erase step
  /// has begun and is unsynced, and a sync or a commit has had no effect.
  void interrupt_operation(std::uint64_t skipped_count, std::function<void()> handler);

  const FlashWear& get_wear() const { return wear_; }
  /// Returns whether an order record was written since the last call.
  bool take_order_write_flag() { return std::exchange(has_written_orders_, false); }

 private:
  class MeteredPumpStore;

  struct Checkpoint {
    /// `image` is the contents before this time.
    ScenarioTime valid_until;
    DiskImage image;
  };

  DiskImage copy_contents() const;
  void save_checkpoint();
  void count_operation();
  void begin_commit();
  void count_written_bytes(ByteView bytes);

  const Scheduler& scheduler_;
  Cpu& cpu_;
  bool has_written_orders_ = false;
  bool is_metering_reads_ = false;
  bool is_full_ = false;
  std::uint64_t operation_count_ = 0;
  std::uint64_t interrupted_operation_ = 0;
  std::function<void()> interrupt_handler_;
  std::list<Checkpoint> checkpoints_;  // Oldest first.
  FlashWear wear_;
  std::unique_ptr<MeteredPumpStore> pump_store_;
  MemoryFlash flash_;
};

}  // namespace fieldmesh::harness
