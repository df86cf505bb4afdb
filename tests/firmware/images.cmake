# The test images. tools/firmware/CMakeLists.txt includes this file.

# add_test_image(NAME sources...) builds NAME.elf from NAME.cpp, with a heap.
function(add_test_image name)
  set(sources ${name}.cpp heap.cpp ${ARGN})
  list(TRANSFORM sources PREPEND ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/)
  add_mps2_image(${name} ${sources})
  target_link_options(${name}.elf PRIVATE --specs=nosys.specs)
endfunction()

add_test_image(medium_access_test scripted_radio.cpp)
add_test_image(coprocessor_test scripted_radio.cpp)
add_test_image(coprocessor_pair scripted_radio.cpp)

# The measured controllers need a pump, which uses exceptions.
file(GLOB pump_sources CONFIGURE_DEPENDS ${source_root}/pump/*.cpp)
add_library(pump STATIC ${pump_sources} ${source_root}/crypto/device_signature.cpp)
target_link_libraries(pump PRIVATE firmware)
target_compile_options(pump PRIVATE -w -fno-rtti)

add_test_image(cost_benchmark cost_meter.cpp metered_mesh.cpp test_authority.cpp)
target_link_libraries(cost_benchmark.elf PRIVATE pump)
target_compile_options(cost_benchmark.elf PRIVATE -fexceptions)

# The controller with another protocol version, for tests/blackbox/firmware/test_firmware_update.py.
add_mps2_application(mps2_next_application ${mps2_root}/controller_board.cpp
                     ${repository_root}tests/core/update/next_protocol/labels.cpp)
target_link_options(mps2_next_application.elf PRIVATE LINKER:--wrap=crypto_generichash_update)
