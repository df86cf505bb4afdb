fieldmesh_add_test(daemon LINK fieldmesh::daemon)
