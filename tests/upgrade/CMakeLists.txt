# The program as a later release. The linker prefers this GetProgramRelease to the library's.
add_executable(lockstep_next_release next_release.cpp ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
target_link_libraries(lockstep_next_release PRIVATE lockstep_cli)
target_link_options(lockstep_next_release PRIVATE -s)
