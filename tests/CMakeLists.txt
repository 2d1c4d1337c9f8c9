find_package(GTest REQUIRED)
find_library(rapidcheck_library rapidcheck REQUIRED)

add_custom_target(tests)

# Builds DIRECTORY/*.cc as build/<type>/tests/NAME_test, linked with the remaining arguments.
function(add_test_program name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(sources)
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE .)
    target_link_libraries(${name}_test PRIVATE ${ARGN} rowan_simulator GTest::gmock_main ${rapidcheck_library})
    add_dependencies(tests ${name}_test)
  endif()
endfunction()

foreach(layer base runtime rpc simulator cluster lease raft volume payload s3 object_log store_client commit catalog
              store meta reader gateway site client node monitor fuse nbd bench cli)
  add_test_program(${layer} unit/${layer} rowan_${layer})
endforeach()
# The catalog is tested against real shards.
target_sources(catalog_test PRIVATE simulation/simulated_cluster.cc simulation/tunables.cc)
target_link_libraries(catalog_test PRIVATE rowan_node rowan_client)
add_test_program(simulation simulation rowan_node rowan_client rowan_bench rowan_admin rowan_fuse)

add_executable(rpc_benchmark benchmark/rpc_benchmark.cc)
target_link_libraries(rpc_benchmark PRIVATE rowan_rpc)
add_dependencies(tests rpc_benchmark)

add_executable(volume_benchmark benchmark/volume_benchmark.cc)
target_link_libraries(volume_benchmark PRIVATE rowan_volume)
add_dependencies(tests volume_benchmark)

add_executable(object_log_benchmark benchmark/object_log_benchmark.cc)
target_link_libraries(object_log_benchmark PRIVATE rowan_object_log)
add_dependencies(tests object_log_benchmark)

add_executable(object_log_filler benchmark/object_log_filler.cc)
target_link_libraries(object_log_filler PRIVATE rowan_object_log)
add_dependencies(tests object_log_filler)

add_executable(path_benchmark benchmark/path_benchmark.cc)
target_link_libraries(path_benchmark PRIVATE rowan_base)
add_dependencies(tests path_benchmark)

add_executable(namespace_benchmark benchmark/namespace_benchmark.cc)
target_link_libraries(namespace_benchmark PRIVATE rowan_bench rowan_node)
add_dependencies(tests namespace_benchmark)

add_executable(session_benchmark benchmark/session_benchmark.cc)
target_link_libraries(session_benchmark PRIVATE rowan_bench rowan_node)
add_dependencies(tests session_benchmark)

add_executable(read_benchmark benchmark/read_benchmark.cc)
target_link_libraries(read_benchmark PRIVATE rowan_client rowan_node)
add_dependencies(tests read_benchmark)

add_executable(farm_benchmark benchmark/farm_benchmark.cc simulation/simulated_cluster.cc simulation/tunables.cc)
target_include_directories(farm_benchmark PRIVATE .)
target_link_libraries(farm_benchmark PRIVATE rowan_bench rowan_node rowan_simulator GTest::gmock)
add_dependencies(tests farm_benchmark)

add_executable(fuse_request_benchmark benchmark/fuse_request_benchmark.cc)
target_link_libraries(fuse_request_benchmark PRIVATE Threads::Threads)
add_dependencies(tests fuse_request_benchmark)

add_executable(caller_benchmark benchmark/caller_benchmark.cc)
target_link_libraries(caller_benchmark PRIVATE rowan_base)
add_dependencies(tests caller_benchmark)

add_executable(store_link_benchmark benchmark/store_link_benchmark.cc)
target_link_libraries(store_link_benchmark PRIVATE rowan_bench rowan_node)
add_dependencies(tests store_link_benchmark)

add_executable(leader_benchmark benchmark/leader_benchmark.cc)
target_link_libraries(leader_benchmark PRIVATE rowan_bench rowan_node)
add_dependencies(tests leader_benchmark)
