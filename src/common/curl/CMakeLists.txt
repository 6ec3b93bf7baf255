zomara_add_library(curl PUBLIC zomara::core PRIVATE CURL::libcurl)
