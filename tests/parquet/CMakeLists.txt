# The plugin's sources are compiled into the test, because a sanitizer refuses to open a library with RTLD_DEEPBIND.
get_target_property(plugin_sources parquet_plugin SOURCES)
get_target_property(plugin_libraries parquet_plugin LINK_LIBRARIES)
get_target_property(arrow_headers parquet_plugin INTERFACE_SYSTEM_INCLUDE_DIRECTORIES)
list(FILTER plugin_sources EXCLUDE REGEX "/program_allocation\\.cpp$")
lockstep_add_test(parquet SHARD_COUNT 4 lockstep_formats ${plugin_libraries})
target_sources(parquet_test PRIVATE ${plugin_sources})
target_include_directories(parquet_test SYSTEM PRIVATE ${arrow_headers})
