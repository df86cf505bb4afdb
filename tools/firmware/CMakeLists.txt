# Builds the Cortex-M4 images. The product's images have no system call library, so any use of the
# heap, of I/O or of the system clock is an undefined symbol.

cmake_minimum_required(VERSION 3.25)
project(fieldmesh_firmware LANGUAGES C CXX ASM)

cmake_path(SET repository_root NORMALIZE ${PROJECT_SOURCE_DIR}/../..)
set(source_root ${repository_root}src)
include(${repository_root}cmake/targets.cmake)
add_compile_options(-Os -ffunction-sections -fdata-sections)
include(crypto_libraries.cmake)

# A copy keeps the host's other headers off the include path.
find_file(EXPECTED_HEADER tl/expected.hpp PATHS /usr/include REQUIRED)
configure_file(${EXPECTED_HEADER} include/tl/expected.hpp COPYONLY)
file(STRINGS ${repository_root}CMakeLists.txt project_line REGEX "^project")
string(REGEX MATCHALL "[0-9]+" version_parts "${project_line}")
list(JOIN version_parts "," version_parts)

# Everything that is independent of the board.
file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS ${source_root}/core/*.cpp)
file(GLOB firmware_sources CONFIGURE_DEPENDS ${source_root}/firmware/*.cpp
     ${source_root}/radio/remote/*.cpp)
add_library(firmware OBJECT ${core_sources} ${firmware_sources}
            ${source_root}/crypto/library_crypto.cpp)
# These run for every frame or revoked id. With -Os, the timers take 1.7 times as long as the model allows, and
# -O2 for everything takes 60 KiB more; see journal/firmware-costs.md.
set(hot_sources ${core_sources})
list(FILTER hot_sources EXCLUDE REGEX "/core/(epoch|identity|update)/")
# Public-key operations take nearly all the time of a handshake.
list(FILTER hot_sources EXCLUDE REGEX "/core/(link/|transport/session_)handshake")
list(APPEND hot_sources ${source_root}/core/epoch/revocation_log.cpp
     ${source_root}/core/epoch/stored_order.cpp)
set_source_files_properties(${hot_sources} PROPERTIES COMPILE_OPTIONS -O2)
target_link_libraries(firmware PUBLIC crypto_libraries)
target_include_directories(firmware PUBLIC ${source_root})
target_include_directories(firmware SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/include)
target_compile_definitions(firmware PRIVATE FIELDMESH_VERSION_PARTS=${version_parts})
target_include_directories(firmware SYSTEM PUBLIC include)
# The Cortex-M4 loads 8-byte values from any word boundary, so aligning them to 8 only adds padding.
target_compile_options(firmware PUBLIC -Wno-psabi -fpack-struct=4
  $<$<COMPILE_LANGUAGE:CXX>:-fno-threadsafe-statics>
  PRIVATE -Werror -fno-exceptions -fno-rtti -fcallgraph-info=su)
target_link_options(firmware PUBLIC -nostartfiles LINKER:--gc-sections)

# Omits libsodium's table of base point multiples, 30 KiB that only signing needs; see
# FirmwareCrypto::derive_public_key().
set(omit_base_point_table LINKER:--wrap=ge25519_scalarmult_base)

# add_driverless_image(NAME MAIN_LOOP) links NAME.elf without a board, for its size.
function(add_driverless_image name main_loop)
  add_executable(${name}.elf)
  target_link_libraries(${name}.elf PRIVATE firmware)
  target_link_options(${name}.elf PRIVATE LINKER:--entry=${main_loop} ${omit_base_point_table}
    LINKER:--require-defined=create_mac_radio,--require-defined=handle_radio_interrupt)
endfunction()

add_driverless_image(controller run_controller)
add_driverless_image(coprocessor run_coprocessor)

set(mps2_root ${source_root}/firmware/mps2)
add_library(mps2 OBJECT ${mps2_root}/devices.cpp ${mps2_root}/processor.S
            ${mps2_root}/semihosting.cpp ${mps2_root}/startup.cpp ${mps2_root}/timer.cpp)
target_link_libraries(mps2 PUBLIC firmware)
target_compile_options(mps2 PRIVATE -Werror $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-rtti>)

# add_mps2_image(NAME sources...) builds NAME.elf for QEMU's mps2-an386 machine.
function(add_mps2_image name)
  add_executable(${name}.elf ${ARGN})
  target_link_libraries(${name}.elf PRIVATE firmware mps2)
  target_compile_options(${name}.elf PRIVATE -Werror -fno-exceptions -fno-rtti)
  target_link_options(${name}.elf PRIVATE -T ${mps2_root}/image.ld)
  set_target_properties(${name}.elf PROPERTIES LINK_DEPENDS ${mps2_root}/image.ld)
endfunction()

add_mps2_image(mps2_controller ${mps2_root}/controller_board.cpp)
target_link_options(mps2_controller.elf PRIVATE ${omit_base_point_table})
add_mps2_image(mps2_bootloader ${mps2_root}/bootloader_board.cpp)

# add_mps2_application(NAME sources...) builds NAME.bin, an image that the bootloader starts.
function(add_mps2_application name)
  add_mps2_image(${name} ${ARGN})
  target_link_options(${name}.elf BEFORE PRIVATE LINKER:--defsym=code_origin=0x21100000
                      ${omit_base_point_table})
  add_custom_command(TARGET ${name}.elf POST_BUILD COMMAND ${CMAKE_OBJCOPY} -O binary
                     $<TARGET_FILE:${name}.elf> $<TARGET_FILE_DIR:${name}.elf>/${name}.bin)
endfunction()

add_mps2_application(mps2_application ${mps2_root}/controller_board.cpp)

include(${repository_root}tests/firmware/images.cmake)
