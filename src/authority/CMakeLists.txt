fieldmesh_add_library(authority LINK fieldmesh::host ICU::uc)
