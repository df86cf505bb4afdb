fieldmesh_add_test(mesh LINK fieldmesh::pump fieldmesh::flash fieldmesh::authority rapidcheck)
# The subdirectories mirror the layers of src/core.
file(GLOB layer_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(mesh_test PRIVATE ${layer_sources})
