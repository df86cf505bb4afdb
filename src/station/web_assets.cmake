# Generates web_assets.cpp, which holds web/console and Leaflet.

find_path(LEAFLET_DIRECTORY leaflet.css PATH_SUFFIXES share/javascript/leaflet REQUIRED)

set(content_type.css "text/css; charset=utf-8")
set(content_type.html "text/html; charset=utf-8")
set(content_type.js "text/javascript; charset=utf-8")
set(content_type.png "image/png")
set(content_type.svg "image/svg+xml")

# Appends to `web_assets` an initializer for each file of `directory` that matches a pattern.
function(append_web_assets url_prefix directory)
  list(TRANSFORM ARGN PREPEND ${directory}/)
  file(GLOB names CONFIGURE_DEPENDS RELATIVE ${directory} ${ARGN})
  foreach(name IN LISTS names)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${directory}/${name})
    cmake_path(GET name EXTENSION LAST_ONLY extension)
    file(READ ${directory}/${name} bytes HEX)
    string(REGEX REPLACE ".." "\\\\x\\0" bytes "${bytes}")
    string(APPEND web_assets
           "{\"${url_prefix}${name}\", \"${content_type${extension}}\", \"${bytes}\"sv},\n")
  endforeach()
  set(web_assets "${web_assets}" PARENT_SCOPE)
endfunction()

append_web_assets(/ ${PROJECT_SOURCE_DIR}/web/console *.css *.html *.js *.png *.svg)
append_web_assets(/shared/ ${PROJECT_SOURCE_DIR}/web/shared *.js)
append_web_assets(/leaflet/ ${LEAFLET_DIRECTORY} leaflet.css leaflet.js leaflet.esm.min.js)
configure_file(web_assets.cpp.in web_assets.cpp @ONLY)
