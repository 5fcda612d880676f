# `cmake --install` and the Debian packages. The component "runtime" is the package stripecast, and "development", the
# viewer library, is libstripecast-dev.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME runtime)
install(TARGETS stripecast stripecast-node stripecast-headend stripecast-gateway)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME stripecast.conf)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-stripecast.conf)
install(FILES packaging/modules-load.conf DESTINATION lib/modules-load.d RENAME stripecast.conf)
install(DIRECTORY packaging/config packaging/grafana packaging/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/stripecast)
install(FILES packaging/nginx.conf packaging/cdn-nginx.conf packaging/cdn-varnish.vcl
        DESTINATION ${CMAKE_INSTALL_DATADIR}/stripecast)
install(DIRECTORY docs/ TYPE DOC)
install(FILES CHANGELOG.md TYPE DOC)
install(FILES web/node_modules/hls.js/LICENSE TYPE DOC RENAME LICENSE.hls.js)
install(FILES web/node_modules/dashjs/LICENSE.md TYPE DOC RENAME LICENSE.dash.js)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/stripecast)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Stripecast)
foreach(library base io erasure auth rpc protocol interleaver viewer client_api)
  set_target_properties(stripecast_${library} PROPERTIES EXPORT_NAME ${library})
  target_compile_features(stripecast_${library} INTERFACE cxx_std_23)
  install(TARGETS stripecast_${library} EXPORT StripecastTargets INCLUDES DESTINATION ${header_directory})
endforeach()
set(message_directories erasure auth rpc protocol)
list(TRANSFORM message_directories PREPEND ${PROJECT_BINARY_DIR}/generated/)
install(DIRECTORY src/base src/io src/erasure src/auth src/rpc src/protocol ${message_directories}
        DESTINATION ${header_directory} FILES_MATCHING PATTERN *.h)
install(DIRECTORY src/client/api src/client/viewer DESTINATION ${header_directory}/client FILES_MATCHING PATTERN *.h)
install(FILES src/media/tracks/track_interleaver.h DESTINATION ${header_directory}/media/tracks)
install(DIRECTORY examples/play_title DESTINATION ${CMAKE_INSTALL_DATADIR}/stripecast/examples)
install(EXPORT StripecastTargets NAMESPACE Stripecast:: DESTINATION ${package_directory})
write_basic_package_version_file(StripecastConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/StripecastConfig.cmake cmake/dependencies.cmake ${PROJECT_BINARY_DIR}/StripecastConfigVersion.cmake
        DESTINATION ${package_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Stripecast project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "parity-striped cluster video-on-demand server")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME stripecast)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The CLI, storage node, head-end, gateway and worker, with systemd units and alert rules.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION video)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_RECOMMENDS ffmpeg) # For `ingest --encode`.
# Not recommended, since its installation starts an etcd without authentication. `cluster up` needs its program.
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SUGGESTS etcd-server)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA packaging/debian/*)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libstripecast-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The static viewer library, its headers, its CMake package and an example.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
string(JOIN ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS libabsl-dev libboost-url1.81-dev libev-dev libicu-dev
       libipsec-mb-dev libisal-dev libprotobuf-dev libspdlog-dev libssl-dev nlohmann-json3-dev pkg-config
       prometheus-cpp-dev)
include(CPack)
