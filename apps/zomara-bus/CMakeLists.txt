if(ZOMARA_SANITIZERS)  # Sanitizers need dynamic linking.
  zomara_add_program(zomara-bus zomara::runtime)
else()
  zomara_add_static_program(zomara-bus)
endif()
