fieldmesh_add_library(radio RECURSE LINK fieldmesh::core fmt::fmt spdlog::spdlog Threads::Threads)
