fieldmesh_add_library(lifetime LINK fieldmesh::sim)
