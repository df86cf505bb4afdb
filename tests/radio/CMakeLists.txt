fieldmesh_add_test(radio LINK fieldmesh::radio)

add_executable(radio_benchmark EXCLUDE_FROM_ALL benchmark/main.cpp tree_traffic.cpp)
set_target_properties(radio_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_include_directories(radio_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(radio_benchmark PRIVATE fieldmesh::radio CLI11::CLI11)
