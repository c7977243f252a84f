cmake_minimum_required(VERSION 3.25)
project(hollowmere VERSION 0.3.0 LANGUAGES CXX)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)

# Each folder of src/ is a library, and uses only the folders before it.
set(layers base model analysis ledger planner format simulator timetable replica protocol dataplane attachment carrier
           agent planning health repair admission delivery feed controller legacy net server api client cluster)
set(below third_party)
foreach(layer IN LISTS layers)
  file(GLOB sources CONFIGURE_DEPENDS src/${layer}/*.cpp)
  if(sources)
    add_library(hm_${layer} STATIC ${sources})
    target_link_libraries(hm_${layer} PUBLIC ${below})
    set(below hm_${layer})
  endif()
endforeach()

# lab/ generates workloads, replays them and measures. It uses the product, whose libraries cannot include it.
file(GLOB_RECURSE lab_sources CONFIGURE_DEPENDS lab/*.cpp)
list(FILTER lab_sources EXCLUDE REGEX "/lab/commands/[^/]*$")
add_library(hm_lab STATIC ${lab_sources})
target_include_directories(hm_lab PUBLIC lab)
target_link_libraries(hm_lab PUBLIC ${below})

add_library(hm_all INTERFACE)
target_link_libraries(hm_all INTERFACE hm_lab)

file(GLOB commands CONFIGURE_DEPENDS src/cli/*.cpp lab/commands/*.cpp)
add_executable(hollowmere ${commands})
target_link_libraries(hollowmere PRIVATE hm_all allocator)
target_compile_definitions(hollowmere PRIVATE HOLLOWMERE_VERSION="${PROJECT_VERSION}")

include(cmake/testing.cmake)
add_subdirectory(packaging)
