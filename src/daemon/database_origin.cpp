#include "daemon/database_origin.h"

#include <fcntl.h>
#include <unistd.h>

#include "host/file.h"
#include "pump_store/database_checks.h"

namespace fieldmesh::daemon {
namespace {

std::filesystem::path get_marker_path(const DataDirectory& directory) {
  return directory.get_database_path().replace_extension("replaced");
}

bool is_database_replaced(const DataDirectory& directory) {
  return !directory.get_boots().empty() && is_unused_database(directory.get_database_path());
}

}  // namespace

bool detect_database_replacement(const DataDirectory& directory) {
  std::error_code ignored;
  if (std::filesystem::exists(get_marker_path(directory), ignored)) return true;
  if (!directory.is_new_copy() && !is_database_replaced(directory)) return false;
  // Without the marker, this boot still handles the replacement.
  std::ignore = write_file_atomically(get_marker_path(directory), "");
  return true;
}

void clear_database_replacement(const DataDirectory& directory) {
  const std::filesystem::path path = get_marker_path(directory);
  std::error_code ignored;
  if (std::filesystem::remove(path, ignored)) std::ignore = sync_directory(path.parent_path());
}

CommandMarkFile::CommandMarkFile(const DataDirectory& directory)
    : file_(::open(directory.get_database_path().replace_extension("mark").c_str(),
                   O_RDWR | O_CREAT | O_CLOEXEC, kSecretFileMode)) {
  // The fields that a shorter file lacks stay zero.
  std::ignore = ::pread(file_.get(), &mark_, sizeof mark_, 0);
}

void CommandMarkFile::save_mark(const CommandMark& mark) {
  if (mark != mark_ && ::pwrite(file_.get(), &mark, sizeof mark, 0) == sizeof mark &&
      ::fdatasync(file_.get()) == 0) {
    mark_ = mark;
  }
}

}  // namespace fieldmesh::daemon
