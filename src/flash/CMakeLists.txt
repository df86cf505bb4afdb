fieldmesh_add_library(flash LINK fieldmesh::core)
