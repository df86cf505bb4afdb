# CPack settings of the Debian package.

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_PACKAGE_CONTACT "fieldmesh maintainers")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The node daemon with the pump station's web console, the operator's command
line, the radio simulator, and the protocol core as a static C++ library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The headers of fieldmesh::core include tl/expected.hpp.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libexpected-dev, tzdata")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "mosquitto, python3, wireshark")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_LIST_DIR}/)
include(CPack)
