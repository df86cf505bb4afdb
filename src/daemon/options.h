#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "core/mesh_status.h"
#include "core/platform/update_platform.h"

namespace fieldmesh::daemon {

struct DaemonOptions {
  std::filesystem::path identity_path;
  std::filesystem::path data_directory;
  std::filesystem::path socket_path;
  std::filesystem::path site_list_path;
  /// Exactly one of these two is not empty.
  std::string medium_address;
  std::filesystem::path serial_device;
  MeshSettings settings;
  /// Empty if the node installs no images.
  std::filesystem::path installer_path;
  std::uint32_t installer_timeout_s = 600;
  UpdateName board = to_update_name("fieldmeshd");
  bool is_solar = false;
  std::optional<std::size_t> max_open_count;
  std::string log_level = "info";
};

/// The error is the exit status, after the help, the version or a usage error has been printed.
[[nodiscard]] tl::expected<DaemonOptions, int> parse_options(int argument_count, char** arguments);

}  // namespace fieldmesh::daemon
