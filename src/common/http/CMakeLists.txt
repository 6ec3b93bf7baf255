find_package(ZLIB REQUIRED)
zomara_add_library(http zomara::core PRIVATE Boost::boost OpenSSL::SSL Threads::Threads ZLIB::ZLIB)
# Beast is slow to optimize, and HTTP is not on the trip path.
target_compile_options(zomara_http PRIVATE -O1)
