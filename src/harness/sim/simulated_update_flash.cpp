#include "harness/sim/simulated_update_flash.h"

#include <cstring>

#include "flash/memory_flash.h"

namespace fieldmesh::harness {

const std::string& PagePool::intern_page(std::string page) {
  const std::scoped_lock lock(mutex_);
  return *pages_.insert(std::move(page)).first;
}

const std::string& SimulatedUpdateFlash::get_page(std::size_t page_index) const {
  static const std::string kOldPage(kFlashPageBytes, '\0');
  if (const auto entry = unsynced_pages_.find(page_index); entry != unsynced_pages_.end())
    return entry->second;
  const bool is_written = page_index < synced_pages_.size() && synced_pages_[page_index] != nullptr;
  return is_written ? *synced_pages_[page_index] : kOldPage;
}

void SimulatedUpdateFlash::read_bytes(std::size_t address, MutableByteView output) {
  assert(address % kFlashPageBytes + output.size() <= kFlashPageBytes);
  std::memcpy(output.data(), &get_page(address / kFlashPageBytes)[address % kFlashPageBytes],
              output.size());
  cpu_.charge_computation(get_flash_read_cost(output.size()));
}

bool SimulatedUpdateFlash::write_bytes(std::size_t address, ByteView bytes) {
  assert(address % kFlashPageBytes + bytes.size() <= kFlashPageBytes);
  cpu_.charge_time(static_cast<int>(bytes.size() / kFlashWordBytes) * cpu_.get_costs().word_write);
  if (is_full_) return false;
  const std::size_t page_index = address / kFlashPageBytes;
  std::string& page = unsynced_pages_.try_emplace(page_index, get_page(page_index)).first->second;
  auto* target = reinterpret_cast<std::uint8_t*>(&page[address % kFlashPageBytes]);
  for (const std::uint8_t byte : bytes) *target++ &= byte;
  return true;
}

EraseProgress SimulatedUpdateFlash::step_erase(std::size_t page_index) {
  if (std::exchange(erasing_page_index_, page_index) != page_index) erase_step_count_ = 0;
  const CostModel& costs = cpu_.get_costs();
  if (++erase_step_count_ < kEraseStepCount) {
    cpu_.charge_time(costs.erase_step);
    return EraseProgress::kInProgress;
  }
  cpu_.charge_time(costs.page_erase - int{kEraseStepCount - 1} * costs.erase_step);
  erase_step_count_ = 0;
  unsynced_pages_[page_index].assign(kFlashPageBytes, '\xFF');
  return EraseProgress::kComplete;
}

bool SimulatedUpdateFlash::sync_writes() {
  cpu_.charge_time(cpu_.get_costs().commit);
  for (auto& [page_index, page] : unsynced_pages_) {
    if (page_index >= synced_pages_.size()) synced_pages_.resize(page_index + 1);
    synced_pages_[page_index] = &pool_.intern_page(std::move(page));
  }
  unsynced_pages_.clear();
  return true;
}

void SimulatedUpdateFlash::cut_power() {
  unsynced_pages_.clear();
  erase_step_count_ = 0;
}

}  // namespace fieldmesh::harness
