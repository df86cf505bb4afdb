fieldmesh_add_test(client LINK fieldmesh::daemon fieldmesh::sim test_support)
