add_python_tests()
add_preloaded_library(stock_buffers)
