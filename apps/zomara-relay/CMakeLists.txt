if(ZOMARA_SANITIZERS)  # Sanitizers need dynamic linking.
  zomara_add_program(zomara-relay zomara::relay_daemon zomara::baselines)
else()
  zomara_add_static_program(zomara-relay relay_daemon relay relay_log baselines decision local ac
                            supervision trace signatures)
  target_link_libraries(zomara-relay PRIVATE sqlite3 z)
endif()
