fieldmesh_add_test(daemon LINK fieldmesh::daemon)

# Loaded by tests/blackbox/test_wall_clock.py.
add_library(clock_offset MODULE preload/clock_offset.cpp)
set_target_properties(clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
