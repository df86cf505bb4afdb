fieldmesh_add_library(pump_store LINK fieldmesh::pump fieldmesh::client SQLite::SQLite3)
