add_python_tests()
add_preloaded_library(stock_buffers)

# It holds a put's real time against a limit.
set_tests_properties(networks.test_full_link PROPERTIES RUN_SERIAL TRUE)
