#include "station/operator_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <regex>

#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

struct stat read_link_status(const fs::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0)
    throw ServiceError(kInternalError, "cannot read {}: {}", path.native(), describe_errno());
  return status;
}

/// The operator is often root, and the daemon is not.
void set_owner(const fs::path& path, const struct stat& status) {
  if (::lchown(path.c_str(), status.st_uid, status.st_gid) != 0 && ::geteuid() != status.st_uid) {
    throw ServiceError(kInternalError, "cannot give {} to user {}: {}", path.native(),
                       status.st_uid, describe_errno());
  }
}

void copy_entry(const fs::path& from, const fs::path& to, const struct stat& root_status) {
  const struct stat status = read_link_status(from);
  if (S_ISLNK(status.st_mode)) {
    fs::copy_symlink(from, to);
  } else if (S_ISREG(status.st_mode)) {
    fs::copy_file(from, to);
  } else if (S_ISDIR(status.st_mode)) {
    if (status.st_dev != root_status.st_dev)
      throw ServiceError(kBadRequest, "{} is a mount point; unmount it first", from.native());
    fs::create_directory(to);
    for (const fs::directory_entry& entry : fs::directory_iterator(from))
      copy_entry(entry, to / entry.path().filename(), root_status);
  } else {
    return;  // A socket or a pipe holds no data.
  }
  // Only root can give a file away.
  set_owner(to, ::geteuid() == 0 ? status : root_status);
  if (S_ISLNK(status.st_mode)) return;
  fs::last_write_time(to, fs::last_write_time(from));
  fs::permissions(to, fs::status(from).permissions());
}

}  // namespace

bool is_store_file(const fs::path& path) {
  static const std::regex pattern(
      R"((anchor(\.unsaved)?(\.-?\d+)?|flash\.bin|(http|mqtt)\.token|node\.(json|sock)|)"
      R"((service|station|programs)\.db(-wal|-shm|-journal|-wal\.replaced)?|programs\.lock|)"
      R"(station\.(mark|replaced|reserve|unconfirmed)|(sites\.backup|uptime|alarms|contacts)\.json))"
      R"((\.spare)?(\.tmp-.{6})?)");
  return std::regex_match(path.filename().native(), pattern);
}

void copy_operator_files(const fs::path& from, const fs::path& to) {
  const struct stat status = read_link_status(from);
  for (const fs::directory_entry& entry : fs::directory_iterator(to)) set_owner(entry, status);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    if (!is_store_file(entry)) copy_entry(entry, to / entry.path().filename(), status);
  }
  set_owner(to, status);
  fs::permissions(to, fs::status(from).permissions());
}

}  // namespace fieldmesh::station
