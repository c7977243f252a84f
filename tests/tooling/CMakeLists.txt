# These try the scripts on builds of their own making.
if(NOT SANITIZE)
  add_python_tests()
endif()
