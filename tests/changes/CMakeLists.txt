add_executable(change_rules_test EXCLUDE_FROM_ALL rules_test.cpp outcomes_test.cpp evidence_test.cpp
                                                  revocations_test.cpp conditions_test.cpp)
target_include_directories(change_rules_test PRIVATE ..)
target_link_libraries(change_rules_test PRIVATE hm_ledger GTest::gmock GTest::gtest_main)
add_dependencies(tests change_rules_test)
add_test(NAME changes.rules COMMAND change_rules_test)

if(SANITIZE)
  return()
endif()

add_library(change_search_parts OBJECT EXCLUDE_FROM_ALL search.cpp)
target_include_directories(change_search_parts PUBLIC ..)
target_link_libraries(change_search_parts PUBLIC hm_ledger)
add_executable(change_search EXCLUDE_FROM_ALL)
target_link_libraries(change_search PRIVATE change_search_parts allocator)
add_dependencies(tests change_search)
add_test(NAME changes.search COMMAND change_search)
set_tests_properties(changes.search PROPERTIES PROCESSORS 4)

# The search again, with one file of the ledger replaced by a copy that has a bug. It must report `symptom`.
function(plant_bug_in_changes name file right wrong symptom)
  set(source ${PROJECT_SOURCE_DIR}/src/controllers/ledger/${file})
  set(script ${PROJECT_SOURCE_DIR}/tests/simulation/plant_bug.cmake)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(OUTPUT ${copy} DEPENDS ${source} ${script} VERBATIM
                     COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DRIGHT=${right}" "-DWRONG=${wrong}"
                             -P ${script})
  add_executable(search_with_${name} EXCLUDE_FROM_ALL ${copy})
  target_link_libraries(search_with_${name} PRIVATE change_search_parts allocator)
  add_dependencies(tests search_with_${name})
  add_test(NAME changes.catches_${name} COMMAND search_with_${name} --expect ${symptom})
endfunction()

plant_bug_in_changes(unheard_cancel draft.cpp "!chain.aborting.empty() && has_confirmed(tables, chain)" "true"
                     "may still make it")
plant_bug_in_changes(unheard_stop orders.cpp "|| !has_confirmed(tables, chain, *holding.spec)"
                     "|| (false && has_confirmed(tables, chain))" "may send on it")
plant_bug_in_changes(untried_commit candidate.cpp "is_whole && has_passed(*version)" "is_whole" "untried model")
plant_bug_in_changes(early_retire decision.cpp "|| wish.is_paired || is_gone" "|| is_gone || true" "half made")
plant_bug_in_changes(lost_retire request.cpp "wish.is_met &= changes[wish.candidate->change].has_put"
                     "wish.is_met = true" "a retire does not hold")
plant_bug_in_changes(endless_abort change.cpp "if (event.kind == Event::confirmed)" "if (false)" "is stuck")
