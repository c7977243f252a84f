# These read the source, so the build does not matter.
if(NOT SANITIZE)
  add_python_tests()
  set_property(TEST formats.test_released PROPERTY PROCESSORS 1)
endif()
