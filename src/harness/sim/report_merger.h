#pragma once

#include "harness/sim/region.h"

namespace fieldmesh::harness {

/// Delivers the previous reports of all regions in time order, in parts of a few microseconds.
class ReportMerger {
 public:
  /// True before the first part of a batch's reports, and after the last.
  bool is_idle() const { return collected_region_count_ == 0; }
  /// The last part clears the regions' previous reports.
  void deliver_part(const Regions& regions);

 private:
  void collect_reports(const Regions& regions);

  std::vector<ReportLog::Entry> entries_;
  std::size_t collected_region_count_ = 0;
  std::size_t delivered_count_ = 0;
};

}  // namespace fieldmesh::harness
