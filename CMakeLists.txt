cmake_minimum_required(VERSION 3.25)
project(hollowmere VERSION 0.7.0 LANGUAGES CXX)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)

# Each folder of src/GROUP is a library, and uses only the folders before it and the groups that it is `above`.
# A group's folder is an include root, so an agent cannot include a controller's header, nor the other way round.
function(add_group group)
  cmake_parse_arguments(PARSE_ARGV 1 "" "" "" "ABOVE;LAYERS")
  add_library(hm_${group}_root INTERFACE)
  target_include_directories(hm_${group}_root INTERFACE src/${group})
  target_link_libraries(hm_${group}_root INTERFACE ${_ABOVE})
  set(below hm_${group}_root)
  foreach(layer IN LISTS _LAYERS)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${group}/${layer}/*.cpp)
    add_library(hm_${layer} STATIC ${sources})
    target_link_libraries(hm_${layer} PUBLIC ${below})
    set(below hm_${layer})
  endforeach()
  add_library(hm_${group} ALIAS ${below})
endfunction()

add_group(common ABOVE third_party LAYERS base model analysis format simulator protocol net)
add_group(agents ABOVE hm_common
          LAYERS dataplane attachment frames wire state ends turns dispatch carrier agent agent_host self_timing)
add_group(controllers ABOVE hm_common
          LAYERS ledger planner replica job_pool health repair admission healing delivery feed controller server api)
add_subdirectory(converter)
target_link_libraries(hm_server PRIVATE hm_converter)
# The one program has all three, and its offline commands plan with the controllers' own code.
add_group(clients ABOVE hm_agents hm_controllers LAYERS measured timetable commissioning client offline cluster)

# lab/ generates workloads, replays them and measures. It uses the product, whose libraries cannot include it.
file(GLOB_RECURSE lab_sources CONFIGURE_DEPENDS lab/*.cpp)
list(FILTER lab_sources EXCLUDE REGEX "/lab/commands/[^/]*$")
add_library(hm_lab STATIC ${lab_sources})
target_include_directories(hm_lab PUBLIC lab)
target_link_libraries(hm_lab PUBLIC hm_clients)

add_library(hm_all INTERFACE)
target_link_libraries(hm_all INTERFACE hm_lab)

file(GLOB commands CONFIGURE_DEPENDS src/clients/cli/*.cpp lab/commands/*.cpp)
add_executable(hollowmere ${commands})
target_link_libraries(hollowmere PRIVATE hm_all allocator)
target_compile_definitions(hollowmere PRIVATE HOLLOWMERE_VERSION="${PROJECT_VERSION}")

include(cmake/testing.cmake)
add_subdirectory(packaging)
