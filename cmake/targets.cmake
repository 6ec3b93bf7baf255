# Functions that declare the project's targets. Each takes every .cpp file of its directory.

add_library(zomara_options INTERFACE)
target_include_directories(zomara_options INTERFACE ${PROJECT_SOURCE_DIR}/src)
# -ffp-contract=off keeps a seeded study identical across optimization levels.
# g++ 12 reports false -Wrestrict warnings inside std::string.
target_compile_options(zomara_options INTERFACE -Wall -Wextra -Wno-missing-field-initializers
                       -ffp-contract=off $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)

function(zomara_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt ${parent}/*/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# zomara_add_library(NAME [PUBLIC ...] [PRIVATE ...]) declares zomara_NAME, alias zomara::NAME.
function(zomara_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
  add_library(zomara_${name} STATIC ${sources})
  add_library(zomara::${name} ALIAS zomara_${name})
  set_target_properties(zomara_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(zomara_${name} PUBLIC zomara_options ${ARGN})
  target_precompile_headers(zomara_${name} REUSE_FROM zomara_library_headers)
  set_property(GLOBAL APPEND PROPERTY ZOMARA_LIBRARIES zomara::${name})
endfunction()

# zomara_add_program(NAME LIBRARY...) declares an installed executable.
function(zomara_add_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE zomara_options ${ARGN})
  install(TARGETS ${name})
endfunction()

# zomara_add_static_program(NAME LIBRARY_NAME...) declares a statically linked daemon, which takes
# half the memory and starts faster (journal/two-core-cluster.md). The library targets would bring
# their shared dependencies, so this names their archives instead.
function(zomara_add_static_program name)
  if(NOT TARGET zomara_static_libraries)
    add_library(zomara_static_libraries OBJECT ${PROJECT_SOURCE_DIR}/apps/static/libraries.cpp)
    target_link_libraries(zomara_static_libraries PRIVATE zomara_options)
  endif()
  zomara_add_program(${name} zomara_static_libraries)
  target_include_directories(${name} SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/generated)
  foreach(library ${ARGN} runtime bus transport config protocol input core)
    target_link_libraries(${name} PRIVATE $<TARGET_FILE:zomara::${library}>)
    add_dependencies(${name} zomara_${library})
  endforeach()
  target_link_libraries(${name} PRIVATE protobuf-lite sodium csv)
  # At one fixed address all processes share the processor's branch history, which saves 15% of a
  # relay's time in an incident. The stack and the heap are still randomized.
  target_link_options(${name} PRIVATE -static -Wl,--wrap=dlopen,--gc-sections)
endfunction()

# zomara_add_test(NAME [CONCURRENT] [SLOW FILTER] LIBRARY...) declares build/tests/NAME_test, with
# the CTest label NAME. Test suites whose names end in RealTime start real processes, so CTest runs
# them alone, or with CONCURRENT one for each 8 jobs. It starts the tests that match the GoogleTest
# pattern FILTER before all others.
function(zomara_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test CONCURRENT SLOW "")
  set(scheduling RUN_SERIAL TRUE)
  if(test_CONCURRENT)
    set(scheduling PROCESSORS 8)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE
                             ZOMARA_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                             ZOMARA_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")
  target_compile_options(${name}_test PRIVATE -O1)
  target_precompile_headers(${name}_test REUSE_FROM zomara_test_headers)
  target_link_libraries(${name}_test PRIVATE zomara_options ${test_UNPARSED_ARGUMENTS}
                        GTest::gmock_main rapidcheck)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       TEST_FILTER "-*RealTime.*:${test_SLOW}" NO_PRETTY_VALUES
                       PROPERTIES LABELS ${name} ENVIRONMENT RC_PARAMS=seed=1)
  if(test_SLOW)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_FILTER "${test_SLOW}-*RealTime.*" NO_PRETTY_VALUES
                         PROPERTIES LABELS ${name} ENVIRONMENT RC_PARAMS=seed=1 COST 1000)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       TEST_FILTER "*RealTime.*" NO_PRETTY_VALUES
                       PROPERTIES LABELS real_time ${scheduling})
endfunction()

# zomara_add_benchmark(NAME LIBRARY...) declares build/benchmarks/NAME_benchmark.
function(zomara_add_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_benchmark ${sources})
  set_target_properties(${name}_benchmark PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
  target_link_libraries(${name}_benchmark PRIVATE zomara_options ${ARGN} benchmark::benchmark_main)
endfunction()

# Generates every protobuf header and compiles nothing. clang-tidy needs only this.
add_custom_target(zomara_schemas)

# Compiles the directory's .proto files into TARGET. Include them as "DIRECTORY/NAME.pb.h".
function(zomara_add_protobuf target)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(schema ${schemas})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    cmake_path(REMOVE_EXTENSION stem)
    set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
    add_custom_command(OUTPUT ${outputs} DEPENDS ${schema}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${schema})
    list(APPEND generated_files ${outputs})
  endforeach()
  target_sources(${target} PRIVATE ${generated_files})
  add_custom_target(${target}_schemas DEPENDS ${generated_files})
  add_dependencies(${target} ${target}_schemas)
  add_dependencies(zomara_schemas ${target}_schemas)
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf-lite)
endfunction()

# Defines `std::string_view zomara::FUNCTION()` in TARGET, which returns the bytes of FILE.
function(zomara_embed_file target function file)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${function}.cpp)
  set(script ${PROJECT_SOURCE_DIR}/cmake/embed_file.cmake)
  add_custom_command(OUTPUT ${output} DEPENDS ${file} ${script}
    COMMAND ${CMAKE_COMMAND} -DFUNCTION=${function} -DINPUT=${file} -DOUTPUT=${output} -P ${script})
  target_sources(${target} PRIVATE ${output})
endfunction()

# zomara_optimize_numerics(NAME) vectorizes a library's loops without changing their results.
function(zomara_optimize_numerics name)
  target_compile_options(zomara_${name} PRIVATE $<$<CONFIG:Release>:-O3> -fno-math-errno
                                                -ffp-contract=off)
  # Eigen's expressions need inlining. With -Og, a sanitized study of cut-off relays takes minutes.
  if(ZOMARA_SANITIZERS)
    target_compile_options(zomara_${name} PRIVATE -O2)
  endif()
  set_target_properties(zomara_${name} PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
endfunction()

# In an AddressSanitizer build, TARGET keeps only the bounds checks of Eigen and the standard
# library. Instrumented, one set of signatures takes 17 s (journal/build-time.md).
function(zomara_exempt_from_asan target)
  if(ZOMARA_SANITIZERS MATCHES address AND NOT ZOMARA_SANITIZE_SOLVERS)
    target_compile_options(${target} PRIVATE -O2 -fno-sanitize=all)
    # Eigen selects this allocator in instrumented files, and every file must use the same one.
    target_compile_definitions(${target} PRIVATE EIGEN_MALLOC_ALREADY_ALIGNED=0)
    set_target_properties(${target} PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
  endif()
endfunction()
