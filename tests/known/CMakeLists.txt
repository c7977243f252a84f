# The bugs that are still open. What they show does not depend on the build.
if(NOT SANITIZE)
  add_python_tests()
  get_directory_property(names TESTS)
  set_property(TEST ${names} APPEND PROPERTY ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/e2e")
endif()
