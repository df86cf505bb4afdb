#pragma once

#include "client/boot_history.h"
#include "pump_store/sqlite_pump_store.h"

namespace fieldmesh::station {

/// The data directory of a pump, which its fieldmeshd may be using. Callers keep a connection for
/// one request, so that they notice a restored directory.
class PumpDirectory {
 public:
  using Path = std::filesystem::path;

  explicit PumpDirectory(Path root) : root_(std::move(root)) {}

  const Path& get_root() const { return root_; }
  Path get_manifest_path() const { return root_ / "node.json"; }
  Path get_database_path() const { return root_ / "station.db"; }
  Path get_service_state_path() const { return root_ / "service.db"; }
  Path get_program_path() const { return root_ / "programs.db"; }
  Path get_scheduler_lock_path() const { return root_ / "programs.lock"; }
  Path get_alarm_path() const { return root_ / "alarms.json"; }
  Path get_delivered_alarm_path() const { return root_ / "alarms.delivered"; }
  Path get_unpublished_alarm_path() const { return root_ / "alarms.unpublished"; }
  Path get_codec_path() const { return root_ / "codecs.json"; }
  Path get_http_token_path() const { return root_ / "http.token"; }
  Path get_mqtt_token_path() const { return root_ / "mqtt.token"; }
  Path get_site_list_path() const { return root_ / "sites.json"; }

  /// None needs the running node.
  [[nodiscard]] Result<NodeId> read_pump_id() const;
  [[nodiscard]] Result<RootPublicKey> read_root_key() const;
  [[nodiscard]] Result<client::BootHistory> read_boots() const;

  /// Both are read-only.
  Database open_database() const;
  SqlitePumpStore open_store() const;
  /// As open_database(), for queries of readings only. It also takes an older schema, as in a
  /// backup.
  Database open_readings() const;

 private:
  Path root_;
};

/// Returns the URI under which SQLite reads the station database `path` without changing a backup.
std::string make_read_only_uri(const std::filesystem::path& path);

/// Returns the absolute path without symbolic links, even if their destination does not exist.
std::filesystem::path resolve_directory(const std::filesystem::path& path);

/// Gives a file that root has created to the owner of its directory, as whom the station runs.
void adopt_directory_owner(const std::filesystem::path& path);

}  // namespace fieldmesh::station
