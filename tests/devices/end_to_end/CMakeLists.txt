add_executable(plant_pipe plant_pipe.cpp)
target_link_libraries(plant_pipe PRIVATE zomara_options zomara::input zomara::plant)
set_target_properties(plant_pipe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# The test judges a shed in real time, which sanitized nodes are too slow for.
if(ZOMARA_SANITIZERS)
  return()
endif()

# Debian installs pymodbus for its own interpreter.
foreach(name BackupTrip Battery Commissioning Goose Meters MixedProtocols)
  string(REGEX REPLACE "([a-z])([A-Z])" "\\1_\\2" file_stem ${name})
  string(TOLOWER ${file_stem} file_stem)
  add_test(NAME DevicesRealTime.${name}
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${file_stem}.py
                   --programs ${PROJECT_BINARY_DIR} --plant $<TARGET_FILE:plant_pipe>
                   --grid ${PROJECT_SOURCE_DIR}/examples/small-island --nominal-hz 60)
  set_tests_properties(DevicesRealTime.${name} PROPERTIES LABELS real_time RUN_SERIAL TRUE)
endforeach()
