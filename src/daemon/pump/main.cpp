// fieldmeshd-pump: the program that fieldmeshd becomes when its identity is a pump's.
#include "daemon/program.h"
#include "daemon/pump/pump_role.h"

namespace fieldmesh::daemon {
namespace {

Result<> run_pump(const DaemonOptions& options, const Identity& identity) {
  if (!identity.is_pump()) {
    return make_input_error("node {} is a controller; run fieldmeshd instead", identity.get_id());
  }
  return run_node(options, identity, create_pump_role);
}

}  // namespace
}  // namespace fieldmesh::daemon

int main(int argc, char** argv) {
  return fieldmesh::daemon::run_program(argc, argv, fieldmesh::daemon::run_pump);
}
