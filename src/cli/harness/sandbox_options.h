// What the `fieldmesh cluster` subcommands for a mesh that keeps running share.
#pragma once

#include "cli/command.h"
#include "harness/cluster/mesh_directory.h"

namespace fieldmesh {

struct SandboxOptions {
  std::filesystem::path root = "mesh";

  cluster::MeshDirectory get_directory() const { return cluster::MeshDirectory(root); }

  void add_directory_option(CLI::App& command) {
    command.group("A mesh that keeps running");
    command.add_option("-d,--directory", root, "The mesh's directory")
        ->type_name("DIR")
        ->default_str(root);
  }
};

void add_up_command(CLI::App& cluster_group);
void add_station_command(CLI::App& cluster_group);

}  // namespace fieldmesh
