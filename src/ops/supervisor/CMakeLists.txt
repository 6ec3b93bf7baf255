zomara_add_library(supervisor PUBLIC zomara::config zomara::control zomara::runtime
                   PRIVATE zomara::deployment)
