blocknat_add_program(blocknat-controller DEPENDS blocknat_controller blocknat_store_etcd blocknat_io
                                                 blocknat_api_administration Boost::json)
blocknat_link_jemalloc(blocknat-controller)
