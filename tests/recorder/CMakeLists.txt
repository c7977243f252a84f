add_executable(record_log EXCLUDE_FROM_ALL record_log.cpp)
target_include_directories(record_log PRIVATE ..)
target_link_libraries(record_log PRIVATE hm_all)
add_dependencies(tests record_log)
