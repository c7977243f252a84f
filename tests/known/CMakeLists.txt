# The bugs that are still open. What they show does not depend on the build.
if(NOT SANITIZE)
  add_python_tests()
  get_directory_property(names TESTS)
  set_property(TEST ${names} APPEND PROPERTY ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/e2e")
  # Other tests can spoil its scenes, and some of its scripts load the machine so much that they would see false alarms.
  set_tests_properties(known.test_open_finds PROPERTIES RUN_SERIAL true TIMEOUT 7200)
endif()
