fieldmesh_add_test(pump LINK test_support)
