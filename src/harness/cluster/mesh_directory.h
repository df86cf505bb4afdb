// The files of a set of node processes.
#pragma once

#include "client/protocol.h"
#include "core/identity/identity.h"
#include "flash/memory_flash.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh::cluster {

class MeshDirectory {
 public:
  using Path = std::filesystem::path;

  explicit MeshDirectory(Path root) : root_(std::move(root)) {}

  const Path& get_root() const { return root_; }
  Path get_identity_directory() const { return root_ / "identities"; }
  Path get_identity_path(NodeId id) const {
    return get_identity_directory() / fmt::format("{}.identity", id);
  }
  Path get_data_directory(NodeId id) const { return root_ / fmt::format("nodes/{}", id); }
  Path get_socket_path(NodeId id) const { return get_data_directory(id) / client::kSocketFileName; }
  Path get_log_path(NodeId id) const { return root_ / fmt::format("logs/{}.log", id); }

  bool has_node_data() const;
  [[nodiscard]] Result<> create_directories() const;
  /// The file is durable only after sync_file_system().
  [[nodiscard]] Result<> write_identity(const Identity& identity) const;
  /// As write_identity(), for the flash image of a node that has not run yet.
  [[nodiscard]] Result<> write_flash(NodeId id, MemoryFlash flash) const;

  /// The node must be stopped or paused.
  [[nodiscard]] Result<> save_snapshot(NodeId id) const;
  /// The node must be stopped.
  [[nodiscard]] Result<> restore_snapshot(NodeId id) const;
  [[nodiscard]] Result<> erase_data(NodeId id) const;

 private:
  Path get_snapshot_directory(NodeId id) const { return root_ / fmt::format("snapshots/{}", id); }

  Path root_;
};

/// A new directory with a unique name, which is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  /// An empty `parent` selects the system's temporary directory.
  [[nodiscard]] static Result<TemporaryDirectory> create(const std::filesystem::path& parent,
                                                         const std::string& prefix = "mesh-");

  TemporaryDirectory(TemporaryDirectory&& other) noexcept : path_(other.release()) {}
  ~TemporaryDirectory();

  const std::filesystem::path& get_path() const { return path_; }
  /// Keeps the directory.
  std::filesystem::path release() { return std::exchange(path_, {}); }

 private:
  explicit TemporaryDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
};

}  // namespace fieldmesh::cluster
