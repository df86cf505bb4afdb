fieldmesh_add_library(harness LINK fieldmesh::authority fieldmesh::client fieldmesh::flash
                      fieldmesh::radio)
target_link_libraries(fieldmesh_harness PRIVATE tomlplusplus::tomlplusplus)
file(GLOB analysis_sources CONFIGURE_DEPENDS check/*.cpp report/*.cpp)
include(report/report_page.cmake)
target_sources(fieldmesh_harness PRIVATE ${analysis_sources}
               ${CMAKE_CURRENT_BINARY_DIR}/report_page.cpp)

file(GLOB component_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file IN LISTS component_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
