# Defines dpdk::dpdk from DPDK 22.11's shared libraries. scripts/install-dpdk-headers provides the
# headers where libdpdk-dev is not installed.

set(dpdk_header_root /opt/blocknat-headers/usr/include)
find_path(DPDK_INCLUDE_DIRECTORY rte_ethdev.h PATHS ${dpdk_header_root} PATH_SUFFIXES dpdk REQUIRED)
find_path(DPDK_CONFIG_DIRECTORY rte_build_config.h PATHS ${dpdk_header_root}/${CMAKE_LIBRARY_ARCHITECTURE}
          PATH_SUFFIXES dpdk REQUIRED)
add_library(dpdk::dpdk INTERFACE IMPORTED GLOBAL)
target_include_directories(dpdk::dpdk INTERFACE ${DPDK_INCLUDE_DIRECTORY} ${DPDK_CONFIG_DIRECTORY})
target_compile_definitions(dpdk::dpdk INTERFACE ALLOW_EXPERIMENTAL_API)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(dpdk::dpdk INTERFACE -march=corei7)
endif()
foreach(library eal ethdev mbuf mempool ring)
  find_library(DPDK_${library}_LIBRARY NAMES librte_${library}.so.23 REQUIRED)
  target_link_libraries(dpdk::dpdk INTERFACE ${DPDK_${library}_LIBRARY})
endforeach()
