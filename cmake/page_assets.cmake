# Compiles the status page into the binary.
foreach(extension html css js)
  set(asset_path ${PROJECT_SOURCE_DIR}/src/monitor/page/page.${extension})
  file(READ ${asset_path} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_path})
endforeach()
configure_file(src/monitor/page_assets.h.in generated/monitor/page_assets.h @ONLY)
target_include_directories(rowan_monitor PRIVATE ${PROJECT_BINARY_DIR}/generated)
