fieldmesh_add_test(station LINK fieldmesh::station test_support)
