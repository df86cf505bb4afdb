fieldmesh_add_test(faults LINK fieldmesh::sim)
