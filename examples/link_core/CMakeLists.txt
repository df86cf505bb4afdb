# Links fieldmesh::core from an installation, or with -DFIELDMESH_GIT_URL=URL from a repository.

cmake_minimum_required(VERSION 3.25)
project(link_core LANGUAGES CXX)

if(FIELDMESH_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(fieldmesh GIT_REPOSITORY ${FIELDMESH_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(fieldmesh)
else()
  find_package(fieldmesh 0.2 REQUIRED)
endif()

add_executable(link_core main.cpp)
target_link_libraries(link_core PRIVATE fieldmesh::core)
