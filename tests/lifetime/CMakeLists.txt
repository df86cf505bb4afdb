fieldmesh_add_test(lifetime LINK fieldmesh::lifetime)
