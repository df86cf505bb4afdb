fieldmesh_add_library(core RECURSE LINK tl::expected)
target_compile_options(fieldmesh_core PRIVATE -fno-exceptions)
