fieldmesh_add_library(sim LINK fieldmesh::adversary fieldmesh::audit fieldmesh::daemon
                      fieldmesh::flash fieldmesh::pump)
