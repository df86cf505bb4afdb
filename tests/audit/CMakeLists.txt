fieldmesh_add_test(audit LINK fieldmesh::audit)
