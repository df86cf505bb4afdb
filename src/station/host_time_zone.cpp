#include "station/host_time_zone.h"

#include <filesystem>
#include <fstream>
#include <set>

#include "station/program.h"

namespace fieldmesh::station {
namespace {

constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo/";

bool has_equal_content(const std::filesystem::path& path, const std::filesystem::path& other_path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error || size != std::filesystem::file_size(other_path, error)) return false;
  std::ifstream file(path);
  std::ifstream other_file(other_path);
  return std::equal(std::istreambuf_iterator(file), {}, std::istreambuf_iterator(other_file), {});
}

/// `path` is a link into a directory of zones, or a copy of a zone.
std::optional<std::string> find_zone_of_file(const std::filesystem::path& path) {
  constexpr std::string_view kDirectoryName = "zoneinfo/";
  std::error_code error;
  if (!std::filesystem::exists(path, error)) return "UTC";
  const std::string target = std::filesystem::read_symlink(path, error);
  if (const std::size_t index = target.rfind(kDirectoryName); index != std::string::npos) {
    std::string name = target.substr(index + kDirectoryName.size());
    if (is_known_time_zone(name)) return name;
  }
  // An alias is a link, so the regular files have the canonical names.
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kZoneDirectory, error)) {
    const std::string name = entry.path().native().substr(kZoneDirectory.size());
    if (!entry.is_symlink() && has_equal_content(path, entry.path()) && is_known_time_zone(name))
      names.insert(name);
  }
  if (names.empty()) return std::nullopt;
  return *names.begin();
}

}  // namespace

std::optional<std::string> find_host_time_zone() {
  const char* variable = std::getenv("TZ");  // NOLINT(concurrency-mt-unsafe)
  std::string name = variable == nullptr ? "/etc/localtime" : variable;
  if (name.starts_with(':')) name.erase(0, 1);
  if (name.empty() || name == "UTC0") return "UTC";
  if (name.starts_with('/')) return find_zone_of_file(name);
  return is_known_time_zone(name) ? std::optional(name) : std::nullopt;
}

}  // namespace fieldmesh::station
