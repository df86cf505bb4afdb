fieldmesh_add_library(station LINK fieldmesh::pump fieldmesh::client SQLite::SQLite3)
add_subdirectory(service)
