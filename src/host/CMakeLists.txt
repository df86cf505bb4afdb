fieldmesh_add_library(host LINK fieldmesh::crypto fmt::fmt nlohmann_json::nlohmann_json ${CSV_LIBRARY})
