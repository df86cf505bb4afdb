// The file in which the medium of a distributed run leaves its measurements.
#pragma once

#include "harness/cluster/distributed/host_record.h"
#include "harness/measurements.h"

namespace fieldmesh::cluster {

struct MediumRecord {
  RunIdentity identity;
  /// The members that ScenarioMedium fills.
  harness::Measurements measurements;
};

[[nodiscard]] Result<> save_medium_record(const std::filesystem::path& path,
                                          const MediumRecord& record);
[[nodiscard]] Result<MediumRecord> load_medium_record(const std::filesystem::path& path);

}  // namespace fieldmesh::cluster
