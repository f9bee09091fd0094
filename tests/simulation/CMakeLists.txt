# The simulator has one thread, and ThreadSanitizer cannot follow its fibers.
if(LOCKSTEP_SANITIZER MATCHES "thread")
  return()
endif()

find_package(Boost REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(simulate ${sources})
target_include_directories(simulate PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(simulate PRIVATE -O1)
target_compile_definitions(simulate PRIVATE LOCKSTEP_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(simulate PRIVATE lockstep_cluster lockstep_sql Boost::context CLI11::CLI11)

add_test(NAME simulation_faults COMMAND simulate --count 300 --workers 2)
add_test(NAME simulation_determinism COMMAND simulate --seed 1001 --count 20 --workers 2 --check-determinism)
add_test(NAME simulation_recovery COMMAND simulate --kind recovery --count 30 --workers 2)
add_test(NAME simulation_scale COMMAND simulate --kind scale --nodes 100)
