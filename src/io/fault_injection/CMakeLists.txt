# An object library, so that its definitions always replace the weak ones in blocknat_io.
add_library(blocknat_fault_injection OBJECT link_fault_relay.cpp rule_file.cpp)
target_link_libraries(blocknat_fault_injection PUBLIC blocknat_io)
