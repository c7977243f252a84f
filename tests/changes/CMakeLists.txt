add_test_program(change_rules_test ${CMAKE_CURRENT_SOURCE_DIR} LIBRARIES hm_ledger)
add_test(NAME changes.rules COMMAND change_rules_test)

add_library(change_sequences_parts OBJECT EXCLUDE_FROM_ALL sequences.cpp shop.cpp shop_rules.cpp)
target_include_directories(change_sequences_parts PUBLIC ..)
target_link_libraries(change_sequences_parts PUBLIC hm_admission)
add_executable(change_sequences EXCLUDE_FROM_ALL)
target_link_libraries(change_sequences PRIVATE change_sequences_parts allocator)
add_dependencies(tests change_sequences)

if(SANITIZE)
  add_test(NAME changes.sequences COMMAND change_sequences --steps 2 --jobs 2)
  set_tests_properties(changes.sequences PROPERTIES PROCESSORS 2)
  return()
endif()

add_test(NAME changes.sequences COMMAND change_sequences --jobs 8)
set_tests_properties(changes.sequences PROPERTIES PROCESSORS 8)

add_library(change_search_parts OBJECT EXCLUDE_FROM_ALL search.cpp)
target_include_directories(change_search_parts PUBLIC ..)
target_link_libraries(change_search_parts PUBLIC hm_ledger)
add_executable(change_search EXCLUDE_FROM_ALL)
target_link_libraries(change_search PRIVATE change_search_parts allocator)
add_dependencies(tests change_search)
add_test(NAME changes.search COMMAND change_search)
set_tests_properties(changes.search PROPERTIES PROCESSORS 4)

# Sets `copy` to a copy of a controller's source file in which `right` is replaced by `wrong`.
function(copy_with_bug name file right wrong)
  set(source ${PROJECT_SOURCE_DIR}/src/controllers/${file})
  set(script ${PROJECT_SOURCE_DIR}/tests/simulation/plant_bug.cmake)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(OUTPUT ${copy} DEPENDS ${source} ${script} VERBATIM
                     COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DRIGHT=${right}" "-DWRONG=${wrong}"
                             -P ${script})
  set(copy ${copy} PARENT_SCOPE)
endfunction()

# The search again, with one file of the ledger replaced by a copy that has a bug. It must report `symptom`.
function(plant_bug_in_changes name file right wrong symptom)
  copy_with_bug(${name} ledger/${file} "${right}" "${wrong}")
  add_executable(search_with_${name} EXCLUDE_FROM_ALL ${copy})
  target_link_libraries(search_with_${name} PRIVATE change_search_parts allocator)
  add_dependencies(tests search_with_${name})
  add_test(NAME changes.catches_${name} COMMAND search_with_${name} --expect ${symptom})
endfunction()

plant_bug_in_changes(unheard_cancel draft.cpp "!chain.aborting.empty() && has_confirmed(tables, chain)" "true"
                     "may still make it")
plant_bug_in_changes(unheard_stop grants/orders.cpp "|| !has_confirmed(tables, chain, *holding.spec)"
                     "|| (false && has_confirmed(tables, chain))" "may send on it")
plant_bug_in_changes(untried_commit changes/candidate.cpp "is_whole && has_passed(*version)" "is_whole" "untried model")
plant_bug_in_changes(early_retire requests/decision.cpp "|| wish.is_paired || is_gone" "|| is_gone || true" "half made")
plant_bug_in_changes(lost_retire requests/request.cpp "wish.is_met &= changes[wish.candidate->change].has_put"
                     "wish.is_met = true" "a retire does not hold")
plant_bug_in_changes(endless_abort changes/change.cpp "if (event.kind == Event::confirmed)" "if (false)" "is stuck")

# The sequences again, with copies that have a bug of release 0.5.0. The further arguments are those copies.
function(plant_bug_in_sequences name scene symptom)
  add_executable(sequences_with_${name} EXCLUDE_FROM_ALL ${ARGN})
  target_link_libraries(sequences_with_${name} PRIVATE change_sequences_parts allocator)
  add_dependencies(tests sequences_with_${name})
  add_test(NAME changes.catches_${name} COMMAND sequences_with_${name} --jobs 4 --scene ${scene} --expect ${symptom})
  set_tests_properties(changes.catches_${name} PROPERTIES PROCESSORS 4)
endfunction()

copy_with_bug(n1503_edit admission/plan_request.cpp "&& may_be_taken_back(request, index)"
              "&& false && may_be_taken_back(request, index)")
set(edit_without_spares ${copy})
copy_with_bug(n1503 planner/detour.cpp "if (job == jobs.end()) return {}" "if (job == jobs.end()) __builtin_abort()")
plant_bug_in_sequences(n1503 hosted crashes ${edit_without_spares} ${copy})
copy_with_bug(n1505 ledger/changes/changes.cpp "if (!change || (being_made_ != 0 && being_made_ != own.change)) return"
              "if (!change) __builtin_abort()")
plant_bug_in_sequences(n1505 tight crashes ${copy})
set(is_rehearsed "chain.timed && chain.timed->version && *chain.timed->version->spec == *chain.committed.spec")
copy_with_bug(n1524 ledger/changes/candidate.cpp "chain.committed.is_candidate = false"
              "chain.committed.is_candidate = false, ${is_rehearsed} ? withdraw(tables, chain, chain.timed) : void()")
plant_bug_in_sequences(n1524 tight "by no door" ${copy})
