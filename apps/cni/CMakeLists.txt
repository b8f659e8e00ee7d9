blocknat_add_program(blocknat-cni DEPENDS blocknat_cni)
# Debian's container runtimes search lib/cni for the program that a plugin's `type` names.
file(CREATE_LINK ../../${CMAKE_INSTALL_BINDIR}/blocknat-cni ${CMAKE_CURRENT_BINARY_DIR}/blocknat-cni SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/blocknat-cni DESTINATION lib/cni)
