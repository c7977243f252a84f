# Most of the time that a test file takes to compile goes into its headers, so several files are compiled as one.

# Sets `groups` to the sorted files, cut into runs of four to seven, each joined by "|". The cuts go by the hashes of the
# names, and not by counting, so a new file seldom changes more than its own group and the compiler cache keeps the rest.
function(cut_into_groups)
  set(least 4)
  math(EXPR last_cut "${ARGC} - ${least}")
  if(last_cut LESS least)
    list(JOIN ARGN "|" groups)
  else()
    set(lowest g)  # above every hexadecimal number
    foreach(index RANGE ${least} ${last_cut})
      cmake_path(GET ARGV${index} FILENAME name)
      string(MD5 hash ${name})
      if(hash STRLESS lowest)
        set(lowest ${hash})
        set(cut ${index})
      endif()
    endforeach()
    list(SUBLIST ARGN 0 ${cut} before)
    list(SUBLIST ARGN ${cut} -1 after)
    cut_into_groups(${before})
    set(first_groups ${groups})
    cut_into_groups(${after})
    list(PREPEND groups ${first_groups})
  endif()
  set(groups ${groups} PARENT_SCOPE)
endfunction()

# Makes the program `name` from the *_test.cpp files of a folder, in groups. The target NAME_files compiles each of them
# alone. Nothing needs that target, but it gives editors and clang-tidy a compile command for each file.
function(add_test_program name folder)
  cmake_parse_arguments(PARSE_ARGV 2 "" "" "" "SOURCES;LIBRARIES")
  file(GLOB files CONFIGURE_DEPENDS ${folder}/*_test.cpp)
  cut_into_groups(${files})
  set(script ${PROJECT_SOURCE_DIR}/cmake/join_tests.cmake)
  set(joined_files)
  foreach(group IN LISTS groups)
    string(REPLACE "|" ";" members "${group}")
    list(GET members 0 first)
    cmake_path(GET first STEM first)
    set(joined ${PROJECT_BINARY_DIR}/groups/${name}/from_${first}.cpp)
    add_custom_command(OUTPUT ${joined} DEPENDS ${members} ${script} VERBATIM
                       COMMAND ${CMAKE_COMMAND} "-DFILES=${group}" -DJOINED=${joined} -DBUILD=${PROJECT_BINARY_DIR}
                               -P ${script})
    list(APPEND joined_files ${joined})
  endforeach()
  # Without a target of their own, the groups would wait until the program's libraries have been built.
  add_custom_target(${name}_groups DEPENDS ${joined_files})
  add_dependencies(test_groups ${name}_groups)

  add_executable(${name} EXCLUDE_FROM_ALL ${joined_files} ${_SOURCES})
  add_dependencies(${name} ${name}_groups)
  add_dependencies(tests ${name})
  add_library(${name}_files OBJECT EXCLUDE_FROM_ALL ${files})
  foreach(target ${name} ${name}_files)
    target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_options(${target} PRIVATE -iquote ${folder})
    target_compile_definitions(${target} PRIVATE HOLLOWMERE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${target} PRIVATE ${_LIBRARIES} GTest::gmock GTest::gtest_main)
  endforeach()
endfunction()

add_custom_target(test_groups)
