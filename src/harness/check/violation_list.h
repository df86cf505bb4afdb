#pragma once

#include <map>
#include <vector>

#include "harness/violation.h"
#include "host/text.h"

namespace fieldmesh::harness {

/// Counts every violation and keeps the first ones of each check. Also counts the cases that failed
/// a check but that its promise does not cover.
class ViolationList {
 public:
  static constexpr std::size_t kMaxKeptPerCheck = 10'000;

  template <typename... Arguments>
  void add_violation(const std::string& check, ScenarioTime time, NodeId node,
                     fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (++counts_[check] > kMaxKeptPerCheck) return;
    kept_.push_back(
        {check, time, node, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  /// `description` is a plural noun phrase, which the verdict prints with the count.
  void count_exemption(const std::string& check, const std::string& description) {
    ++exemption_counts_[check][description];
  }

  const std::vector<Violation>& get_violations() const { return kept_; }
  const std::map<std::string, std::size_t>& get_counts() const { return counts_; }
  /// By check, then by description.
  const auto& get_exemption_counts() const { return exemption_counts_; }

 private:
  std::vector<Violation> kept_;
  std::map<std::string, std::size_t> counts_;
  std::map<std::string, std::map<std::string, std::size_t>> exemption_counts_;
};

}  // namespace fieldmesh::harness
