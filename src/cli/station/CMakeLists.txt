file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fieldmesh-station ${sources})
target_link_libraries(fieldmesh-station PRIVATE fieldmesh_cli fieldmesh::station)
