zomara_add_test(study zomara::study zomara::verdict zomara::input zomara::store zomara::sweep
                zomara::run_report SLOW "*estore*:*StaleTables*:*oscillation*")

find_package(Python3 3.11 COMPONENTS Interpreter)
if(Python3_FOUND AND NOT ZOMARA_SANITIZERS)
  add_test(NAME Study.Reproducibility COMMAND Python3::Interpreter
           ${CMAKE_CURRENT_SOURCE_DIR}/test_reproducibility.py $<TARGET_FILE:zomara>)
  set_tests_properties(Study.Reproducibility PROPERTIES LABELS study)
endif()
