// Hands an activated image to the program that the operator has configured.
#pragma once

#include <sys/types.h>

#include <asio/steady_timer.hpp>
#include <filesystem>
#include <functional>

#include "core/update/updater.h"
#include "host/result.h"

namespace fieldmesh::daemon {

class Installer {
 public:
  /// `image_path` is where the program finds the image. `on_change` follows each change that the
  /// installer makes to the Updater outside start_program().
  Installer(asio::io_context& io_context, std::filesystem::path program,
            std::filesystem::path image_path, std::function<void()> on_change);

  /// Records the outcome of an installer that was running when the last daemon ended.
  static void resolve_interrupted_run(Updater& updater);

  bool is_running() const { return process_id_ != 0; }
  /// `updater` must outlive the installer.
  void start_program(Updater& updater);

 private:
  Result<> write_image(const UpdateSlot& slot, const UpdateManifest& manifest) const;
  Result<> spawn_program(const std::string& version);
  void poll_program(Updater& updater, Revision revision);

  std::filesystem::path program_;
  std::filesystem::path image_path_;
  std::function<void()> on_change_;
  asio::steady_timer timer_;
  pid_t process_id_ = 0;
};

}  // namespace fieldmesh::daemon
