fieldmesh_add_test(transport LINK fieldmesh::pump fieldmesh::flash fieldmesh::authority)
