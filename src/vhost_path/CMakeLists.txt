blocknat_add_library(vhost_path SUBDIRECTORIES forwarding nic virtio
                     DEPENDS blocknat_device blocknat_fastpath blocknat_io blocknat_nat)
# Without it, a prefetch for writing loads the line as shared, and the store waits for it again.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_options(blocknat_vhost_path PRIVATE -mprfchw)
endif()
