#include <array>

#include "ledger/changes/change.h"
#include "simulation/scenes.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

constexpr std::array kIds{"c0", "c1", "c2", "c3", "c4"};
constexpr Micros kLasts = 8 * kSecond;
constexpr Micros kLongestPause = 100 * kMillisecond;

// One round: some changes of every chain, and a breakdown.
class Haste {
 public:
  explicit Haste(const Scene& scene) : scene_(scene), world_(scene.world) {}

  void play() {
    const World::Aside aside(world_);
    if (world_.percent(8)) set_times();
    for (Micros left = world_.between(1, 3); left > 0; --left) {
      if (world_.percent(5)) delay_the_news();
      change();
      pause();
    }
    if (world_.percent(80)) break_down();
    if (world_.percent(30)) change();
    world_.run_until(2 * kSecond, [&] { return scene_.breakdowns.present().empty(); });
    if (!drained_.empty()) scene_.clients.send({ledger::SetMode{drained_, Mode::open}});
    world_.run_for(world_.spread(20 * kMillisecond, 2 * kLongestPause));
  }

 private:
  // Mostly of a protected chain that is changing. Null if there is none.
  const Holding* any_grant() {
    const World::Aside aside(world_);
    using Lot = std::pair<std::string, const Holding*>;
    std::vector<Lot> lots;
    for (const ChainPtr& chain : scene_.record.tables().sorted_chains()) {
      const bool is_changing = chain->changed_us + kLongestPause > scene_.record.plant_now();
      const std::size_t weight = !is_changing ? 1 : chain->spec->protection == Protection::none ? 5 : 25;
      for (std::size_t lot = 0; lot < weight * chain->grants.size(); ++lot)
        lots.emplace_back(fmt::format("{} {}", chain->id(), lot), &chain->grants[lot / weight]);
    }
    return lots.empty() ? nullptr : world_.any_by_name(lots, &Lot::first).second;
  }

  ledger::Step step_for(const std::string& id) {
    const World::Aside aside(world_);
    const ChainPtr chain = scene_.status(id);
    if (!chain || chain->over()) return ledger::Put{std::make_shared<const Spec>(scene_.clients.random_spec(id))};
    return world_.percent(10) ? ledger::Step(ledger::Retire{id})
                              : ledger::Put{scene_.clients.edited_spec(*chain->spec)};
  }

  void change() {
    const World::Aside aside(world_);
    for (const char* id : kIds) {
      if (world_.percent(50)) scene_.clients.send({ledger::Decide{{step_for(id)}}});
    }
    if (const Holding* holding = world_.percent(60) ? any_grant() : nullptr) {
      drained_.push_back(part_of(world_.any_of(holding->grant->hops).resource));
      const bool may_unprotect = world_.chance_for("kind of drain").percent(30);
      scene_.clients.send(
          {ledger::SetMode{{drained_.back()}, may_unprotect ? Mode::draining_unprotected : Mode::draining}});
    }
  }

  // The rest of the round comes just before their instant, or just after.
  void set_times() {
    const Instant at = scene_.clients.instant_in(ledger::kLeastNotice + kLongestPause);
    for (const char* id : kIds)
      scene_.clients.send({ledger::Decide{.steps = {step_for(id)}, .changeover = true, .at = at}});
    world_.run_for(at.plant_us - scene_.record.plant_now() - world_.spread(kMillisecond, 2 * kLongestPause));
  }

  // Sometimes from the next revision, as when a grant has loaded.
  void pause() {
    world_.run_for(world_.spread(kMillisecond, 10 * kMillisecond));
    const Revision revision = scene_.record.revision();
    if (world_.percent(30)) world_.run_until(3 * kLongestPause, [&] { return scene_.record.revision() != revision; });
    world_.run_for(world_.spread(100, kLongestPause));
  }

  void delay_the_news() {
    const Micros lasts = world_.spread(20 * kMillisecond, 1'200 * kMillisecond);
    if (world_.percent(80)) return scene_.breakdowns.strike(Kind::cut_management, any_grant(), lasts);
    change();
    world_.run_for(world_.spread(100, 10 * kMillisecond));
    scene_.crash_all_controllers(lasts);
  }

  void break_down() {
    const Kind kind =
        world_.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_node, Kind::silence_link, Kind::one_way});
    scene_.breakdowns.strike(kind, any_grant(),
                             world_.spread(20 * kMillisecond, world_.percent(20) ? 2 * kSecond : 300 * kMillisecond));
    world_.run_for(world_.spread(kMillisecond, kLongestPause));
  }

  const Scene& scene_;
  World& world_;
  std::vector<PartIndex> drained_;
};

}  // namespace

void play_haste(const Scene& scene) {
  for (const Micros end = scene.world.now() + kLasts; scene.world.now() < end;) Haste(scene).play();
}

}  // namespace hollowmere::simulation
