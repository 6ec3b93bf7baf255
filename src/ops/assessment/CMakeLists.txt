zomara_add_library(assessment PUBLIC zomara::coordinator PRIVATE zomara::report zomara::decision)
