zomara_add_library(breakers PUBLIC zomara::points zomara::protocol zomara::streams
                   PRIVATE zomara::bus zomara::input)
