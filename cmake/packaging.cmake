# What `cmake --install` adds to the programs, and the Debian package (scripts/package).

install(DIRECTORY docs journal DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR})

# The manual links to these directories and schemas by their paths in the source tree.
file(RELATIVE_PATH data_path ${CMAKE_INSTALL_FULL_DOCDIR} ${CMAKE_INSTALL_FULL_DATADIR}/zomara)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/links)
foreach(directory data examples monitoring scenarios tools)
  install(DIRECTORY ${directory} DESTINATION ${CMAKE_INSTALL_DATADIR}/zomara USE_SOURCE_PERMISSIONS
          REGEX "/(__pycache__|node_modules|\\.[^/]*)$" EXCLUDE)
  file(CREATE_LINK ${data_path}/${directory} ${PROJECT_BINARY_DIR}/links/${directory} SYMBOLIC)
  install(FILES ${PROJECT_BINARY_DIR}/links/${directory} DESTINATION ${CMAKE_INSTALL_DOCDIR})
endforeach()
file(GLOB_RECURSE schemas RELATIVE ${PROJECT_SOURCE_DIR} src/*.proto src/openapi.json)
foreach(schema ${schemas})
  cmake_path(GET schema PARENT_PATH directory)
  install(FILES ${schema} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${directory})
endforeach()

install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
install(FILES packaging/zomara@.service packaging/zomara-cleanup@.service
        DESTINATION lib/systemd/system)
install(FILES packaging/goose.conf DESTINATION ${CMAKE_INSTALL_DATADIR}/zomara)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Zomara Island Power <protection@zomara.example>")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Relay, concentrator, coordinator and store daemons, with a simulated plant.")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "adduser, ca-certificates, etcd-client (>= 3.4.23), etcd-server (>= 3.4.23), etcd-server (<< 3.6), tzdata")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
