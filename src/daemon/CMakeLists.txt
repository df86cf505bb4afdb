fieldmesh_add_library(daemon
  LINK fieldmesh::client fieldmesh::migration fieldmesh::pump_store fieldmesh::radio
       CLI11::CLI11 spdlog::spdlog)
target_link_libraries(fieldmesh_daemon PRIVATE tomlplusplus::tomlplusplus)
target_compile_definitions(fieldmesh_daemon PRIVATE FIELDMESH_VERSION="${PROJECT_VERSION}")

add_executable(fieldmeshd main.cpp)
target_link_libraries(fieldmeshd PRIVATE fieldmesh::daemon)
