// fieldmeshd. A pump continues in another executable with the same process id, so that controllers
// do not load the station's libraries (journal/daemon.md).
#include <unistd.h>

#include "daemon/controller_role.h"
#include "daemon/program.h"

namespace fieldmesh::daemon {
namespace {

Result<> run_role(char** arguments, const DaemonOptions& options, const Identity& identity) {
  if (!identity.is_pump()) return run_node(options, identity, create_controller_role);
  const auto program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fieldmeshd-pump");
  ::execv(program.c_str(), arguments);
  return make_failure("cannot run {}: {}", program.native(), describe_errno());
}

}  // namespace
}  // namespace fieldmesh::daemon

int main(int argc, char** argv) {
  return fieldmesh::daemon::run_program(argc, argv,
                                        std::bind_front(fieldmesh::daemon::run_role, argv));
}
