fieldmesh_add_test(sim LINK fieldmesh::sim)
