// The append-only file in which one host of a distributed run records what its clients observed.
// It has one JSON object a line: a header, then the entries.
#pragma once

#include "harness/cluster/observation.h"
#include "host/file.h"

namespace fieldmesh::cluster {

/// Equal on every participant of one distributed run.
struct RunIdentity {
  /// Of the scenario file and the seed.
  std::string scenario_digest;
  /// The Unix time of the cold start.
  std::int64_t start_time_s = 0;

  bool operator==(const RunIdentity&) const = default;
  Timestamp get_start_time() const { return Timestamp(std::chrono::seconds(start_time_s)); }
};

struct HostIdentity {
  RunIdentity run;
  std::uint32_t host_index = 0;
  std::uint32_t host_count = 1;

  bool operator==(const HostIdentity&) const = default;
  /// Nodes are assigned to the hosts round-robin, in ascending order of id.
  std::vector<NodeIndex> list_nodes(const harness::Field& field) const;
};

struct HostEvent {
  enum class Type {
    kBoot,       // The host is starting `nodes`.
    kEmptyBoot,  // As kBoot, with no data from an earlier boot.
    kHeartbeat,  // The host still had power.
    kStop,   // A step that was due at `time` killed `nodes`; all that they reported precedes it.
    kCrash,  // The processes of `nodes` ended by themselves.
  };

  ScenarioTime time{};
  Type type{};
  /// How many of the scenario's steps the host has executed.
  std::size_t step_count = 0;
  std::vector<NodeIndex> nodes;

  bool is_boot() const { return type == Type::kBoot || type == Type::kEmptyBoot; }
};

using RecordEntry = std::variant<HostEvent, Observation>;

struct HostRecord {
  HostIdentity identity;
  std::vector<RecordEntry> entries;
  /// Excludes a last line that a power loss left incomplete.
  std::size_t valid_byte_count = 0;
};

[[nodiscard]] Result<HostRecord> load_host_record(const std::filesystem::path& path);

class HostRecordWriter {
 public:
  /// Creates `path`, or continues it if it is the record of `identity`. Locks it.
  [[nodiscard]] static Result<HostRecordWriter> open(const std::filesystem::path& path,
                                                     const HostIdentity& identity);

  /// Returns the entries that the file held when it was opened.
  std::vector<RecordEntry> take_earlier_entries() { return std::move(earlier_entries_); }
  void append_entry(const RecordEntry& entry);
  void sync_entries();
  /// Fails if any write has failed.
  [[nodiscard]] const Result<>& get_status() const { return status_; }

 private:
  void record_failure();

  std::filesystem::path path_;
  FileDescriptor lock_;
  FileDescriptor file_;
  std::vector<RecordEntry> earlier_entries_;
  Result<> status_;
};

}  // namespace fieldmesh::cluster
