fieldmesh_add_test(storage LINK fieldmesh::flash fieldmesh::crypto fieldmesh::host rapidcheck)
