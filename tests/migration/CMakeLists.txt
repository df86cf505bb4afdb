fieldmesh_add_test(migration LINK test_support)
