fieldmesh_add_library(daemon LINK fieldmesh::client fieldmesh::radio CLI11::CLI11 spdlog::spdlog)
target_compile_definitions(fieldmesh_daemon PRIVATE FIELDMESH_VERSION="${PROJECT_VERSION}")

add_executable(fieldmeshd main.cpp)
target_link_libraries(fieldmeshd PRIVATE fieldmesh::daemon)

file(GLOB pump_sources CONFIGURE_DEPENDS pump/*.cpp)
add_executable(fieldmeshd-pump ${pump_sources})
target_link_libraries(fieldmeshd-pump PRIVATE fieldmesh::daemon fieldmesh::station)
add_dependencies(fieldmeshd fieldmeshd-pump)
