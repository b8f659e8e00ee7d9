blocknat_add_library(agent_daemon DEPENDS blocknat_agent_runtime blocknat_attachment blocknat_datagram blocknat_io blocknat_pki
                     blocknat_fastpath Boost::json)
blocknat_add_program(blocknat-agent SOURCES main.cpp DEPENDS blocknat_agent_daemon)
