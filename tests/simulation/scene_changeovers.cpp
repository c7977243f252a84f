#include <array>

#include "planning/mirror.h"
#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

// Until the last old frame is due, and the ledger has said so.
constexpr Micros kAfterSwitch = 400 * kMillisecond;
// A part is held back for a while after its return, and retries rest.
constexpr Micros kReadmittedWithin = 3 * kSecond;

std::vector<ChainPtr> chains_where(const Scene& scene, const std::function<bool(const Chain&)>& test) {
  std::vector<ChainPtr> chains = scene.record.tables().sorted_chains();
  std::erase_if(chains, [&](const ChainPtr& chain) { return !test(*chain); });
  return chains;
}

std::vector<ChainPtr> timed_chains(const Scene& scene) {
  return chains_where(scene, [](const Chain& chain) { return chain.timed.has_value(); });
}

// One request for each chain, so that a refusal spares the rest. The later ones get the instant of the first.
void set_changes(const Scene& scene, const Instant& at, bool retires_all, const std::function<void(Spec&)>& adapt) {
  World& world = scene.world;
  const auto send = [&](ledger::Step step) {
    scene.clients.ask({ledger::Decide{.steps = {std::move(step)}, .changeover = true, .at = at}});
  };
  const auto put = [&](Spec spec) {
    adapt(spec);
    send(ledger::Put{std::make_shared<const Spec>(std::move(spec))});
  };
  const auto fresh = [&](std::string id) {
    return random_spec(world, cells_of(scene.plant()), std::move(id), scene.clients.next_serial());
  };
  for (const ChainPtr& chain : scene.steady_chains()) {
    const std::uint32_t draw = retires_all ? 0 : world.below(5);
    if (draw == 0) send(ledger::Retire{chain->id()});
    if (draw == 1) put(fresh(chain->id()));
    if (draw == 2 || draw == 3) put(*edited_spec(world, *chain->spec, scene.clients.next_serial()));
  }
  for (int left = retires_all ? 0 : 5; left > 0; --left) put(fresh(fmt::format("steady-{}-{}", at.wall_us, left)));
}

void await_ready(const Scene& scene) {
  const auto is_ready = [](const ChainPtr& chain) { return is_ready_to_switch(*chain); };
  scene.world.require(
      scene.world.run_until(kSecond, [&] { return std::ranges::all_of(timed_chains(scene), is_ready); }),
      "a timed change does not get ready");
}

// Plant time began less than a second after the world did.
void run_past(const Scene& scene, const Instant& at, bool without_controllers) {
  World& world = scene.world;
  if (without_controllers) {
    world.run_for(100 * kMillisecond);  // until the agents have heard
    scene.crash_all_controllers(std::max<Micros>(0, at.plant_us - world.now()) + kSecond + kAfterSwitch);
    world.count("switches with no controller");
  }
  const auto has_switched = [&] { return timed_chains(scene).empty() && scene.controllers.group.whole(); };
  world.require(world.run_until(20 * kSecond, has_switched), "a timed change is never made");
  world.run_for(kAfterSwitch);
}

// Every chain begins, changes and ends at a set time, so the number of frames that the sources release is known
// exactly. One too many or too few at any switch would show.
void play_three_shifts(const Scene& scene) {
  World& world = scene.world;
  // A second copy, or a repair's overlap, would release some frames twice.
  const auto single = [](Spec& spec) {
    spec.standby = false;
    spec.protection = Protection::none;
  };
  std::int64_t due = 0;
  for (int shift = 0; shift < 3; ++shift) {
    const Instant at = scene.clients.instant_in(world.between(2'500 * kMillisecond, 3 * kSecond));
    set_changes(scene, at, shift == 2, single);
    await_ready(scene);
    for (const ChainPtr& chain : timed_chains(scene)) {
      for (const Holding& holding : chain->grants) {
        const Cycles cycles(*holding.grant);
        const std::int64_t first = cycles.containing(at.plant_us - 1 - holding.grant->release_us);
        due += chain->is_upcoming(holding) ? -first : first;
      }
    }
    run_past(scene, at, world.percent(50));
  }
  std::int64_t released = 0;
  for (const Agents::Host& host : scene.agents.hosts())
    released += static_cast<std::int64_t>(host.core->counters().released);
  world.require(released == due, "the sources released {} frames between set times, and {} were due", released, due);
  world.count("frames held against their set times", due);
}

void fail_a_part(const Scene& scene) {
  World& world = scene.world;
  const Kind kind = world.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_node, Kind::silence_link});
  const LinkIndex link = world.below(scene.plant().links().size());
  scene.breakdowns.inflict(
      kind, kind == Kind::silence_link ? scene.plant().links()[link].a : edge_of(world.below(cells_of(scene.plant()))),
      link);
}

