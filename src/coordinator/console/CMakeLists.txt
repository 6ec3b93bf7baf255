# Bundles web/ in a copy under the build directory, so that build directories share no files.
find_program(NPM_PROGRAM npm REQUIRED)
set(web_source ${PROJECT_SOURCE_DIR}/web)
set(web_copy ${CMAKE_CURRENT_BINARY_DIR}/web)
file(MAKE_DIRECTORY ${web_copy})

set(package_files ${web_source}/.npmrc ${web_source}/package.json ${web_source}/package-lock.json)
set(install_stamp ${web_copy}/install.stamp)
add_custom_command(OUTPUT ${install_stamp} DEPENDS ${package_files}
  COMMAND ${CMAKE_COMMAND} -E copy ${package_files} .
  COMMAND ${NPM_PROGRAM} ci --omit=dev --prefer-offline --loglevel=error
  COMMAND ${CMAKE_COMMAND} -E touch ${install_stamp}
  WORKING_DIRECTORY ${web_copy} COMMENT "Installing the console's npm packages")

set(entry_files ${web_source}/index.html ${web_source}/tsconfig.json ${web_source}/vite.config.js)
file(GLOB_RECURSE web_files CONFIGURE_DEPENDS ${web_source}/src/*)
set(bundle ${web_copy}/dist)
add_custom_command(OUTPUT ${bundle}/index.html ${bundle}/console.js ${bundle}/console.css
  ${bundle}/service_worker.js
  DEPENDS ${install_stamp} ${entry_files} ${web_files}
  COMMAND ${CMAKE_COMMAND} -E rm -rf src
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${web_source}/src src
  COMMAND ${CMAKE_COMMAND} -E copy ${entry_files} .
  COMMAND ${NPM_PROGRAM} run --silent build
  WORKING_DIRECTORY ${web_copy} COMMENT "Bundling the console")

zomara_add_library(console zomara::api)
zomara_embed_file(zomara_console get_console_page ${bundle}/index.html)
zomara_embed_file(zomara_console get_console_script ${bundle}/console.js)
zomara_embed_file(zomara_console get_console_style_sheet ${bundle}/console.css)
zomara_embed_file(zomara_console get_console_service_worker ${bundle}/service_worker.js)
