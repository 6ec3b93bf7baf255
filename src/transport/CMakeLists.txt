zomara_add_library(transport PUBLIC zomara::protocol Threads::Threads)
