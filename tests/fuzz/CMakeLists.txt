set(fuzzed_libraries zomara::api zomara::bus zomara::concentrator zomara::coordinator zomara::plant
                     zomara::iec104 zomara::input zomara::relay zomara::scenario zomara::scl
                     zomara::store)
zomara_add_test(fuzz ${fuzzed_libraries})

# scripts/fuzz builds and runs this.
if(ZOMARA_SANITIZERS MATCHES fuzzer-no-link)
  add_executable(zomara-fuzz libfuzzer/main.cpp goose_targets.cpp iec104_target.cpp node_targets.cpp
                             parser_targets.cpp recording.cpp)
  target_include_directories(zomara-fuzz PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(zomara-fuzz PRIVATE ZOMARA_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(zomara-fuzz PRIVATE ${fuzzed_libraries} -fsanitize=fuzzer)
endif()
