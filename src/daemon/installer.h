// Hands an activated image to the program that the operator has configured.
//
// Only that program's outcome makes an image `running` or `failed`. After a fault of the node, the
// installation stays due. See docs/updates.md#activation-on-a-daemon.
#pragma once

#include <asio/steady_timer.hpp>
#include <functional>

#include "core/update/updater.h"
#include "daemon/installer_run.h"

namespace fieldmesh::daemon {

/// True if the image is an earlier version of this daemon that was signed before this version's
/// release. Its signer cannot have meant it as a downgrade.
bool is_older_than_daemon(const UpdateManifest& manifest);

class Installer {
 public:
  /// `image_path` is where the program finds the image. `on_timer` must call run_step().
  Installer(asio::io_context& io_context, std::filesystem::path image_path,
            std::function<void()> on_timer);

  /// Without it, the installer only records the outcome of an earlier daemon's run.
  void set_program(std::filesystem::path program, std::chrono::seconds timeout);
  /// Records the outcome of the last run, and starts another if `is_due`.
  void run_step(Updater& updater, bool is_due);
  /// The failed write that the installation waits for.
  const std::optional<std::string>& get_storage_error() const { return storage_error_; }

 private:
  /// Returns true if the image may be installed again.
  bool resolve_run(Updater& updater, const std::optional<InstallerRecord>& record);
  Result<> start_run(Updater& updater, const InstallerRecord& previous);
  void pause_steps(Duration duration);

  std::filesystem::path program_;
  std::chrono::seconds timeout_{};
  std::filesystem::path image_path_;
  std::filesystem::path record_path_;
  std::function<void()> on_timer_;
  asio::steady_timer timer_;
  bool is_paused_ = false;
  /// The record may have an outcome that the update flash lacks.
  bool is_run_unresolved_ = true;
  pid_t supervisor_id_ = 0;
  std::optional<std::string> storage_error_;
};

}  // namespace fieldmesh::daemon
