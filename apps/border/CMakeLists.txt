blocknat_add_library(border_daemon DEPENDS blocknat_border blocknat_datagram blocknat_device blocknat_fastpath
                     blocknat_io blocknat_pki Boost::json)
blocknat_add_program(blocknat-border SOURCES main.cpp DEPENDS blocknat_border_daemon)
blocknat_link_jemalloc(blocknat-border)
