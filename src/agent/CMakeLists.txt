blocknat_add_library(agent SUBDIRECTORIES control interface migration overload paths
                     DEPENDS blocknat_congestion blocknat_nat blocknat_protocol blocknat_state)
