fieldmesh_add_library(migration LINK fieldmesh::core)
