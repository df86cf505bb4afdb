fieldmesh_add_test(adversary LINK fieldmesh::sim)
