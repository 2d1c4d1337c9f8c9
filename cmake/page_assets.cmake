# Compiles the status page into the binary.
foreach(file_name page.html page.css page.js treemap.js)
  set(asset_path ${PROJECT_SOURCE_DIR}/src/monitor/page/${file_name})
  string(REPLACE "." "_" variable_name ${file_name})
  file(READ ${asset_path} ${variable_name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_path})
endforeach()
configure_file(src/monitor/page_assets.h.in generated/monitor/page_assets.h @ONLY)
target_include_directories(rowan_monitor PRIVATE ${PROJECT_BINARY_DIR}/generated)
