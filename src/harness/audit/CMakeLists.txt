fieldmesh_add_library(audit LINK fieldmesh::harness)
