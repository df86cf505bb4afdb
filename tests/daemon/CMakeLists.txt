fieldmesh_add_test(daemon LINK fieldmesh::daemon)

# Loaded by tests/blackbox/daemon/test_wall_clock.py.
add_library(clock_offset MODULE preload/clock_offset.cpp)
set_target_properties(clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)

# Loaded by tests/blackbox/support/faulty_disk.py.
add_library(faulty_disk MODULE preload/faulty_disk.cpp)
set_target_properties(faulty_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)

# Loaded by tests/blackbox/benchmarks/benchmark_large_block.py.
add_library(slow_sync MODULE preload/slow_sync.cpp)
set_target_properties(slow_sync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
