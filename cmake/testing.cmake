enable_testing()
find_package(GTest REQUIRED)
find_program(PYTHON python3 REQUIRED)
add_custom_target(tests)
add_dependencies(tests hollowmere)

# Each test_*.py in the current folder is one test. They start clusters of real processes, so each claims cores:
# ctest runs a few side by side on a large machine, and one at a time on a small one.
function(add_python_tests)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
  file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
  foreach(script IN LISTS scripts)
    cmake_path(GET script STEM module)
    add_test(NAME ${folder}.${module} COMMAND ${PYTHON} -B -m unittest --verbose ${module}
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(${folder}.${module} PROPERTIES PROCESSORS 6
                         ENVIRONMENT "HOLLOWMERE=$<TARGET_FILE:hollowmere>;HOLLOWMERE_SANITIZE=${SANITIZE}")
  endforeach()
endfunction()

# NAME.cpp in the current folder becomes bin/NAME.so, for a test to name in LD_PRELOAD.
function(add_preloaded_library name)
  add_library(${name} MODULE EXCLUDE_FROM_ALL ${name}.cpp)
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  # It runs underneath the sanitizers' own hooks for these calls.
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all)
  add_dependencies(tests ${name})
endfunction()

# The *_test.cpp files of a folder are one program.
function(add_cpp_tests folder)
  cmake_path(GET folder FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${name}_test EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name}_test PRIVATE tests)
  target_compile_definitions(${name}_test PRIVATE HOLLOWMERE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE hm_all GTest::gmock GTest::gtest_main rapidcheck)
  add_test(NAME ${name} COMMAND ${name}_test)
  add_dependencies(tests ${name}_test)
endfunction()

if(SANITIZE STREQUAL thread)
  # The other layers start no thread.
  set(patterns simulator net server agent_host api client cluster replay e2e faults networks)
  list(TRANSFORM patterns PREPEND tests/)
else()
  set(patterns tests/* bench)
endif()

# A folder with a CMakeLists.txt describes itself.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true ${patterns} web)
foreach(folder IN LISTS folders)
  file(GLOB cases CONFIGURE_DEPENDS ${folder}/*_test.cpp)
  file(GLOB own_list CONFIGURE_DEPENDS ${folder}/CMakeLists.txt)
  if(own_list)
    add_subdirectory(${folder})
  elseif(cases)
    add_cpp_tests(${folder})
  endif()
endforeach()
