#pragma once

#include <fmt/format.h>

#include <map>
#include <vector>

#include "harness/violation.h"
#include "host/text.h"

namespace fieldmesh::harness {

/// Keeps the first violations of each check, because one defect can cause millions.
class ViolationLog {
 public:
  static constexpr std::size_t kMaxCountPerCheck = 10;

  template <typename... Arguments>
  void add_violation(const std::string& check, ScenarioTime time, NodeId node,
                     fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (++counts_[check] > kMaxCountPerCheck) return;
    violations_.push_back(
        {check, time, node, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  const std::vector<Violation>& get_violations() const { return violations_; }

 private:
  std::map<std::string, std::size_t> counts_;
  std::vector<Violation> violations_;
};

}  // namespace fieldmesh::harness
