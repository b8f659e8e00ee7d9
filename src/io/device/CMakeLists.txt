pkg_check_modules(libmnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)
blocknat_add_library(device DEPENDS blocknat_congestion blocknat_io blocknat_packet PkgConfig::libmnl Threads::Threads)
