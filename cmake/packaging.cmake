# What `cmake --install` installs besides the programs, and the Debian packages of the same files.

install(DIRECTORY docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
install(FILES CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY deploy/ scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/blocknat USE_SOURCE_PERMISSIONS
        PATTERN debian EXCLUDE PATTERN systemd EXCLUDE PATTERN __pycache__ EXCLUDE)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME blocknat.conf)
configure_file(cmake/install_generated.cmake.in install_generated.cmake @ONLY)
install(SCRIPT ${PROJECT_BINARY_DIR}/install_generated.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "blocknat maintainers")
set(CPACK_STRIP_FILES ON)
# With DESTDIR, the systemd units are generated for /usr rather than for the staging directory.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_BASE_PACKAGE_NAME blocknat)
set(CPACK_DEBIAN_BASE_PACKAGE_DEPENDS "iproute2, nftables, passwd, procps")
# Only controllers need etcd, and Debian's package starts an instance of its own.
set(CPACK_DEBIAN_BASE_PACKAGE_SUGGESTS
    "etcd-server, bird2, python3, python3-openvswitch, ethtool, libvirt-clients, blocknat-vhost")
set(CPACK_DEBIAN_BASE_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst
                                            ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
set(CPACK_DEBIAN_BASE_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_VHOST_DESCRIPTION "Serves vhost-user guests, through AF_XDP or DPDK")
set(CPACK_DEBIAN_VHOST_PACKAGE_DEPENDS "blocknat (= ${PROJECT_VERSION}), librte-mempool-ring23")
include(CPack)
