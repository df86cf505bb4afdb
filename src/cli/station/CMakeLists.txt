file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fieldmesh-station ${sources} ../command.cpp ../terminal.cpp)
target_compile_definitions(fieldmesh-station PRIVATE FIELDMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(fieldmesh-station PRIVATE fieldmesh::station_service)
