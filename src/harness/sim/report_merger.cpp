#include "harness/sim/report_merger.h"

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kReportsPerPart = 32;

}  // namespace

void ReportMerger::deliver_part(const Regions& regions) {
  if (collected_region_count_ < regions.size()) return collect_reports(regions);
  const std::size_t end = std::min(delivered_count_ + kReportsPerPart, entries_.size());
  while (delivered_count_ < end) entries_[delivered_count_++].run_report();
  if (end < entries_.size()) return;
  for (const auto& region : regions) region->get_previous_reports().clear_entries();
  entries_.clear();
  collected_region_count_ = delivered_count_ = 0;
}

void ReportMerger::collect_reports(const Regions& regions) {
  Region& region = *regions[collected_region_count_++];
  const ReportLog& reports = region.get_previous_reports();
  for (const ReportLog::Entry& entry : reports.get_entries()) {
    __builtin_prefetch(entry.report);
    entries_.push_back(entry);
  }
  region.get_world().nonce_audit.check_seals(reports.get_seals());
  if (collected_region_count_ == regions.size())
    std::ranges::stable_sort(entries_, {}, &ReportLog::Entry::time);
}

}  // namespace fieldmesh::harness
