zomara_add_library(concentrator PUBLIC zomara::protocol PRIVATE zomara::fleet_decision Threads::Threads)
zomara_add_protobuf(zomara_concentrator)
