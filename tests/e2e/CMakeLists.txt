add_python_tests()

# The command needs a quiet machine, and refuses a busy one.
set_tests_properties(e2e.test_measure_host PROPERTIES RUN_SERIAL TRUE)
