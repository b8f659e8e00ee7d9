file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
blocknat_add_test(store SOURCES ${test_sources} DEPENDS blocknat_store_etcd)

add_executable(store_node store_node.cpp)
target_link_libraries(store_node PRIVATE blocknat_store_etcd blocknat_fault_injection blocknat_launcher blocknat_pki)
