# Compiler settings and the functions that declare libraries and test programs.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion
                    -Wno-missing-field-initializers)
if(FIELDMESH_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all)
  # Instrumentation makes GCC 12 report false positives, as in std::regex.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()
if(FIELDMESH_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

# fieldmesh_add_library(NAME [RECURSE] [LINK libraries...]) builds fieldmesh::NAME from the .cpp
# files of the current directory, and with RECURSE from those of its subdirectories too.
function(fieldmesh_add_library name)
  cmake_parse_arguments(ARG "RECURSE" "" "LINK" ${ARGN})
  if(ARG_RECURSE)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  else()
    file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  endif()
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(fieldmesh_${name} STATIC ${sources})
  add_library(fieldmesh::${name} ALIAS fieldmesh_${name})
  target_include_directories(fieldmesh_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_compile_features(fieldmesh_${name} PUBLIC cxx_std_20)
  target_link_libraries(fieldmesh_${name} PUBLIC ${ARG_LINK})
endfunction()

# fieldmesh_add_test(NAME [DIRECTORIES paths...] [LINK libraries...]) builds one GoogleTest program
# from the .cpp files of DIRECTORIES, by default the current one. Suites with "Heavy" in their name
# get the label heavy, and `make test` runs them in the release build instead of under the sanitizers.
function(fieldmesh_add_test name)
  cmake_parse_arguments(ARG "" "" "DIRECTORIES;LINK" ${ARGN})
  if(NOT ARG_DIRECTORIES)
    set(ARG_DIRECTORIES .)
  endif()
  list(TRANSFORM ARG_DIRECTORIES APPEND /*.cpp OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE FIELDMESH_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARG_LINK} GTest::gmock GTest::gtest_main)
  set(discovery TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  # Without a seed in RC_PARAMS, RapidCheck draws a new one for each run.
  set(properties PROPERTIES ENVIRONMENT RC_PARAMS=seed=1)
  gtest_discover_tests(${name}_test ${discovery} TEST_FILTER "-*Heavy*.*" ${properties})
  gtest_discover_tests(${name}_test ${discovery} TEST_FILTER "*Heavy*.*" ${properties} LABELS heavy)
endfunction()
