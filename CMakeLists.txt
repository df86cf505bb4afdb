cmake_minimum_required(VERSION 3.25)
project(fieldmesh VERSION 0.4.0 LANGUAGES CXX
        DESCRIPTION "Encrypted radio mesh for irrigation controllers")

option(FIELDMESH_BUILD_HOST "Build the programs and host libraries, not only fieldmesh::core"
       ${PROJECT_IS_TOP_LEVEL})
option(FIELDMESH_BUILD_TESTS "Build the test programs" OFF)
option(FIELDMESH_UNITY_BUILD "Compile the host code in batches of source files" OFF)
option(FIELDMESH_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(FIELDMESH_FUZZ "Build with libFuzzer's instrumentation; needs Clang" OFF)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

include(cmake/targets.cmake)
find_package(tl-expected REQUIRED)
if(NOT FIELDMESH_BUILD_HOST)
  add_subdirectory(src/core)
  return()
endif()

include(cmake/dependencies.cmake)

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(FIELDMESH_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS component_lists test_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()

# These spend most of their compile time on the same templates of CLI11, Asio, fmt and JSON.
set_target_properties(fieldmesh fieldmesh-station fieldmesh_authority fieldmesh_client
  fieldmesh_cluster fieldmesh_daemon fieldmesh_harness fieldmesh_host fieldmesh_pump_store
  fieldmesh_station PROPERTIES UNITY_BUILD ${FIELDMESH_UNITY_BUILD})

if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(packaging)
endif()
