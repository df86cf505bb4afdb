fieldmesh_add_test(transport LINK fieldmesh::pump fieldmesh::daemon fieldmesh::flash fieldmesh::authority)
