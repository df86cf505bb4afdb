# Install rules. No installed file contains the prefix, so an installation can be moved.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
find_package(Python3 REQUIRED COMPONENTS Interpreter)

install(TARGETS fieldmesh fieldmesh-harness fieldmeshd fieldmesh-station)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY config ../scenarios ../examples ../tools/wireshark
        DESTINATION ${CMAKE_INSTALL_DATADIR}/fieldmesh
        PATTERN __pycache__ EXCLUDE
        PATTERN *.py PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE
                                 WORLD_READ WORLD_EXECUTE)
# The manual keeps its layout, because its pages link to each other.
install(DIRECTORY ../docs ../journal ../spec ../examples TYPE DOC PATTERN __pycache__ EXCLUDE)
file(ARCHIVE_CREATE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz
     PATHS ${CMAKE_CURRENT_SOURCE_DIR}/debian/changelog FORMAT raw COMPRESSION GZip)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS debian/changelog)
install(FILES ../README.md ../CHANGELOG.md ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz TYPE DOC)

set(man_directory ${CMAKE_CURRENT_BINARY_DIR}/man1)
add_custom_command(
  OUTPUT ${man_directory}/fieldmesh.1.gz
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${man_directory}
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/generate_man_pages.py ${man_directory}
          $<TARGET_FILE:fieldmesh> $<TARGET_FILE:fieldmeshd> $<TARGET_FILE:fieldmesh-station>
  DEPENDS generate_man_pages.py fieldmesh fieldmesh-harness fieldmeshd fieldmesh-station
  COMMENT "Generating man pages"
  VERBATIM)
add_custom_target(man_pages ALL DEPENDS ${man_directory}/fieldmesh.1.gz)
install(DIRECTORY ${man_directory} TYPE MAN)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/fieldmesh)
set_target_properties(fieldmesh_core PROPERTIES EXPORT_NAME core)
install(TARGETS fieldmesh_core EXPORT fieldmesh-targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/fieldmesh)
install(DIRECTORY ../src/core DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/fieldmesh
        FILES_MATCHING PATTERN *.h)
install(EXPORT fieldmesh-targets NAMESPACE fieldmesh:: DESTINATION ${config_directory})
write_basic_package_version_file(fieldmesh-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES fieldmesh-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/fieldmesh-config-version.cmake
        DESTINATION ${config_directory})

include(debian/package.cmake)
