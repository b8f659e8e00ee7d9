blocknat_add_library(vhost_path SUBDIRECTORIES forwarding nic virtio
                     DEPENDS blocknat_device blocknat_fastpath blocknat_io blocknat_nat)
