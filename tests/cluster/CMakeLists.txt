fieldmesh_add_test(cluster LINK fieldmesh::cluster)
