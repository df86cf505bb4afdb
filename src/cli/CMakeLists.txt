# What the three programs share.
file(GLOB shared_sources command.cpp node_connection.cpp status_line.cpp terminal.cpp)
add_library(fieldmesh_cli STATIC ${shared_sources})
target_compile_definitions(fieldmesh_cli PUBLIC FIELDMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(fieldmesh_cli PUBLIC CLI11::CLI11 fieldmesh::client)

# The commands that sign orders, which a test also runs within its process.
file(GLOB authority_sources authority_*.cpp duty_*.cpp order_commands.cpp order_report.cpp
     provisioning_commands.cpp)
add_library(fieldmesh_authority_cli STATIC ${authority_sources})
target_link_libraries(fieldmesh_authority_cli PUBLIC fieldmesh_cli fieldmesh::authority)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${shared_sources} ${authority_sources})
add_executable(fieldmesh ${sources})
target_link_libraries(fieldmesh PRIVATE fieldmesh_authority_cli)

add_subdirectory(harness)
add_subdirectory(station)
add_dependencies(fieldmesh fieldmesh-harness)
