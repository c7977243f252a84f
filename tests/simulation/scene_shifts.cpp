#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

// Until the last old frame is due, and the ledger has said so.
constexpr Micros kAfterSwitch = 400 * kMillisecond;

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
  const auto fresh = [&](std::string id) { return scene.clients.random_spec(std::move(id)); };
  for (const ChainPtr& chain : scene.steady_chains()) {
    const std::uint32_t draw = retires_all ? 0 : world.below(5);
    if (draw == 0) send(ledger::Retire{chain->id()});
    if (draw == 1) put(fresh(chain->id()));
    if (draw == 2 || draw == 3) put(*scene.clients.edited_spec(*chain->spec));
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

}  // namespace

// Every chain begins, changes and ends at a set time, so the number of frames that the sources release is known
// exactly. One too many or too few at any switch would show.
void play_three_shifts(const Scene& scene) {
  World& world = scene.world;
  // A second copy, or a repair's overlap, would release some frames twice.
  const auto single = [](Spec& spec) {
    spec.standby = false;
    spec.protection = Protection::none;
    spec.survival_us.reset();
    for (Stage& stage : spec.stages) stage.startup_us /= 10;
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

}  // namespace hollowmere::simulation
