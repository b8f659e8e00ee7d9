# Each function takes NAME [SOURCES file...] [SUBDIRECTORIES directory...] [DEPENDS target...].
# Without SOURCES, the target is built from every .cpp file in the calling directory and in
# SUBDIRECTORIES.

macro(blocknat_parse_target_arguments)
  cmake_parse_arguments(argument "" "" "SOURCES;SUBDIRECTORIES;DEPENDS" ${ARGN})
  if(NOT argument_SOURCES)
    list(TRANSFORM argument_SUBDIRECTORIES APPEND /*.cpp OUTPUT_VARIABLE subdirectory_patterns)
    file(GLOB argument_SOURCES CONFIGURE_DEPENDS *.cpp ${subdirectory_patterns})
  endif()
endmacro()

add_custom_target(programs)
add_custom_target(tests)
add_custom_target(benchmarks)

# Defines the library blocknat_NAME. main.cpp is excluded.
function(blocknat_add_library name)
  blocknat_parse_target_arguments(${ARGN})
  list(FILTER argument_SOURCES EXCLUDE REGEX "/main\\.cpp$")
  if(argument_SOURCES)
    add_library(blocknat_${name} STATIC ${argument_SOURCES})
    set(scope PUBLIC)
  else()
    add_library(blocknat_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(blocknat_${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(blocknat_${name} ${scope} ${argument_DEPENDS})
  set_property(GLOBAL APPEND PROPERTY BLOCKNAT_LIBRARIES blocknat_${name})
endfunction()

# Defines the installed program NAME.
function(blocknat_add_program name)
  blocknat_parse_target_arguments(${ARGN})
  add_executable(${name} ${argument_SOURCES})
  target_link_libraries(${name} PRIVATE blocknat_base ${argument_DEPENDS})
  add_dependencies(programs ${name})
  install(TARGETS ${name})
endfunction()

# Defines the GoogleTest program NAME_test.
function(blocknat_add_test name)
  blocknat_parse_target_arguments(${ARGN})
  add_executable(${name}_test ${argument_SOURCES})
  target_link_libraries(${name}_test PRIVATE blocknat_base GTest::gmock GTest::gtest_main ${argument_DEPENDS})
  add_dependencies(tests ${name}_test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} PROPERTIES TIMEOUT 900)
endfunction()

# Defines the Google Benchmark program NAME_benchmark.
function(blocknat_add_benchmark name)
  blocknat_parse_target_arguments(${ARGN})
  add_executable(${name}_benchmark ${argument_SOURCES})
  target_link_libraries(${name}_benchmark PRIVATE blocknat_base benchmark::benchmark_main ${argument_DEPENDS})
  add_dependencies(benchmarks ${name}_benchmark)
endfunction()

# Replaces malloc in a program, unless the sanitizers do.
function(blocknat_link_jemalloc program)
  if(NOT BLOCKNAT_SANITIZE)
    find_library(JEMALLOC_LIBRARY jemalloc REQUIRED)
    target_link_libraries(${program} PRIVATE ${JEMALLOC_LIBRARY})
  endif()
endfunction()
