# The fixtures that several test programs share.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(test_support STATIC ${sources})
target_include_directories(test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(test_support PUBLIC fieldmesh::authority fieldmesh::flash fieldmesh::migration
                      fieldmesh::pump GTest::gmock rapidcheck)
