fieldmesh_add_test(harness LINK fieldmesh::harness)
