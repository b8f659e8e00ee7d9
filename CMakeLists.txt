cmake_minimum_required(VERSION 3.25)
project(blocknat VERSION 0.3.0 DESCRIPTION "Distributed outbound NAT with leased port blocks" LANGUAGES CXX)

option(BLOCKNAT_BUILD_TESTS "Build the tests and benchmarks" ON)
option(BLOCKNAT_BUILD_VHOST "Build blocknat-vhost, which needs libxdp and DPDK" ON)
option(BLOCKNAT_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME base)
include(GNUInstallDirs)
include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

set(component_roots src sim apps)
if(BLOCKNAT_BUILD_TESTS)
  enable_testing()
  list(APPEND component_roots tests bench)
endif()
foreach(root IN LISTS component_roots)
  file(GLOB component_files CONFIGURE_DEPENDS ${root}/CMakeLists.txt ${root}/*/CMakeLists.txt
       ${root}/*/*/CMakeLists.txt)
  foreach(component_file IN LISTS component_files)
    get_filename_component(component_directory ${component_file} DIRECTORY)
    add_subdirectory(${component_directory})
  endforeach()
endforeach()

include(cmake/packaging.cmake OPTIONAL)
