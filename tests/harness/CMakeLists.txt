fieldmesh_add_test(harness LINK fieldmesh::cluster fieldmesh::harness)
