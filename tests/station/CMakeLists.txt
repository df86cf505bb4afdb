fieldmesh_add_test(station LINK fieldmesh::daemon fieldmesh::station test_support)
