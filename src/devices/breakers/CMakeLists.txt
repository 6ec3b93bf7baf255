zomara_add_library(breakers PUBLIC zomara::points zomara::protocol PRIVATE zomara::input)
