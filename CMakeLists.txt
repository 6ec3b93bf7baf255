cmake_minimum_required(VERSION 3.25)
project(zomara VERSION 0.2.0 LANGUAGES C CXX
        DESCRIPTION "Adaptive under-frequency load shedding for island grids")

option(ZOMARA_TESTS "Build the tests" ON)
option(ZOMARA_BENCHMARKS "Build the microbenchmarks" OFF)
set(ZOMARA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
# Off because it makes each scenario test five times slower. Turn it on after changing a solver.
option(ZOMARA_SANITIZE_SOLVERS "Use AddressSanitizer in src/model/ac and training too" OFF)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(ZOMARA_SANITIZERS)
  add_compile_options(-fsanitize=${ZOMARA_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -g1)
  add_link_options(-fsanitize=${ZOMARA_SANITIZERS})
endif()

include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
include(cmake/precompiled_headers.cmake)

zomara_add_subdirectories(src)
zomara_add_subdirectories(apps)
if(ZOMARA_TESTS)
  enable_testing()
  zomara_add_subdirectories(tests)
endif()
if(ZOMARA_BENCHMARKS)
  zomara_add_subdirectories(benchmarks)
endif()
include(cmake/packaging.cmake)
