fieldmesh_add_library(adversary LINK fieldmesh::audit fieldmesh::flash)
