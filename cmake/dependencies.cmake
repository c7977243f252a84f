# Everything but libc is linked statically, so that the binary can be copied to another machine. Some systems have only
# shared libraries, and those do too.
set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
find_package(Threads REQUIRED)
set(archives)
foreach(name raft uv lz4 boost_json yaml-cpp xxhash ssl crypto)
  find_library(${name}_ARCHIVE NAMES ${name}_a ${name} REQUIRED)
  list(APPEND archives ${${name}_ARCHIVE})
endforeach()
# Some systems' libcrypto can compress, and then needs these.
foreach(name z zstd)
  find_library(${name}_ARCHIVE ${name})
  if(${name}_ARCHIVE)
    list(APPEND archives ${${name}_ARCHIVE})
  endif()
endforeach()
find_library(absl_ARCHIVE absl_base REQUIRED)
cmake_path(GET absl_ARCHIVE PARENT_PATH absl_folder)
cmake_path(GET absl_ARCHIVE EXTENSION absl_suffix)
file(GLOB abseil ${absl_folder}/libabsl_*${absl_suffix})

# Sets `result` to the number that a header defines.
function(read_definition result header name)
  find_file(path ${header} REQUIRED NO_CACHE)
  file(STRINGS ${path} line REGEX "^#define ${name} ")
  string(REGEX MATCH "[0-9]+$" number "0${line}")
  set(${result} "${number}" PARENT_SCOPE)
endfunction()

read_definition(boost_version boost/version.hpp BOOST_VERSION)
math(EXPR boost_minor "${boost_version} / 100 % 1000")
if(boost_minor LESS 81)
  message(FATAL_ERROR "Boost 1.${boost_minor} is installed. Install 1.81 or later, with Boost.JSON.")
endif()
read_definition(raft_minor raft.h RAFT_VERSION_MINOR)
if(NOT raft_minor EQUAL 22)
  message(FATAL_ERROR "The libraft that is installed is not 0.22. Install that, from https://github.com/cowsql/raft.")
endif()

add_library(third_party INTERFACE)
target_link_libraries(third_party INTERFACE -Wl,--start-group ${archives} ${abseil} -Wl,--end-group
                      Threads::Threads ${CMAKE_DL_LIBS})

add_library(allocator INTERFACE)
if(NOT SANITIZE)
  find_library(jemalloc_ARCHIVE NAMES jemalloc_pic jemalloc REQUIRED)
  target_link_libraries(allocator INTERFACE -Wl,--undefined=mallctl,--wrap=mmap,--wrap=madvise ${jemalloc_ARCHIVE})
  target_sources(allocator INTERFACE ${PROJECT_SOURCE_DIR}/src/common/allocator/pages.cpp)
endif()
