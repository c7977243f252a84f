add_python_tests()
# The longest starts first.
set_tests_properties(faults.test_faults PROPERTIES COST 100)

add_preloaded_library(restless_clock)
add_preloaded_library(stepped_clock)
