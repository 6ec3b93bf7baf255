find_package(prometheus-cpp REQUIRED)
zomara_add_library(api zomara::coordinator zomara::switching nlohmann_json::nlohmann_json
                   PRIVATE zomara::calendar zomara::input zomara::report prometheus-cpp::core)
zomara_embed_file(zomara_api get_openapi_document ${CMAKE_CURRENT_SOURCE_DIR}/openapi.json)
# nlohmann-json is slow to optimize, and the API is not on the trip path.
target_compile_options(zomara_api PRIVATE -O1)
