blocknat_add_library(border_runtime DEPENDS blocknat_border blocknat_datagram blocknat_device blocknat_fastpath
                     blocknat_io blocknat_pki Boost::json)
