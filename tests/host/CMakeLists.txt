fieldmesh_add_test(host LINK fieldmesh::authority)
