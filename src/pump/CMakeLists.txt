fieldmesh_add_library(pump LINK fieldmesh::core fieldmesh::crypto)
