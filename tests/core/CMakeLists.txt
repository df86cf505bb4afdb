# The files of this directory test Mesh as a whole. Each subdirectory tests one layer of src/core.
fieldmesh_add_test(mesh LINK test_support)
foreach(layer IN ITEMS epoch link routing storage transport update valve)
  fieldmesh_add_test(${layer} DIRECTORIES ${layer} LINK test_support)
endforeach()
target_sources(update_test PRIVATE ${PROJECT_SOURCE_DIR}/src/firmware/image_manager.cpp)

# A daemon of another protocol version, for tests/blackbox/firmware/test_firmware_update.py.
add_executable(fieldmeshd-next ${PROJECT_SOURCE_DIR}/src/daemon/main.cpp
               update/next_protocol/labels.cpp)
target_link_libraries(fieldmeshd-next PRIVATE fieldmesh::daemon)
target_link_options(fieldmeshd-next PRIVATE LINKER:--wrap=crypto_generichash_update)
set_target_properties(fieldmeshd-next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
