# Links the core and its cryptography for a Cortex-M4 with no system call library. Any use of the
# heap, of I/O or of the system clock is therefore an undefined symbol.

cmake_minimum_required(VERSION 3.25)
project(fieldmesh_firmware LANGUAGES C CXX)

include(../../cmake/targets.cmake)
add_compile_options(-Os -ffunction-sections -fdata-sections -fcallgraph-info=su)
include(crypto_libraries.cmake)

cmake_path(SET source_root NORMALIZE ${PROJECT_SOURCE_DIR}/../../src)
file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS ${source_root}/core/*.cpp)

# A copy keeps the host's other headers off the include path.
find_file(EXPECTED_HEADER tl/expected.hpp PATHS /usr/include REQUIRED)
configure_file(${EXPECTED_HEADER} include/tl/expected.hpp COPYONLY)

add_executable(controller.elf main.cpp ${core_sources} ${source_root}/crypto/library_crypto.cpp)
target_link_libraries(controller.elf PRIVATE crypto_libraries)
target_include_directories(controller.elf PRIVATE ${source_root})
target_include_directories(controller.elf SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/include)
target_compile_options(controller.elf PRIVATE -Werror -Wno-psabi -fno-exceptions -fno-rtti)
file(STRINGS ${source_root}/../CMakeLists.txt project_line REGEX "^project")
string(REGEX MATCHALL "[0-9]+" version_parts "${project_line}")
list(JOIN version_parts "," version_parts)
target_compile_definitions(controller.elf PRIVATE FIELDMESH_VERSION_PARTS=${version_parts})
target_link_options(controller.elf PRIVATE -nostartfiles
                    LINKER:--gc-sections,--entry=run_controller
                    LINKER:--require-defined=handle_radio_timer,--require-defined=handle_radio_frame)
