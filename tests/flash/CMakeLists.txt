fieldmesh_add_test(flash LINK fieldmesh::flash)
