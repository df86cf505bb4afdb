fieldmesh_add_library(station_service
  LINK fieldmesh::daemon fieldmesh::station PkgConfig::httplib PkgConfig::mosquitto)
include(web_assets.cmake)
target_sources(fieldmesh_station_service PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cpp)
