fieldmesh_add_library(station
  LINK fieldmesh::client fieldmesh::radio fieldmesh::pump_store Boost::headers PkgConfig::mosquitto
       spdlog::spdlog cctz)
# Keeps Beast and Boost's Asio out of the batches, and away from the standalone Asio.
set_source_files_properties(http_connection.cpp http_listener.cpp
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
include(web_assets.cmake)
target_sources(fieldmesh_station PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cpp)
