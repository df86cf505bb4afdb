fieldmesh_add_library(host
  LINK fieldmesh::crypto ICU::uc fmt::fmt nlohmann_json::nlohmann_json simdjson::simdjson
       ${CSV_LIBRARY})
# Separate objects keep ICU out of fieldmeshd, which compares no names.
set_source_files_properties(name_folding.cpp roster.cpp site.cpp
  PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
