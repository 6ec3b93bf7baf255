find_package(pugixml REQUIRED)
zomara_add_library(scl PUBLIC zomara::goose pugixml::pugixml)
zomara_embed_file(zomara_scl get_icd_template ${CMAKE_CURRENT_SOURCE_DIR}/template.icd)
