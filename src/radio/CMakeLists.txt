fieldmesh_add_library(radio RECURSE LINK fieldmesh::core fieldmesh::host spdlog::spdlog Threads::Threads)
