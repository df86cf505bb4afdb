// An in-memory model of a controller's NOR flash, with fault injection.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "core/platform/flash.h"

namespace fieldmesh {

/// Calls of step_erase() that one page takes: 85 ms in steps of at most 2 ms.
inline constexpr std::size_t kEraseStepCount = 43;

struct FlashCounters {
  /// Calls of write_bytes(), step_erase() and sync_writes().
  std::uint64_t operation_count = 0;
  std::uint64_t written_word_count = 0;
  std::uint64_t erase_step_count = 0;
  std::uint64_t read_byte_count = 0;
};

/// A new instance is fully erased. Only the written prefix of each page takes memory, and a copy
/// shares pages with its source until either changes them, so snapshots are cheap.
///
/// Throws std::logic_error if a caller passes an unaligned or out-of-range address, tries to set a
/// cleared bit, writes to a page whose erase is in progress, or writes a word for the third time
/// since its erase. A write that a power loss interrupts counts if it changed any bit of the word.
class MemoryFlash final : public Flash {
 public:
  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override;

  /// Lets `operation_count` more operations succeed. The next one is interrupted: it fails, but a
  /// write or an erase step still takes effect, unsynced. Later ones fail until cycle_power().
  void schedule_power_loss(std::uint64_t operation_count);
  bool has_lost_power() const { return has_lost_power_; }
  /// Cuts and restores power. Depending on `seed`, each unsynced write is kept, lost or torn, and
  /// each unsynced or unfinished erase is kept, lost or partial.
  void cycle_power(std::uint64_t seed);

  /// After `skipped_count` more operations, the next `failure_count` fail. A failed write programs
  /// the first half of its words.
  void inject_io_errors(std::uint64_t skipped_count, std::uint64_t failure_count);
  /// Inverts the bits of `mask` in the byte at `address`.
  void corrupt_byte(std::size_t address, std::uint8_t mask);
  /// Fills a page with pseudo-random bytes.
  void corrupt_page(std::size_t page_index, std::uint64_t seed);

  const FlashCounters& get_counters() const { return counters_; }
  std::uint32_t get_erase_count(std::size_t page_index) const;
  std::size_t get_allocated_bytes() const;

 private:
  using PageBytes = std::vector<std::uint8_t>;

  struct Page {
    std::shared_ptr<PageBytes> bytes;  // A prefix of the page; the remainder is erased.
    std::uint32_t erase_count = 0;
    std::uint8_t erase_step_count = 0;
  };

  struct UnsyncedOperation {
    std::size_t address;
    bool is_erase;
    PageBytes previous_bytes;
    PageBytes written_bytes;
    /// The addresses of the words that it wrote for the second time.
    std::vector<std::size_t> rewritten_words;
  };

  enum class Fault : std::uint8_t { kNone, kInterrupted, kUnpowered, kIoError };

  Fault begin_operation();
  void copy_bytes(std::size_t address, MutableByteView output) const;
  PageBytes load_bytes(std::size_t address, std::size_t size) const;
  void store_bytes(std::size_t address, ByteView bytes);
  std::vector<std::size_t> count_rewrites(std::size_t address, ByteView previous_bytes);
  void replay_write(const UnsyncedOperation& write, std::mt19937_64& random);
  void replay_erase(std::size_t page_index, std::mt19937_64& random);

  std::array<Page, kFlashPageCount> pages_;
  std::vector<UnsyncedOperation> unsynced_;
  /// The addresses of the words that have had both writes. An entry for an erased word is void.
  std::set<std::size_t> rewritten_words_;
  FlashCounters counters_;
  std::optional<std::uint64_t> power_loss_operation_;
  bool has_lost_power_ = false;
  std::uint64_t first_failing_operation_ = 0;
  std::uint64_t remaining_failure_count_ = 0;
};

}  // namespace fieldmesh
