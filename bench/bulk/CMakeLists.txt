add_executable(bulk_load main.cpp tap_relay.cpp transfer.cpp)
target_link_libraries(bulk_load PRIVATE blocknat_dev CLI11::CLI11)
add_dependencies(benchmarks bulk_load)
