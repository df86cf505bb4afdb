# Every test build compiles the targets. Only the fuzz preset links them with libFuzzer.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz_targets OBJECT ${sources})
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(fuzz_targets PRIVATE FIELDMESH_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(fuzz_targets PUBLIC fieldmesh::authority fieldmesh::flash fieldmesh::pump
                      fieldmesh::migration fieldmesh::radio)

if(FIELDMESH_FUZZ)
  # Single files, because their libraries take minutes to build with instrumentation.
  set(extra_sources src/client/protocol_json.cpp src/client/request.cpp
      src/client/group_selection.cpp
      src/harness/scenario.cpp src/harness/toml_reader.cpp
      src/station/codec_set.cpp src/station/payload_codec.cpp
      src/station/command_parser.cpp src/station/http_message.cpp src/station/service_error.cpp
      src/station/program.cpp src/station/host_time_zone.cpp src/station/site_index.cpp
      src/pump_store/legacy_record.cpp
      tests/support/mesh/scripted_device.cpp tests/support/mesh/test_mesh.cpp
      tests/radio/test_field.cpp)
  list(TRANSFORM extra_sources PREPEND ${PROJECT_SOURCE_DIR}/)
  add_executable(fieldmesh_fuzz ${extra_sources})
  target_link_libraries(fieldmesh_fuzz PRIVATE fuzz_targets cctz spdlog::spdlog
                        tomlplusplus::tomlplusplus)
  target_link_options(fieldmesh_fuzz PRIVATE -fsanitize=fuzzer)
endif()
