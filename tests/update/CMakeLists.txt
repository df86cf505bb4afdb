fieldmesh_add_test(update LINK fieldmesh::authority fieldmesh::flash)

# A daemon of another protocol version, for tests/blackbox/test_firmware_update.py.
add_executable(fieldmeshd-next ${PROJECT_SOURCE_DIR}/src/daemon/main.cpp next_protocol/labels.cpp)
target_link_libraries(fieldmeshd-next PRIVATE fieldmesh::daemon)
target_link_options(fieldmeshd-next PRIVATE LINKER:--wrap=crypto_generichash_update)
set_target_properties(fieldmeshd-next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
