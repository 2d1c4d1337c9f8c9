if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  message(FATAL_ERROR "g++ ${CMAKE_CXX_COMPILER_VERSION} miscompiles aggregate temporaries in co_await expressions; "
                      "build with `make`, which selects clang++-19")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

set(ROWAN_SANITIZERS "" CACHE STRING "Value for -fsanitize, such as address,undefined")

add_compile_definitions(ROWAN_VERSION="${PROJECT_VERSION}" FUSE_USE_VERSION=314)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-missing-designated-field-initializers
                    -gline-tables-only -fno-omit-frame-pointer -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
add_link_options(-fuse-ld=lld -Wl,--as-needed)
if(ROWAN_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${ROWAN_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${ROWAN_SANITIZERS})
else()
  add_compile_options(-O2)
endif()
# Abseil's container layout depends on NDEBUG, which Debian's build of it defines. ROWAN_CHECK is always on.
add_compile_definitions(NDEBUG)
