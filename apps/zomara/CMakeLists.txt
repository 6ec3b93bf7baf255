get_property(libraries GLOBAL PROPERTY ZOMARA_LIBRARIES)
zomara_add_program(zomara ${libraries} CLI11::CLI11)
target_compile_definitions(zomara PRIVATE ZOMARA_VERSION="${PROJECT_VERSION}")
# These files only parse arguments, and CLI11 is slow to optimize.
target_compile_options(zomara PRIVATE -O1)
