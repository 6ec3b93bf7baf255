zomara_add_library(calendar zomara::core absl::time)
