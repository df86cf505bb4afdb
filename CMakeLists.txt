cmake_minimum_required(VERSION 3.25)
project(fieldmesh VERSION 0.1.0 LANGUAGES CXX
        DESCRIPTION "Encrypted radio mesh for irrigation controllers")

option(FIELDMESH_BUILD_TESTS "Build the test programs" OFF)
option(FIELDMESH_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)

include(cmake/targets.cmake)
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
