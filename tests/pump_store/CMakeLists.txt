fieldmesh_add_test(pump_store LINK fieldmesh::station)

add_executable(station_benchmark EXCLUDE_FROM_ALL benchmark/station_benchmark.cpp)
set_target_properties(station_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_include_directories(station_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(station_benchmark PRIVATE fieldmesh::pump_store)
