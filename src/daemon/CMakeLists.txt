fieldmesh_add_library(daemon
  LINK fieldmesh::client fieldmesh::migration fieldmesh::pump_store fieldmesh::radio
       CLI11::CLI11 spdlog::spdlog)
target_link_libraries(fieldmesh_daemon PRIVATE tomlplusplus::tomlplusplus)
# The date of the newest entry, as in "10 Jan 2027 08:00:00 +0000".
set(changelog ${PROJECT_SOURCE_DIR}/packaging/debian/changelog)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${changelog})
file(STRINGS ${changelog} release_date REGEX "^ -- " LIMIT_COUNT 1)
string(REGEX REPLACE ".*, " "" release_date "${release_date}")
target_compile_definitions(fieldmesh_daemon PRIVATE FIELDMESH_VERSION="${PROJECT_VERSION}")
set_source_files_properties(installer.cpp PROPERTIES
  COMPILE_DEFINITIONS "FIELDMESH_RELEASE_DATE=\"${release_date}\"")

add_executable(fieldmeshd main.cpp)
target_link_libraries(fieldmeshd PRIVATE fieldmesh::daemon)
