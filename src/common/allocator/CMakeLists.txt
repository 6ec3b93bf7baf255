# A program that links this library allocates with mimalloc.
zomara_add_library(allocator PUBLIC Threads::Threads)
set_target_properties(zomara_allocator PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
if(NOT ZOMARA_SANITIZERS)  # They have their own allocator.
  target_link_libraries(zomara_allocator PRIVATE mimalloc)
  target_compile_definitions(zomara_allocator PRIVATE ZOMARA_HAS_MIMALLOC)
endif()
