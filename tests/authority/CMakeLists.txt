fieldmesh_add_test(authority LINK fieldmesh::authority fieldmesh::flash)
