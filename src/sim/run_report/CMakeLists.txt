zomara_add_library(run_report PUBLIC zomara::verdict PRIVATE zomara::report zomara::input)
