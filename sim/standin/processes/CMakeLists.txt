pkg_check_modules(liblz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
blocknat_add_library(standin_processes SUBDIRECTORIES coordinator network participants
                     DEPENDS blocknat_standin_report blocknat_standin_virtio blocknat_api_client blocknat_border blocknat_dev
                     blocknat_datagram blocknat_device blocknat_io blocknat_launcher blocknat_pki
                     PkgConfig::liblz4)
