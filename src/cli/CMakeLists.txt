file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fieldmesh ${sources})
target_compile_definitions(fieldmesh PRIVATE FIELDMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(fieldmesh PRIVATE
  CLI11::CLI11
  fieldmesh::authority
  fieldmesh::client
  fieldmesh::cluster
  fieldmesh::harness
  fieldmesh::lifetime
  fieldmesh::sim
  mimalloc
)
add_subdirectory(station)
