zomara_add_library(report PUBLIC zomara::core zomara::state)
zomara_embed_file(zomara_report get_report_style ${CMAKE_CURRENT_SOURCE_DIR}/report.css)
