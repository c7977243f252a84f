# Each source file here is a program of its own. They are built with the tests, so that they keep compiling.
file(GLOB programs CONFIGURE_DEPENDS *.cpp scale/*.cpp)
foreach(program IN LISTS programs)
  cmake_path(GET program STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${program})
  target_link_libraries(${name} PRIVATE hm_all allocator)
  add_dependencies(tests ${name})
endforeach()
