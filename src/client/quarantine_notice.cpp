#include <fmt/format.h>

#include "client/protocol.h"

namespace fieldmesh::client {

std::optional<std::string> describe_quarantine(const Status& status) {
  if (!status.is_quarantined ||
      (!status.is_restored && status.uptime_s < kQuarantineAlarmDelay.count())) {
    return std::nullopt;
  }
  return fmt::format("{}. It has {} of {} witnesses", kQuarantineNotice, status.witness_count,
                     status.required_witness_count);
}

}  // namespace fieldmesh::client
