fieldmesh_add_library(cluster RECURSE LINK fieldmesh::adversary fieldmesh::audit fieldmesh::daemon
                      fieldmesh::flash fieldmesh::pump_store)
