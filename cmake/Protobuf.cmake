find_package(Protobuf REQUIRED)

# Compiles src/<name>/<stem>.proto into lockstep_<name>. Its header is "<name>/<stem>.pb.h".
function(lockstep_add_protobuf name stem)
  set(output_directory ${CMAKE_BINARY_DIR}/generated)
  set(output_stem ${output_directory}/${name}/${stem}.pb)
  file(GLOB proto_files ${PROJECT_SOURCE_DIR}/src/*/*.proto)
  file(MAKE_DIRECTORY ${output_directory})
  add_custom_command(
    OUTPUT ${output_stem}.cc ${output_stem}.h
    COMMAND protobuf::protoc --cpp_out=${output_directory} -I${PROJECT_SOURCE_DIR}/src ${name}/${stem}.proto
    DEPENDS ${proto_files})
  set_source_files_properties(${output_stem}.cc PROPERTIES COMPILE_OPTIONS "-w;-O1")
  target_sources(lockstep_${name} PRIVATE ${output_stem}.cc ${output_stem}.h)
  target_include_directories(lockstep_${name} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(lockstep_${name} PUBLIC protobuf::libprotobuf)
endfunction()
