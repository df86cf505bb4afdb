fieldmesh_add_library(core RECURSE LINK tl::expected)
target_compile_options(fieldmesh_core PRIVATE -fno-exceptions)
set_property(SOURCE transport/device_reporter.cpp PROPERTY COMPILE_DEFINITIONS
  "FIELDMESH_VERSION_PARTS=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH}")
