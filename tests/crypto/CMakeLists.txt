fieldmesh_add_test(crypto LINK fieldmesh::host)