// The old specs have their two seconds as ever, and what is ready at the instant then runs.
void play_failure_in_between(const Scene& scene) {
  World& world = scene.world;
  scene.clients.admit_steady_chains(world.percent(40) ? kChainsToFill : 6);
  world.run_for(kSecond);
  const bool in_a_drill = world.percent(40);
  const Instant at = scene.clients.instant_in(in_a_drill ? 12 * kSecond : 6 * kSecond);
  set_changes(scene, at, false, [](Spec&) {});
  await_ready(scene);
  if (in_a_drill) {
    scene.drill.run([&] { fail_a_part(scene); });
  } else {
    fail_a_part(scene);
    world.run_for(2'500 * kMillisecond);
  }
  const std::vector<ChainPtr> timed = timed_chains(scene);
  run_past(scene, at, world.percent(30));
  for (const ChainPtr& was : timed) {
    const ChainPtr now = scene.status(was->id());
    const auto& spec = was->next().spec;
    world.require(spec ? *now->spec == **spec : now->state == State::retired, "{} has not switched", was->id());
    if (!spec) continue;
    world.require(!is_ready_to_switch(*was) || now->state == State::running, "{} was ready, and does not run",
                  was->id());
    world.count(is_ready_to_switch(*was) ? "timed changes that outlived a failure"
                                         : "timed changes with no place left");
  }
}

void play_cancellation(const Scene& scene) {
  World& world = scene.world;
  scene.clients.admit_steady_chains(world.percent(40) ? kChainsToFill : 6);
  world.run_for(kSecond);
  const Instant at = scene.clients.instant_in(3 * kSecond);
  set_changes(scene, at, false, [](Spec&) {});
  await_ready(scene);
  const std::vector<ChainPtr> timed = timed_chains(scene);
  scene.clients.ask({ledger::Cancel{at.wall_us}});
  world.run_for(3 * kSecond + kAfterSwitch);
  for (const ChainPtr& was : timed) {
    const ChainPtr now = scene.status(was->id());
    world.require(
        !now->timed && now->spec == was->spec && now->state == (was->is_waiting() ? State::retired : State::running),
        "{} is not as it was before a timed change that was cancelled", was->id());
    world.count("timed changes cancelled");
  }
}

// With several stages the search is not complete, and can find a place on a fuller plant that it missed before.
bool would_fit(planner::Planner& planner, const Chain& chain) {
  return chain.spec->stages.size() < 2 &&
         !std::holds_alternative<Refusal>(planner.plan(*chain.spec, {.explain = false}));
}

// None is left out that would fit, even in the room of lower priorities that have just come back.
void require_readmitted(const Scene& scene, const std::vector<ChainPtr>& revoked) {
  scene.world.run_for(kReadmittedWithin);
  for (const ChainPtr& was : revoked) {
    if (scene.status(was->id())->state != State::revoked || !was->spec->readmit) continue;
    planner::Planner planner = planning::planner_for(scene.record.tables());
    scene.world.require(!would_fit(planner, *was), "{} is not admitted again, though there is room", was->id());
    for (const ChainPtr& other : revoked) {
      if (other->spec->priority >= was->spec->priority) continue;
      for (const Holding& holding : scene.status(other->id())->grants) planner.release(*holding.grant);
    }
    scene.world.require(!would_fit(planner, *was), "a lower priority was admitted again instead of {}", was->id());
    scene.world.count("revoked chains that had no room to come back");
  }
}

void play_readmission(const Scene& scene) {
  World& world = scene.world;
  scene.clients.admit_steady_chains(kChainsToFill, [&](Spec& spec) {
    spec.readmit = world.percent(80);
    // What the others lack would be sought at the same time, and take some of the room.
    spec.standby = false;
    spec.protection = Protection::none;
  });
  world.run_for(kSecond);
  fail_a_part(scene);
  world.run_for(3 * kSecond);
  const auto revoked = [&] {
    return chains_where(scene, [](const Chain& one) { return one.state == State::revoked; });
  };
  if (const std::vector<ChainPtr> running = scene.steady_chains(); !running.empty()) {
    const std::vector<ChainPtr> waiting = revoked();
    scene.clients.ask({ledger::Decide{{ledger::Retire{world.any_of(running)->id()}}}});
    require_readmitted(scene, waiting);
  }
  if (world.percent(30)) scene.crash_all_controllers(200 * kMillisecond);
  scene.breakdowns.heal();
  const auto is_well = [&] { return scene.record.tables().closed_parts == 0 && scene.controllers.group.whole(); };
  world.require(world.run_until(15 * kSecond, is_well), "the plant does not recover");
  world.run_for(kReadmittedWithin);
  require_readmitted(scene, revoked());
}

}  // namespace

void play_changeovers(const Scene& scene) {
  scene.world.any_of(std::array{play_three_shifts, play_failure_in_between, play_failure_in_between, play_cancellation,
                                play_readmission})(scene);
}

}  // namespace hollowmere::simulation
