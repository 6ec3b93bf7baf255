zomara_add_library(config PUBLIC zomara::core zomara::protocol zomara::input PRIVATE PkgConfig::sodium)
