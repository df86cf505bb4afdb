fieldmesh_add_library(sim LINK fieldmesh::adversary fieldmesh::audit fieldmesh::flash fieldmesh::pump)
