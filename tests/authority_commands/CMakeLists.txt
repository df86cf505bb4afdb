fieldmesh_add_test(authority_commands LINK fieldmesh_authority_cli fieldmesh::daemon fieldmesh::flash)
