# Third-party headers that most files include, compiled once (journal/build-time.md).

set(common_headers <algorithm> <array> <chrono> <cmath> <deque> <filesystem> <functional> <map>
    <memory> <optional> <set> <span> <string> <vector> <fmt/core.h>
    <google/protobuf/extension_set.h> <google/protobuf/generated_message_util.h>)

# Declares the target NAME, whose precompiled header other targets reuse.
function(zomara_add_precompiled_header name)
  set(source ${PROJECT_BINARY_DIR}/${name}.cpp)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(${name} OBJECT ${source})
  target_link_libraries(${name} PRIVATE zomara_options fmt::fmt protobuf::libprotobuf-lite)
  target_precompile_headers(${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

zomara_add_precompiled_header(zomara_library_headers)
if(ZOMARA_TESTS)
  zomara_add_precompiled_header(zomara_test_headers <gmock/gmock.h>)
  target_link_libraries(zomara_test_headers PRIVATE GTest::gmock)
endif()
