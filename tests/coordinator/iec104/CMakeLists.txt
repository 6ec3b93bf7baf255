zomara_add_test(iec104 zomara::iec104 zomara::input zomara::store)

# Sanitized nodes are too slow for a shed in real time. Debian installs scapy for its interpreter.
if(NOT ZOMARA_SANITIZERS)
  add_test(NAME Iec104RealTime.ScapyMaster
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_scapy_master.py
                   --programs ${PROJECT_BINARY_DIR}
                   --grid ${PROJECT_SOURCE_DIR}/examples/small-island)
  set_tests_properties(Iec104RealTime.ScapyMaster PROPERTIES LABELS real_time RUN_SERIAL TRUE)
endif()
