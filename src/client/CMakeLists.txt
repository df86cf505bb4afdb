fieldmesh_add_library(client LINK fieldmesh::host Threads::Threads)
