fieldmesh_add_library(harness LINK fieldmesh::authority fieldmesh::radio)
target_link_libraries(fieldmesh_harness PRIVATE tomlplusplus::tomlplusplus)

file(GLOB component_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file IN LISTS component_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
