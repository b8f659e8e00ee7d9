add_executable(socket_load client.cpp main.cpp server.cpp)
target_link_libraries(socket_load PRIVATE blocknat_io CLI11::CLI11)
add_dependencies(benchmarks socket_load)
