#include "host/site_list_path.h"

namespace fieldmesh {
namespace {

constexpr const char* kPackageStateDirectory = "/var/lib/fieldmesh";
constexpr const char* kPackageConfigurationDirectory = "/etc/fieldmesh";

}  // namespace

std::filesystem::path find_site_list_path(const std::filesystem::path& data_directory) {
  std::error_code ignored;
  // With DynamicUser=yes, the entries of kPackageStateDirectory are symbolic links.
  const std::filesystem::path name =
      std::filesystem::canonical(data_directory / ".", ignored).filename();
  const bool is_packaged =
      std::filesystem::equivalent(data_directory / ".", kPackageStateDirectory / name, ignored) &&
      !std::filesystem::exists(data_directory / kSiteListFileName, ignored);
  return (is_packaged ? kPackageConfigurationDirectory : data_directory) / kSiteListFileName;
}

}  // namespace fieldmesh
