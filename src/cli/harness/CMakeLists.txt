file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fieldmesh-harness ${sources})
target_link_libraries(fieldmesh-harness PRIVATE
                      fieldmesh_cli fieldmesh::cluster fieldmesh::lifetime mimalloc)
