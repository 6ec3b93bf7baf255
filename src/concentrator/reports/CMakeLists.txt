zomara_add_library(concentrator PUBLIC zomara::protocol PRIVATE zomara::incident)
