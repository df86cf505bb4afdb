# What the three programs share.
file(GLOB shared_sources command.cpp node_connection.cpp status_line.cpp terminal.cpp)
add_library(fieldmesh_cli STATIC ${shared_sources})
target_compile_definitions(fieldmesh_cli PUBLIC FIELDMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(fieldmesh_cli PUBLIC CLI11::CLI11 fieldmesh::client)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${shared_sources})
add_executable(fieldmesh ${sources})
target_link_libraries(fieldmesh PRIVATE fieldmesh_cli fieldmesh::authority)

add_subdirectory(harness)
add_subdirectory(station)
add_dependencies(fieldmesh fieldmesh-harness)
