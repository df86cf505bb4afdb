fieldmesh_add_test(mesh LINK fieldmesh::pump fieldmesh::flash fieldmesh::authority rapidcheck)
