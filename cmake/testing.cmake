enable_testing()
find_package(GTest REQUIRED)
find_program(PYTHON python3 REQUIRED)
add_custom_target(python_test_programs)
add_dependencies(python_test_programs hollowmere)
add_custom_target(tests)
add_dependencies(tests python_test_programs)
include(${CMAKE_CURRENT_LIST_DIR}/groups.cmake)

# Two labels tell .ci/run what to do with a test:
#   real_time  It has threads or processes that go by the real clock, so it must not run at idle priority.
#   long       In a sanitized build, only `make test-sanitized` runs it. That is every test in Python but these few.
set(short_end_to_end e2e.test_api e2e.test_certificates e2e.test_real_frames faults.test_faults faults.test_moves)
set(real_time_units agent_host api attachment cluster job_pool net replay server)
# These modules hold frames or repairs against the real clock, so they get more of the machine to themselves.
set(judges_of_time
    devices.test_gige_source devices.test_opcua_order devices.test_opcua_sink
    e2e.test_demo e2e.test_real_batches e2e.test_real_frames e2e.test_starved_hosts e2e.test_torch_example
    faults.test_dead_regions faults.test_deaf_agents faults.test_faults faults.test_late_news faults.test_moves
    faults.test_real_faults
    networks.test_check_network networks.test_frames_on_bridges networks.test_growing_plant networks.test_hosted_devices
    networks.test_mended_port networks.test_networks networks.test_pilot networks.test_two_cards)

# Each test_*.py in the current folder is one test. They start clusters of real processes, which use about half a core
# and need more in bursts. So each claims two cores or six, and ctest runs as many side by side as the machine holds.
function(add_python_tests)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
  file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
  foreach(script IN LISTS scripts)
    cmake_path(GET script STEM module)
    if(${folder}.${module} IN_LIST judges_of_time)
      set(cores 6)
    else()
      set(cores 2)
    endif()
    add_test(NAME ${folder}.${module} COMMAND ${PYTHON} -B -m unittest --verbose ${module}
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(${folder}.${module} PROPERTIES PROCESSORS ${cores} LABELS real_time
                         ENVIRONMENT "HOLLOWMERE=$<TARGET_FILE:hollowmere>;HOLLOWMERE_SANITIZE=${SANITIZE}")
    set_property(TEST ${folder}.${module} APPEND PROPERTY ENVIRONMENT HOLLOWMERE_STOP_AT_FAILED_CHECK=1)
    # What a test admits must not depend on how fast its machine is. test_measure_host.py takes this away again.
    set_property(TEST ${folder}.${module} APPEND PROPERTY ENVIRONMENT HOLLOWMERE_OVERBOOK=100)
    if(NOT ${folder}.${module} IN_LIST short_end_to_end)
      set_property(TEST ${folder}.${module} APPEND PROPERTY LABELS long)
      if(SANITIZE)  # planning a passive plant takes minutes under TSan
        set_property(TEST ${folder}.${module} PROPERTY TIMEOUT 3600)
      endif()
    endif()
  endforeach()
endfunction()

# NAME.cpp in the current folder becomes bin/NAME.so, for a test to name in LD_PRELOAD.
function(add_preloaded_library name)
  add_library(${name} MODULE EXCLUDE_FROM_ALL ${name}.cpp)
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  # It runs underneath the sanitizers' own hooks for these calls.
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all)
  add_dependencies(python_test_programs ${name})
endfunction()

# The *_test.cpp files of a folder are one program.
function(add_cpp_tests folder)
  cmake_path(GET folder FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  list(LENGTH sources count)
  list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")
  add_test_program(${name}_test ${folder} SOURCES ${sources} LIBRARIES hm_all rapidcheck)
  math(EXPR shards "${count} / 3")
  if(name IN_LIST real_time_units)
    add_test(NAME ${name} COMMAND ${name}_test)
    set_tests_properties(${name} PROPERTIES LABELS real_time)
  elseif(shards LESS 2)
    add_test(NAME ${name} COMMAND ${name}_test)
  else()
    # A large program would take many minutes on one core under a sanitizer, so GoogleTest deals its tests out.
    foreach(shard RANGE 1 ${shards})
      math(EXPR index "${shard} - 1")
      add_test(NAME ${name}.${shard} COMMAND ${name}_test)
      set_tests_properties(${name}.${shard} PROPERTIES
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${index}")
    endforeach()
  endif()
endfunction()

if(SANITIZE STREQUAL thread)
  # The other layers start no thread.
  set(patterns simulator net server attachment agent_host api client cluster replay e2e faults networks)
  list(TRANSFORM patterns PREPEND tests/)
else()
  set(patterns tests/* bench)
endif()

# A folder with a CMakeLists.txt describes itself.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true ${patterns} web)
# Until ctest has timed the tests it starts them in this order, so the folders with the longest ones come first.
foreach(name e2e faults networks simulation)
  if(${PROJECT_SOURCE_DIR}/tests/${name} IN_LIST folders)
    list(PREPEND folders ${PROJECT_SOURCE_DIR}/tests/${name})
  endif()
endforeach()
list(REMOVE_DUPLICATES folders)
foreach(folder IN LISTS folders)
  file(GLOB cases CONFIGURE_DEPENDS ${folder}/*_test.cpp)
  file(GLOB own_list CONFIGURE_DEPENDS ${folder}/CMakeLists.txt)
  if(own_list)
    add_subdirectory(${folder})
  elseif(cases)
    add_cpp_tests(${folder})
  endif()
endforeach()
if(TARGET converter_test)
  target_link_libraries(converter_test PRIVATE hm_converter)
  target_link_libraries(converter_test_files PRIVATE hm_converter)
endif()
