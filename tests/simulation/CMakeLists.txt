file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(simulation_parts OBJECT EXCLUDE_FROM_ALL ${sources} ../replica/group.cpp ../replica/havoc.cpp)
target_include_directories(simulation_parts PUBLIC ..)
target_link_libraries(simulation_parts PUBLIC hm_controller hm_agent)

add_library(simulation_main OBJECT EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(simulation_main PUBLIC simulation_parts)

add_executable(simulation EXCLUDE_FROM_ALL)
target_link_libraries(simulation PRIVATE simulation_main simulation_parts allocator)

file(GLOB scripts CONFIGURE_DEPENDS *_test.cpp)
add_executable(scripts_test EXCLUDE_FROM_ALL ${scripts})
target_link_libraries(scripts_test PRIVATE simulation_parts GTest::gmock GTest::gtest_main)
add_test(NAME simulation.scripts COMMAND scripts_test)
add_dependencies(tests simulation scripts_test)

if(SANITIZE)
  set(runs 100)
  set(drills 100)
  set(scenes 60)
else()
  set(runs 1500)
  set(drills 1000)
  set(scenes 200)
endif()
# Each seed runs twice: with all features, and without attached chains and graphs, which makes it another run.
set(sound --without attached graphs)
add_test(NAME simulation.promises
         COMMAND simulation --runs ${runs} --threads 8 ${sound} --reach "races lost in the log" "snapshots installed"
                 "retries across a change of leader" "decisions repeated for a key" "cold starts" "chains revoked"
                 "chains checked two seconds after their path failed" "unsynced writes dropped" "fault: old disk"
                 "fault: empty disk" "requests that room was made for" "edits that kept their grants"
                 "grants that avoided a dead node" "delivery counts held against earlier ones" "gaps held against gap_us"
                 "seats beside another frame" "timed changes made" "chains admitted again by themselves"
                 "moves that healed a chain" "revocations held against the order of room" "ends of timed changes checked")
if(NOT SANITIZE)
  set(all_pairs --all-pairs)
endif()
add_test(NAME simulation.all_features
         COMMAND simulation --runs ${runs} --threads 8 ${all_pairs}
                 --reach "frames of attached sources accounted for" "batches of attached frames")
set_tests_properties(simulation.promises simulation.all_features PROPERTIES PROCESSORS 8 TIMEOUT 1800)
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
         COMMAND simulation --bad-links --runs ${scenes} --reach "chains that left a bad link"
                 "chains that could not leave a bad link" "chains revoked for a link that carries nothing on time"
                 "links that were a little worse than perfect")
add_test(NAME simulation.regions
         COMMAND simulation --regions --runs ${scenes} --reach "regions judged one by one"
                 "chains that were kept and said unheard")
add_test(NAME simulation.clocks
         COMMAND simulation --clocks --runs ${scenes} --reach "steps of a follower's clock"
                 "steps of an agent's clock around a restart of all controllers"
                 "steps of an agent's clock around a restart of one controller")
add_test(NAME simulation.shifts
         COMMAND simulation --shifts --runs ${scenes} --reach "frames held against their set times"
                 "switches with no controller")
add_test(NAME simulation.readmissions
         COMMAND simulation --readmissions --runs ${scenes} --reach "chains admitted again by themselves"
                 "revoked chains that had no use for a lower priority's room")
add_test(NAME simulation.attrition
         COMMAND simulation --attrition --runs ${scenes} --reach "timed changes that outlived a revocation")
add_test(NAME simulation.waiting_moves
         COMMAND simulation --waiting-moves --runs ${scenes} --reach "changes that were taken back"
                 "moving chains checked two seconds after a failure")
add_test(NAME simulation.haste
         COMMAND simulation --haste --runs ${scenes} --threads 4 --reach "gaps held against gap_us"
                 "edits that kept their grants" "moves that healed a chain" "timed changes made")
set_tests_properties(simulation.haste PROPERTIES PROCESSORS 4)
add_test(NAME simulation.lone_controller COMMAND simulation --runs 30 --controllers 1 ${sound})
add_test(NAME simulation.seeds_repeat COMMAND simulation --runs 20 --twice ${sound})

# The simulation again, with one source file of the product replaced by a copy that has a bug. It must report `symptom`.
# The linker takes the copy's symbols first, and so never loads the library's own object.
function(plant_bug name file right wrong symptom)
  file(GLOB source ${PROJECT_SOURCE_DIR}/src/*/${file})
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(OUTPUT ${copy} DEPENDS ${source} plant_bug.cmake VERBATIM
                     COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DRIGHT=${right}" "-DWRONG=${wrong}"
                             -P ${CMAKE_CURRENT_SOURCE_DIR}/plant_bug.cmake)
  add_executable(planted_${name} EXCLUDE_FROM_ALL ${copy})
  target_link_libraries(planted_${name} PRIVATE simulation_main simulation_parts allocator)
  add_dependencies(tests planted_${name})
  add_test(NAME simulation.catches_${name} COMMAND planted_${name} --runs 3000 --expect ${symptom} ${ARGN})
endfunction()

if(NOT SANITIZE)
  plant_bug(answer_before_sync replica/core_log.cpp "log_.put(std::move(entry))"
            "log_.put(std::move(entry)), consensus_->persisted(log_.last())" "before a majority had synced")
  plant_bug(no_recheck ledger/admission.cpp "if (book_all(grants))"
            "if (std::ranges::count_if(grants, [&](const GrantPtr& grant) { return occupancy_.book(grant); }) >= 0)"
            "overbooks")
  plant_bug(thin_reserve model/reserve.cpp "sums[slot] + amount" "std::max(std::int64_t{sums[slot]}, amount)"
            "overbooks the reserve" --with protection full_plant)
  plant_bug(free_seat model/seats.cpp "lengths[frames % seats - 1]" "lengths[0]" "overbooks" --with batches full_plant)
  plant_bug(sure_booking ledger/timed.cpp "is_sound && book_all(grants))"
            "is_sound && (book_all(grants) || (check_failed(__func__, __FILE__, __LINE__), false)))" "check failed"
            --attrition)
  plant_bug(costly_move ledger/repair.cpp "if (take_back(" "if (false && take_back(" "is revoked for its move"
            --waiting-moves)
  plant_bug(forgotten_spec ledger/need.cpp "if (waits_behind(chain)) {" "if (false) {" "the spec that has the frames"
            --waiting-moves)
  plant_bug(fresh_seconds ledger/lifecycle.cpp "return is_running_out ||" "return (is_running_out && false) ||"
            "have begun again" --with link_silent node_silent agent_killed loading)
  plant_bug(endless_need ledger/repair.cpp "has_time && !is_current" "has_time || is_current" "again and again in vain"
            --readmissions)
  plant_bug(first_served ledger/need.cpp "&& comes_first &&" "&& comes_first && false &&" "it comes before the repair"
            --readmissions)
  plant_bug(lost_time ledger/admission.cpp ".timed = before->timed," "" "for no reason that the manual"
            --with timed_change move)
  plant_bug(stale_read controller/reads.cpp "log_.barrier(" "std::invoke(" "a stale" ${sound} protection)
  plant_bug(no_quarantine replica/core.cpp "damaged_(stored.hard_state.damaged)"
            "quarantined_(false), damaged_(stored.hard_state.damaged)" "replicas disagree"
            --threads 4 --with lost_disk crash partition ${sound} protection full_plant)
endif()
