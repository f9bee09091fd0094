# A shared library that the program opens on the first use of Parquet, beside Arrow's in lib/lockstep.
execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/install_arrow.sh OUTPUT_VARIABLE arrow_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
file(GLOB arrow_libraries ${arrow_directory}/lib*.so.*)
set(plugin_directory ${CMAKE_BINARY_DIR}/lib/lockstep)
file(MAKE_DIRECTORY ${plugin_directory})
foreach(library IN LISTS arrow_libraries)
  cmake_path(GET library FILENAME name)
  file(CREATE_LINK ${library} ${plugin_directory}/${name} COPY_ON_ERROR)
endforeach()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(parquet_plugin MODULE ${sources})
set_target_properties(parquet_plugin PROPERTIES PREFIX "" OUTPUT_NAME parquet LIBRARY_OUTPUT_DIRECTORY ${plugin_directory}
                                                INSTALL_RPATH $ORIGIN BUILD_WITH_INSTALL_RPATH ON)
target_include_directories(parquet_plugin PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(parquet_plugin SYSTEM PUBLIC ${arrow_directory}/include)
# The allocator comes first, so that Arrow's calls of malloc reach the program's allocator instead of the C library's.
target_link_libraries(parquet_plugin PRIVATE lockstep_allocator ${arrow_libraries} fmt::fmt)
target_link_options(parquet_plugin PRIVATE LINKER:--no-as-needed)

add_dependencies(lockstep parquet_plugin)
set(symbol_list ${CMAKE_CURRENT_SOURCE_DIR}/program_symbols.list)
target_link_options(lockstep PRIVATE LINKER:--dynamic-list=${symbol_list})
set_property(TARGET lockstep APPEND PROPERTY LINK_DEPENDS ${symbol_list})

install(TARGETS parquet_plugin DESTINATION lib/lockstep)
install(FILES ${arrow_libraries} DESTINATION lib/lockstep)
install(DIRECTORY ${arrow_directory}/licenses/ DESTINATION share/doc/lockstep/apache-arrow)
