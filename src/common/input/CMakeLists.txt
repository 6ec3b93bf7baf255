zomara_add_library(input PUBLIC zomara::core PRIVATE tomlplusplus::tomlplusplus ${CSV_LIBRARY})
foreach(name dispatch feeders lines substations units)
  zomara_embed_file(zomara_input get_built_in_${name} ${PROJECT_SOURCE_DIR}/data/zomara/${name}.csv)
endforeach()
