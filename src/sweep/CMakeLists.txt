zomara_add_library(sweep PUBLIC zomara::scenario PRIVATE zomara::input)
