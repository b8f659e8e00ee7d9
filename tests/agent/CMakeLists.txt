blocknat_add_library(agent_harness SOURCES agent_harness.cpp DEPENDS blocknat_agent)
file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
blocknat_add_test(agent SOURCES ${test_sources} DEPENDS blocknat_agent_harness blocknat_agent_runtime)
