// A node's external flash in virtual time. All nodes store the same images, so they share each page
// once it is synced.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <unordered_set>
#include <vector>

#include "harness/sim/cpu.h"

namespace fieldmesh::harness {

/// Thread-safe. It keeps every page for the whole run.
class PagePool {
 public:
  const std::string& intern_page(std::string page);

 private:
  std::mutex mutex_;
  std::unordered_set<std::string> pages_;
};

/// Every page starts with old data, so that an update pays for its erases. A power loss drops what
/// was written since the last sync.
class SimulatedUpdateFlash final : public Flash {
 public:
  /// By page index. A page that is absent or null has its old data.
  using Contents = std::vector<const std::string*>;

  SimulatedUpdateFlash(PagePool& pool, Cpu& cpu) : pool_(pool), cpu_(cpu) {}

  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override;

  /// While set, every write fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  const Contents& get_synced_contents() const { return synced_pages_; }
  void restore_contents(Contents contents) { synced_pages_ = std::move(contents); }
  void cut_power();

 private:
  const std::string& get_page(std::size_t page_index) const;

  PagePool& pool_;
  Cpu& cpu_;
  Contents synced_pages_;
  std::map<std::size_t, std::string> unsynced_pages_;
  std::size_t erasing_page_index_ = 0;
  std::size_t erase_step_count_ = 0;
  bool is_full_ = false;
};

}  // namespace fieldmesh::harness
