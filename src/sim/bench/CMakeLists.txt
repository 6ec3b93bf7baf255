zomara_add_library(bench PUBLIC zomara::sweep PRIVATE zomara::testbed)
