// Helpers that run a store under injected faults.
#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "flash/memory_flash.h"

namespace fieldmesh {

inline constexpr std::size_t kKeyRecordBytes = 108;

template <typename Store>
void finish_maintenance(Store& store) {
  for (int step_count = 0; store.step_maintenance(); ++step_count) ASSERT_LT(step_count, 100'000);
}

inline std::vector<std::uint8_t> read_region(MemoryFlash& flash, FlashRegion region) {
  std::vector<std::uint8_t> bytes(region.page_count * kFlashPageBytes);
  flash.read_bytes(region.first_page * kFlashPageBytes, bytes);
  return bytes;
}

/// For each flash operation of `run` and for `seed_count` ways to tear it: runs `run` on a copy of
/// `initial` that loses power at that operation, then calls `check` with the flash after restart.
template <typename Run, typename Check>
void interrupt_each_operation(const MemoryFlash& initial, std::uint64_t seed_count, Run run,
                              Check check) {
  for (std::uint64_t operation_index = 0; !testing::Test::HasFailure(); ++operation_index) {
    MemoryFlash interrupted = initial;
    interrupted.schedule_power_loss(operation_index);
    run(interrupted);
    for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
      SCOPED_TRACE(testing::Message() << "operation " << operation_index << ", seed " << seed);
      MemoryFlash restarted = interrupted;
      restarted.cycle_power(operation_index * seed_count + seed);
      check(restarted);
    }
    if (!interrupted.has_lost_power()) {
      ASSERT_GT(operation_index, 0U);
      return;
    }
  }
}

}  // namespace fieldmesh
