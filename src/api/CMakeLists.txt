blocknat_add_library(api SUBDIRECTORIES changes server status
                     DEPENDS blocknat_config blocknat_controller blocknat_history blocknat_packet blocknat_status_page
                             blocknat_usage)
