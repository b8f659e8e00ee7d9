find_program(BLOCKNAT_BPF_COMPILER NAMES clang++-19 clang++ REQUIRED)

# Inlines every function that is not noinline.
set(inlining_options -mllvm -inline-threshold=1000000 -mllvm -inlinehint-threshold=1000000
                     -mllvm -inline-cold-callsite-threshold=1000000)

# Compiles bpf/NAME_program.cpp into NAME_program.o.inc, a list of the object file's bytes.
function(blocknat_add_bpf_program name)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/bpf/${name}_program.cpp)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}_program.o)
  add_custom_command(
    OUTPUT ${object}.inc
    COMMAND ${BLOCKNAT_BPF_COMPILER} -target bpf -mcpu=v3 -std=c++20 -O2 -g -Wall -Wextra -Werror -Wno-missing-field-initializers
            ${inlining_options} -ffreestanding -fno-exceptions -fno-rtti -fno-strict-aliasing -I${PROJECT_SOURCE_DIR}/src
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -MD -MF ${object}.d -MT ${object}.inc -c ${source} -o ${object}
    COMMAND ${CMAKE_COMMAND} -DINPUT=${object} -DOUTPUT=${object}.inc -P ${PROJECT_SOURCE_DIR}/cmake/embed_file.cmake
    DEPENDS ${source}
    DEPFILE ${object}.d)
  target_sources(blocknat_fastpath PRIVATE ${object}.inc)
endfunction()

blocknat_add_library(fastpath SUBDIRECTORIES agent border
                     DEPENDS blocknat_device blocknat_io blocknat_nat blocknat_state PkgConfig::libbpf)
target_include_directories(blocknat_fastpath PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
blocknat_add_bpf_program(agent)
blocknat_add_bpf_program(border)
blocknat_add_bpf_program(change_filter)
blocknat_add_bpf_program(dispatch)
blocknat_add_bpf_program(external_report)
blocknat_add_bpf_program(guest_watch)
blocknat_add_bpf_program(index_dispatch)
blocknat_add_bpf_program(segment_size)
blocknat_add_bpf_program(steering)
blocknat_add_bpf_program(vlan_filter)
