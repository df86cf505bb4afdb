// The devices that QEMU's board lacks, emulated with files of its host.
#pragma once

#include "firmware/mps2/semihosting.h"
#include "firmware/mps2/timer.h"
#include "firmware/serial_link.h"

namespace fieldmesh::mps2 {

class HostEntropy final : public Entropy {
 public:
  void fill_random(MutableByteView output) override;

 private:
  HostFile source_{"/dev/urandom", HostFile::Mode::kRead};
};

/// A terminal of the host in raw mode, with VMIN and VTIME of 0 so that a read does not wait. It
/// replaces the board's UART, of which QEMU delivers only about 11 kB a second.
class HostSerialPort final : public firmware::SerialPort {
 public:
  /// The port raises no interrupt, so a sleeping board polls it this often.
  static constexpr Duration kPollInterval = 1ms;

  explicit HostSerialPort(const char* path) : terminal_(path, HostFile::Mode::kReadWrite) {}

  bool has_input();
  std::size_t read_bytes(MutableByteView output) override;
  void write_bytes(ByteView bytes) override { terminal_.write_bytes(bytes); }

 private:
  HostFile terminal_;
  /// Read by has_input().
  std::optional<std::uint8_t> next_byte_;
};

/// NOR flash with the times of an nRF52840, in memory that QEMU maps to a file. So ending QEMU is
/// a power loss, which can tear a write or an erase.
class MappedFlash final : public Flash {
 public:
  MappedFlash(MutableByteView memory, Clock& clock) : memory_(memory), clock_(clock) {}

  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override { return true; }

 private:
  void wait_for(Duration duration);

  MutableByteView memory_;
  Clock& clock_;
  std::array<std::uint8_t, kUpdateFlashPageCount> erase_step_counts_{};
};

}  // namespace fieldmesh::mps2
