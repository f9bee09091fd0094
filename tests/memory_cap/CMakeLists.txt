# Preloaded by tests/integration/test_memory_limit.py.
add_library(strict_decommit MODULE strict_decommit.cpp)
set_target_properties(strict_decommit PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
