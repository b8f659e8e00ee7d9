blocknat_add_library(border SUBDIRECTORIES bfd forwarding paths replication
                     DEPENDS blocknat_congestion blocknat_packet blocknat_protocol blocknat_state)
