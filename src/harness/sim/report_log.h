#pragma once

#include <memory_resource>
#include <span>
#include <vector>

#include "harness/audit/nonce_audit.h"

namespace fieldmesh::harness {

/// Calls and seals that wait for another thread. A run has tens of millions of calls, so they share
/// an arena.
class ReportLog {
 public:
  /// Must run exactly once, before clear_entries().
  struct Entry {
    ScenarioTime time;
    void (*run_and_destroy)(void* report, ScenarioTime time);
    void* report;

    void run_report() const { run_and_destroy(report, time); }
  };

  /// `report` takes `time`.
  template <typename Report>
  void add_report(ScenarioTime time, Report report) {
    const auto run_and_destroy = [](void* stored, ScenarioTime stored_time) {
      (*static_cast<Report*>(stored))(stored_time);
      std::destroy_at(static_cast<Report*>(stored));
    };
    std::pmr::polymorphic_allocator<> allocator(&arena_);
    entries_.push_back({time, run_and_destroy, allocator.new_object<Report>(std::move(report))});
  }

  void add_seal(const Seal& seal) { seals_.push_back(seal); }

  std::span<const Entry> get_entries() const { return entries_; }
  std::span<const Seal> get_seals() const { return seals_; }
  void clear_entries() {
    entries_.clear();
    seals_.clear();
    arena_.release();
  }

 private:
  static constexpr std::size_t kInitialArenaBytes = 16384;

  std::vector<Entry> entries_;
  std::vector<Seal> seals_;
  std::array<std::byte, kInitialArenaBytes> initial_arena_{};
  std::pmr::monotonic_buffer_resource arena_{initial_arena_.data(), initial_arena_.size()};
};

}  // namespace fieldmesh::harness
