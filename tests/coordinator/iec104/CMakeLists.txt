zomara_add_test(iec104 zomara::iec104 zomara::input zomara::store)

# Sanitized nodes are too slow for a shed in real time. Debian installs scapy for its interpreter.
if(NOT ZOMARA_SANITIZERS)
  add_test(NAME Iec104RealTime.ScapyMaster
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_scapy_master.py
                   --programs ${PROJECT_BINARY_DIR}
                   --grid ${PROJECT_SOURCE_DIR}/examples/small-island)
  set_tests_properties(Iec104RealTime.ScapyMaster PROPERTIES LABELS real_time RUN_SERIAL TRUE)
  add_test(NAME Iec104RealTime.Commissioning
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_scapy_commissioning.py
                   --programs ${PROJECT_BINARY_DIR} --plant $<TARGET_FILE:plant_pipe>
                   --grid ${PROJECT_SOURCE_DIR}/examples/small-island --nominal-hz 60)
  set_tests_properties(Iec104RealTime.Commissioning PROPERTIES LABELS real_time RUN_SERIAL TRUE
                       ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/devices/end_to_end)
endif()
