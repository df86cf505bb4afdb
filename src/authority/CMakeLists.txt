fieldmesh_add_library(authority LINK fieldmesh::flash fieldmesh::host ICU::uc)
