blocknat_add_library(nat DEPENDS blocknat_base blocknat_flow blocknat_packet)
set_source_files_properties(short_path.cpp PROPERTIES COMPILE_OPTIONS
  "-mllvm=-inline-threshold=400000;-mllvm=-inline-cold-callsite-threshold=400000")
