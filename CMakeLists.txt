cmake_minimum_required(VERSION 3.25)
project(rowan VERSION 0.5.0 LANGUAGES CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)

# Builds src/NAME, or DIRECTORY, as the library rowan_NAME, without the sources that match EXCLUDE. DEPENDS lists the layers
# that it may include.
function(add_layer name)
  cmake_parse_arguments(LAYER "" "DIRECTORY;EXCLUDE" "DEPENDS;LIBRARIES" ${ARGN})
  if(NOT LAYER_DIRECTORY)
    set(LAYER_DIRECTORY src/${name})
  endif()
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${LAYER_DIRECTORY}/*.cc)
  if(LAYER_EXCLUDE)
    list(FILTER sources EXCLUDE REGEX ${LAYER_EXCLUDE})
  endif()
  list(TRANSFORM LAYER_DEPENDS PREPEND rowan_)
  if(sources)
    add_library(rowan_${name} STATIC ${sources})
    target_include_directories(rowan_${name} PUBLIC src)
    target_link_libraries(rowan_${name} PUBLIC ${LAYER_DEPENDS} ${LAYER_LIBRARIES})
  else()
    add_library(rowan_${name} INTERFACE)
    target_link_libraries(rowan_${name} INTERFACE ${LAYER_DEPENDS} ${LAYER_LIBRARIES})
  endif()
endfunction()

add_layer(base LIBRARIES Boost::headers fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::xxhash
          PkgConfig::isal
          absl::btree absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::inlined_vector absl::strings)
if(NOT ROWAN_SANITIZERS)
  # glibc's allocator returns freed receive buffers to the kernel, and then faults them in again (journal/rpc.md).
  target_link_libraries(rowan_base PUBLIC PkgConfig::jemalloc)
endif()
add_layer(runtime DEPENDS base LIBRARIES OpenSSL::SSL PkgConfig::rocksdb PkgConfig::uring Threads::Threads)
if(ipsec_mb_library)
  set_source_files_properties(src/runtime/posix/aes_gcm_provider.cc PROPERTIES COMPILE_DEFINITIONS ROWAN_HAS_IPSEC_MB)
  target_link_libraries(rowan_runtime PUBLIC ${ipsec_mb_library})
endif()
add_layer(schema DIRECTORY src/rpc/schema DEPENDS runtime)
add_layer(rpc EXCLUDE src/rpc/schema/ DEPENDS schema)
add_layer(simulator DEPENDS runtime)

add_layer(cluster DEPENDS rpc)
add_layer(lease DEPENDS schema)
add_layer(raft DEPENDS rpc)
add_layer(volume DEPENDS schema)
add_layer(payload DEPENDS schema)
add_layer(object_log DEPENDS cluster payload)
add_layer(store_client DEPENDS cluster payload)
add_layer(commit DEPENDS store_client)
add_layer(reader DEPENDS lease payload)
add_layer(catalog DEPENDS cluster lease payload raft)

add_layer(store DEPENDS object_log store_client)
add_layer(meta DEPENDS catalog commit raft volume)
add_layer(gateway DEPENDS commit reader)
add_layer(site DEPENDS reader object_log store_client volume)
add_layer(client DEPENDS lease payload rpc)
add_layer(node DEPENDS gateway meta site store LIBRARIES PkgConfig::toml)
add_layer(monitor DEPENDS node LIBRARIES PkgConfig::prometheus)
include(cmake/page_assets.cmake)

add_layer(fuse DEPENDS client LIBRARIES PkgConfig::fuse)
add_layer(nbd DEPENDS client)
add_layer(transfer DEPENDS client)
add_layer(bench DEPENDS client LIBRARIES nlohmann_json::nlohmann_json PkgConfig::nbd)
add_layer(admin DEPENDS client node)
add_layer(cli DEPENDS admin bench fuse monitor nbd node transfer LIBRARIES CLI11::CLI11)

add_executable(rowan src/main.cc)
target_link_libraries(rowan PRIVATE rowan_cli absl::failure_signal_handler absl::symbolize)

# The packages have their libraries there. DT_RPATH, unlike DT_RUNPATH, also applies to their own dependencies.
target_link_options(rowan PRIVATE LINKER:--disable-new-dtags)
set_target_properties(rowan PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN/../lib/rowan")

add_executable(rowan_launcher src/launcher.cc)
target_compile_options(rowan_launcher PRIVATE -fno-sanitize=all)
target_link_options(rowan_launcher PRIVATE -fno-sanitize=all -static)
add_dependencies(rowan rowan_launcher)

add_subdirectory(tests EXCLUDE_FROM_ALL)
