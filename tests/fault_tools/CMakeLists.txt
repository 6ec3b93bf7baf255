find_package(Python3 3.11 COMPONENTS Interpreter)
if(Python3_FOUND)
  add_test(NAME FaultTools COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/test_tools.py)
  set_tests_properties(FaultTools PROPERTIES LABELS fault_tools
                       ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tools/faults)
endif()
