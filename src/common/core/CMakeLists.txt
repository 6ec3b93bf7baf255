zomara_add_library(core PUBLIC fmt::fmt)
