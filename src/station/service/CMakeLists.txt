fieldmesh_add_library(station_service
  LINK fieldmesh::client fieldmesh::radio fieldmesh::station PkgConfig::httplib PkgConfig::mosquitto
       spdlog::spdlog)
include(web_assets.cmake)
target_sources(fieldmesh_station_service PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cpp)
