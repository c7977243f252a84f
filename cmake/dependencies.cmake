# Everything but libc is linked statically, so that the binary can be copied to another machine.
find_package(Threads REQUIRED)
set(archives)
foreach(name raft uv_a lz4 boost_json yaml-cpp xxhash ssl crypto)
  find_library(${name}_ARCHIVE lib${name}.a REQUIRED)
  list(APPEND archives ${${name}_ARCHIVE})
endforeach()
find_library(absl_ARCHIVE libabsl_base.a REQUIRED)
cmake_path(GET absl_ARCHIVE PARENT_PATH absl_folder)
file(GLOB abseil ${absl_folder}/libabsl_*.a)

add_library(third_party INTERFACE)
target_include_directories(third_party INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(third_party INTERFACE -Wl,--start-group ${archives} ${abseil} -Wl,--end-group
                      Threads::Threads ${CMAKE_DL_LIBS})

add_library(allocator INTERFACE)
if(NOT SANITIZE)
  find_library(jemalloc_ARCHIVE libjemalloc_pic.a REQUIRED)
  target_link_libraries(allocator INTERFACE -Wl,--undefined=mallctl,--wrap=mmap ${jemalloc_ARCHIVE})
  target_sources(allocator INTERFACE ${PROJECT_SOURCE_DIR}/src/allocator/huge_pages.cpp)
endif()
