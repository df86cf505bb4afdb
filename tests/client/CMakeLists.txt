fieldmesh_add_test(client LINK fieldmesh::daemon test_support)
