fieldmesh_add_test(harness DIRECTORIES . audit check cluster lifetime
                   LINK fieldmesh::cluster fieldmesh::lifetime)
fieldmesh_add_test(adversary DIRECTORIES adversary LINK fieldmesh::sim)
fieldmesh_add_test(sim DIRECTORIES sim LINK fieldmesh::sim)
