file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(simulation_parts OBJECT EXCLUDE_FROM_ALL ${sources} ../replica/group.cpp ../replica/havoc.cpp)
target_include_directories(simulation_parts PUBLIC ..)
target_link_libraries(simulation_parts PUBLIC hm_controller hm_agent)

add_library(simulation_main OBJECT EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(simulation_main PUBLIC simulation_parts)

add_executable(simulation EXCLUDE_FROM_ALL)
target_link_libraries(simulation PRIVATE simulation_main simulation_parts allocator)

add_test_program(scripts_test ${CMAKE_CURRENT_SOURCE_DIR} LIBRARIES simulation_parts)
# Under ASan, on a busy machine, a quarter of them takes longer than one test may.
foreach(index RANGE 23)
  add_test(NAME simulation.scripts.${index} COMMAND scripts_test)
  set_tests_properties(simulation.scripts.${index} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=24;GTEST_SHARD_INDEX=${index}")
endforeach()
add_dependencies(tests simulation)

if(SANITIZE)
  set(runs 100)
  set(drills 100)
  set(scenes 60)
else()
  set(runs 1000)
  set(drills 500)
  set(scenes 150)
  set(all_pairs --all-pairs)
endif()
add_test(NAME simulation.promises
         COMMAND simulation --runs ${runs} --threads 8 ${all_pairs} --reach "races lost in the log" "snapshots installed"
                 "retries across a change of leader" "decisions repeated for a key" "cold starts" "chains revoked"
                 "chains checked two seconds after their path failed" "unsynced writes dropped" "fault: old disk"
                 "fault: empty disk" "requests that room was made for" "edits that kept their grants"
                 "grants that avoided a dead node" "delivery counts held against earlier ones" "gaps held against gap_us"
                 "seats beside another frame" "timed changes made" "chains admitted again by themselves"
                 "moves that healed a chain" "revocations held against the order of room"
                 "frames of attached sources accounted for" "batches of attached frames" "lines stopped"
                 "early calls held against their bookings" "late calls held against others' bookings"
                 "calls of punctual frames held against their bookings" "results held for their sink"
                 "deaths of a program with a frame in hand" "changed programs that had answered before their commit"
                 "changes that failed" "changes that failed, with several chains" "changes that were cancelled"
                 "changes that were superseded" "changes that were not ready for their time"
                 "changes committed by an operator" "frames held against the specs in force"
                 "tables resumed from a bookmark" "lists of misses held against the counts"
                 "misses held against their program's answer" "misses held against what their sink heard"
                 "whole ledgers audited and loaded again")
set_tests_properties(simulation.promises PROPERTIES PROCESSORS 8 TIMEOUT 1800)
add_test(NAME simulation.two_seconds
         COMMAND simulation --drills --runs ${drills} --threads 4
                 --reach "fault: agents' machine stalled"
                 "fault: agents starved" "fault: agent_deaf" "fault: controller cut off from agents" "fault: one-way partition"
                 "chains revoked" "chains checked two seconds after their path failed")
set_tests_properties(simulation.two_seconds PROPERTIES PROCESSORS 4)
add_test(NAME simulation.rolling_faults
         COMMAND simulation --rolling --runs ${drills} --controllers 5 --threads 4
                 --reach "chains revoked" "chains checked two seconds after their path failed")
set_tests_properties(simulation.rolling_faults PROPERTIES PROCESSORS 4)
add_test(NAME simulation.priorities
         COMMAND simulation --contests --runs ${drills} --threads 4 --reach "contests won by the higher priorities")
set_tests_properties(simulation.priorities PROPERTIES PROCESSORS 4)
add_test(NAME simulation.bad_links
         COMMAND simulation --bad-links --runs ${scenes} --threads 4 --reach "chains that left a bad link"
                 "chains that could not leave a bad link" "chains revoked for a link that carries nothing on time"
                 "links that were a little worse than perfect")
add_test(NAME simulation.regions
         COMMAND simulation --regions --runs ${scenes} --threads 4 --reach "regions judged one by one"
                 "chains that were kept and said unheard")
add_test(NAME simulation.clocks
         COMMAND simulation --clocks --runs ${scenes} --threads 4 --reach "steps of a follower's clock"
                 "steps of the leader's clock"
                 "steps of an agent's clock around a restart of all controllers"
                 "steps of an agent's clock around a restart of one controller")
add_test(NAME simulation.shifts
         COMMAND simulation --shifts --runs ${scenes} --reach "frames held against their set times"
                 "switches with no controller")
add_test(NAME simulation.readmissions
         COMMAND simulation --readmissions --runs ${scenes} --reach "chains admitted again by themselves"
                 "revoked chains that had no use for a lower priority's room")
add_test(NAME simulation.attrition
         COMMAND simulation --attrition --runs ${scenes} --threads 4 --reach "chains revoked" "timed changes made")
add_test(NAME simulation.waiting_moves
         COMMAND simulation --waiting-moves --runs ${scenes} --reach "changes that failed"
                 "moving chains checked two seconds after a failure")
add_test(NAME simulation.haste
         COMMAND simulation --haste --runs ${scenes} --threads 4 --reach "gaps held against gap_us"
                 "edits that kept their grants" "moves that healed a chain" "timed changes made")
set_tests_properties(simulation.haste PROPERTIES PROCESSORS 4)

# One seed of these takes up to a minute under ASan. So it runs only the first few there, which need not reach all.
function(add_long_seeds name runs)
  cmake_parse_arguments(PARSE_ARGV 2 "" "" "" REACH)
  if(SANITIZE)
    set(extent --runs 12)
  else()
    set(extent --runs ${runs} --reach ${_REACH})
  endif()
  add_test(NAME simulation.${name} COMMAND simulation ${_UNPARSED_ARGUMENTS} --threads 4 ${extent})
  set_tests_properties(simulation.${name} PROPERTIES PROCESSORS 4)
endfunction()

add_long_seeds(states 150 --states --with attached
               REACH "results that went on with the state of the last" "turns that were told of missed frames"
                     "states that began anew for a reason")
add_long_seeds(states_in_power_losses 40 --states --with attached agent_killed readmit
               --without agent_paused node_silent link_silent clock_skewed agent_deaf link_one_way program_dies program_hangs
                         program_fails program_overruns process_dies agent_cut_off bad_link agent_clock_stepped agent_stalled
               REACH "states that outlasted their keeper's machine")
add_long_seeds(triggers 60 --triggers --with attached REACH "parts that had a word" "parts that were counted as skipped")
add_long_seeds(passive_triggers 60 --passive --triggers --with attached
               REACH "counts of parts that went on at a camera's next host"
                     "counts of parts that went on at a sink's next host")
# N2781
add_test(NAME simulation.regrown_standby COMMAND simulation --passive --triggers --with attached --seed 5392 --controllers 3)
add_long_seeds(large_failures 150 --large-failures REACH "chains revoked")
add_long_seeds(dark_zone 150 --dark-zone
               REACH "chains that outlived a zone" "chains that outlived a zone with no controller"
                     "attached chains that outlived a zone")
add_long_seeds(zones 150 --zones --with protection REACH "gaps held against gap_us")
add_long_seeds(passive 150 --passive
               REACH "fault: a passive switch" "fault: a link of a segment" "fault: a hosted device or its cable"
                     "frames that followed one of another host" "marked parcels held against their bookings"
                     "bookings close to the limit of a port's rate" "bookings close to the limit of a queue's time"
                     "bookings close to the limit of a segment's allowance"
                     "bookings close to the limit of a switch's memory" "chains revoked" "gaps held against gap_us")
add_long_seeds(passive_two_seconds 100 --passive --drills
               REACH "fault: a passive switch" "fault: a link of a segment" "fault: a hosted device or its cable"
                     "fault: link_one_way" "chains revoked" "chains checked two seconds after their path failed")
add_long_seeds(passive_states 40 --passive --states --with attached
               REACH "results that went on with the state of the last" "frames that followed one of another host")
add_long_seeds(passive_regions 40 --passive --regions
               REACH "regions judged one by one" "chains that were kept and said unheard")
add_long_seeds(passive_haste 40 --passive --haste REACH "gaps held against gap_us")
add_long_seeds(passive_bad_links 40 --passive --bad-links
               REACH "chains that left a bad link" "fault: a hosted device or its cable")

add_test(NAME simulation.large_contests
         COMMAND simulation --large-failures --contests --runs ${scenes} --threads 4
                 --reach "contests won by the higher priorities")
set_tests_properties(simulation.large_contests PROPERTIES PROCESSORS 4)
add_test(NAME simulation.lone_controller COMMAND simulation --runs 30 --controllers 1 --threads 4)
add_test(NAME simulation.seeds_repeat COMMAND simulation --runs 20 --twice --threads 4)
set_tests_properties(simulation.bad_links simulation.regions simulation.clocks simulation.attrition
                     simulation.lone_controller simulation.seeds_repeat PROPERTIES PROCESSORS 4)

# The simulation again, with one source file of the product replaced by a copy that has a bug. It must report `symptom`.
# The linker takes the copy's symbols first, and so never loads the library's own object.
function(add_planted_program name file right wrong)
  file(GLOB source ${PROJECT_SOURCE_DIR}/src/*/${file})
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(OUTPUT ${copy} DEPENDS ${source} plant_bug.cmake VERBATIM
                     COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DRIGHT=${right}" "-DWRONG=${wrong}"
                             -P ${CMAKE_CURRENT_SOURCE_DIR}/plant_bug.cmake)
  add_executable(planted_${name} EXCLUDE_FROM_ALL ${copy})
  target_link_libraries(planted_${name} PRIVATE simulation_parts allocator)
  add_dependencies(tests planted_${name})
endfunction()

function(plant_bug name file right wrong symptom)
  add_planted_program(${name} ${file} "${right}" "${wrong}")
  target_link_libraries(planted_${name} PRIVATE simulation_main)
  add_test(NAME simulation.catches_${name} COMMAND planted_${name} --runs 3000 --expect ${symptom} ${ARGN})
endfunction()

if(NOT SANITIZE)
  set(plain --without graphs protection full_plant)
  set(quick ${plain} attached)
  plant_bug(answer_before_sync replica/core_log.cpp "log_.put(std::move(entry))"
            "log_.put(std::move(entry)), consensus_->persisted(log_.last())" "before a majority had synced")
  plant_bug(no_recheck ledger/requests/admission.cpp "if (book_all(grants))"
            "if (std::ranges::count_if(grants, [&](const GrantPtr& grant) { return occupancy_.book(grant); }) >= 0)"
            "overbooks")
  plant_bug(thin_reserve model/reserve.cpp "sums[slot] + amount" "std::max(std::int64_t{sums[slot]}, amount)"
            "overbooks the reserve" --with protection full_plant)
  plant_bug(free_seat model/seats.cpp "lengths[frames % seats - 1]" "lengths[0]" "overbooks" --with batches full_plant)
  plant_bug(endless_memory model/queues.cpp "fill.switch_memory_bytes > node.buffer_bytes" "false"
            "overbooks the switch's memory" --passive --with full_plant)
  plant_bug(long_queue model/queues.cpp "flow.allowance_us = segment.allowance_us();"
            "flow.allowance_us = 2 * segment.allowance_us();"
            "overbooks the segment's allowance" --passive --with full_plant)
  plant_bug(forgotten_spec ledger/failures/need.cpp "need = need_of_version(tables, *one)"
            "need = one->is_candidate ? need_of_version(tables, *one) : std::nullopt" "the spec that has the frames"
            --waiting-moves)
  plant_bug(fresh_seconds ledger/grants/lifecycle.cpp "return is_running_out ||" "return (is_running_out && false) ||"
            "have begun again" --with link_silent node_silent agent_killed loading)
  plant_bug(endless_need ledger/failures/repair.cpp "has_time && !is_current" "has_time || is_current" "again and again in vain"
            --readmissions)
  plant_bug(first_served repair/queue.cpp "if (hit.turn() <= tasks.front().turn())" "if (true)"
            "it comes before the repair"
            --readmissions)
  plant_bug(unconfirmed_cancel ledger/changes/changes.cpp "tally.aborting == 0" "true" "that is not in force"
            --with attached move cancel hall_cut_off ${plain})
  plant_bug(unconfirmed_retire ledger/grants/orders.cpp "end_of_term(was) != end_of_term(*is)" "was.until_us != is->until_us"
            "that is not in force" --with attached hall_cut_off ${plain})
  plant_bug(early_release ledger/changes/candidate.cpp "chain.committed.has_frames = false"
            "chain.committed.has_frames = false, drain_all(chain.committed, at_us)" "has lost its old room"
            --with attached move ${plain})
  plant_bug(untried_program ledger/changes/checks.cpp "std::tie(one.program, one.out_bytes," "std::tie(one.out_bytes,"
            "has answered no frame" --with attached move broken_model ${plain})
  plant_bug(half_made_change ledger/changes/candidate.cpp "if (candidate.previous) undo_edit" "if (false) undo_edit"
            "by what clients were told" --with changeover move cancel loading ${plain})
  plant_bug(fickle_timed_change ledger/changes/change.cpp "if (change.state == ChangeState::armed) return"
            "if (change.state == ChangeState::armed && !change.at) return" "is aborted without a cause"
            --with timed_change ${quick})
  plant_bug(forgotten_result state/keeper.cpp "kept_ = std::move(next)"
            "if (kept_.empty() || holding.phase != Phase::installing) kept_ = std::move(next)"
            "was not told of a new state" --states --with attached drain move ${plain})
  plant_bug(stale_table feed/welcome.cpp "chain.revision <= draft->known" "holding.generation <= draft->known"
            "has an outdated grant" --with move crash pause ${quick})
  # The loop in which a controller that answers late is sent more. It takes a scene that no seed draws.
  add_planted_program(endless_relay agent/report_relay.cpp "if (!uplink.exists()) return due"
                      "if (!uplink.exists()) for (const auto& held : newest_) due.insert(due.end(), 3, held.second.report)")
  target_sources(planted_endless_relay PRIVATE overload_test.cpp)
  target_link_libraries(planted_endless_relay PRIVATE GTest::gtest_main)
  add_test(NAME simulation.catches_endless_relay COMMAND planted_endless_relay)
  set_tests_properties(simulation.catches_endless_relay PROPERTIES PASS_REGULAR_EXPRESSION "2 \\* at_rest")
  # The same for a network that is late.
  add_planted_program(hasty_postcards net/postcard.cpp "std::max(2 * took_us," "std::max(0 * took_us,")
  target_sources(planted_hasty_postcards PRIVATE slow_network_test.cpp)
  target_link_libraries(planted_hasty_postcards PRIVATE GTest::gtest_main)
  add_test(NAME simulation.catches_hasty_postcards COMMAND planted_hasty_postcards)
  set_tests_properties(simulation.catches_hasty_postcards PROPERTIES PASS_REGULAR_EXPRESSION "stays full")
  plant_bug(stale_read controller/reads.cpp "log_.barrier(" "std::invoke(" "a stale" ${quick})
  plant_bug(no_quarantine replica/core.cpp "damaged_(stored.hard_state.damaged)"
            "quarantined_(false), damaged_(stored.hard_state.damaged)" "replicas disagree"
            --threads 4 --with lost_disk crash partition ${quick})
endif()
