# Generates report_page.cpp, which holds web/report as one HTML page.

set(report_directory ${PROJECT_SOURCE_DIR}/web/report)
file(GLOB report_assets ${report_directory}/* ${PROJECT_SOURCE_DIR}/web/shared/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${report_assets})

# The modules are concatenated in dependency order, which makes their imports unnecessary.
foreach(module ../shared/elements ../shared/search dom format chart table layers gestures
               field_map map_panel lists main)
  file(READ ${report_directory}/${module}.js source)
  string(REGEX REPLACE "import {[^\n]*\n" "" source "${source}")
  string(APPEND report_script "${source}")
endforeach()
file(READ ${report_directory}/report.css report_style)
file(READ ${report_directory}/report.html report_page)
string(CONFIGURE "${report_page}" report_page @ONLY)
configure_file(${CMAKE_CURRENT_LIST_DIR}/report_page.cpp.in report_page.cpp @ONLY)
