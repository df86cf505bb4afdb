fieldmesh_add_library(host
  LINK fieldmesh::crypto ICU::uc fmt::fmt nlohmann_json::nlohmann_json ${CSV_LIBRARY})
