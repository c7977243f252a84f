#include "simulation/run.h"

#include "replica/havoc.h"
#include "replica/tally.h"
#include "simulation/clients.h"
#include "simulation/contest.h"
#include "simulation/delivery_reader.h"
#include "simulation/scenes.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kStorm = 5 * kSecond;

class Run {
 public:
  Run(World& world, std::uint32_t members, Layout layout)
      : world_(world), members_(members), plant_(std::make_shared<const Plant>(std::move(layout))) {}

  void start() {
    controllers_.group.start_all();
    await(3 * kSecond, "the first start");
    world_.run_for(100 * kMillisecond);  // agents give a new neighbour time, until they have heard it
  }

  // Some runs spare the plant or the controllers, since more can be promised then.
  void storm(bool timed) {
    if (timed) clients_.use_timed_changes();
    clients_.admit_steady_chains();
    clients_.rage(world_.spread(60 * kMillisecond, 240 * kMillisecond));
    if (world_.percent(90)) havoc_.rage(world_.spread(100 * kMillisecond, 1600 * kMillisecond));
    if (world_.percent(70)) breakdowns_.rage(world_.spread(500 * kMillisecond, 2 * kSecond));
    world_.after(world_.between(0, kStorm), [this] { backup_ = ledger::encode_tables(record_.tables()); });
    world_.run_for(kStorm);
  }

  void drill(Kind kind) {
    if (kind == Kind::contest) return Contest(world_, record_, clients_, breakdowns_, drill_).run();
    const Scene scene{world_, record_, controllers_, agents_, breakdowns_, clients_, drill_};
    if (kind == Kind::bad_link) return play_bad_link(scene);
    if (kind == Kind::regions) return play_regions(scene);
    if (kind == Kind::clocks) return play_clock_step(scene);
    if (kind == Kind::protection) return play_protection(scene);
    if (kind == Kind::changeovers) return play_changeovers(scene);
    clients_.admit_steady_chains(world_.percent(30) ? kChainsToFill : 8);
    if (world_.percent(30)) clients_.rage(world_.spread(60 * kMillisecond, 240 * kMillisecond));
    kind == Kind::rolling ? drill_.run_rolling() : drill_.run([this] { breakdowns_.strike_for_good(); });
  }

  void heal() {
    clients_.stop();
    delivery_reader_.stop();
    havoc_.heal();
    breakdowns_.heal();
    await(15 * kSecond, "healing");
    controllers_.require_equal_ledgers();
  }

  // With everything retired, the plant must be as good as new.
  void make_progress() {
    ledger::SetMode open;
    for (PartIndex part = 0; part < plant_->part_bound(); ++part) {
      if (plant_->has_part(part)) open.parts.push_back(part);
    }
    clients_.ask({open});
    ledger::Decide retire{.changeover = true};
    for (const ChainPtr& chain : record_.tables().sorted_chains())
      retire.steps.emplace_back(ledger::Retire{chain->id()});
    world_.require(!clients_.ask({retire}).refusal, "a retire is refused after healing");
    await(10 * kSecond, "the last retire");
    const controller::Reply reply =
        clients_.ask({ledger::Decide{{ledger::Put{modest_spec("last", clients_.next_serial())}}}}, true);
    const bool held_back =
        reply.refusal && reply.refusal->reason == Reason::path_unhealthy && record_.tables().closed_parts > 0;
    world_.require(held_back || (!reply.refusal && reply.results.at(0).status->state == State::running),
                   "an empty plant does not run a chain");
    await(kSecond, "the last admission");
  }

  void check_whole_history() {
    controllers_.require_equal_ledgers();
    clients_.require_refusals_stood();
    breakdowns_.require_no_lost_cycle();
    breakdowns_.require_each_cycle_counted_once();
  }

  // The agents run on with the old history's grants, and the other controllers return with its data.
  void restore() {
    world_.count("restores from a backup");
    Group& group = controllers_.group;
    for (Member member = 0; member < members_; ++member) group.crash(member);
    world_.run_for(world_.spread(kMillisecond, 2 * kSecond));
    ledger::Tables tables = ledger::decode_tables(backup_);
    ledger::begin_epoch(tables, 2, 1'000'000);
    record_.restore(tables);
    for (const ChainPtr& chain : tables.sorted_chains()) breakdowns_.excuse(chain->id());  // it recalls old failures
    group.seed(world_.below(members_), {Tally::kLineage.cluster, 2, 2}, bytes_of(ledger::encode_tables(tables)));
    group.start_all();
    await(5 * kSecond, "a restore");
    controllers_.require_equal_ledgers();
  }

  void count() { controllers_.count_all(); }

 private:
  // What keeps the cluster from being at rest, or nothing.
  std::string unrest() {
    const Group& group = controllers_.group;
    if (!group.whole()) return "the controllers have no common leader";
    for (Member member = 0; member < members_; ++member) {
      if (group[member].applied != record_.applied()) return fmt::format("controller {} lags", member);
    }
    if (!clients_.idle() || !controllers_.all_answered()) return "a request has no answer";
    const ledger::Tables& tables = record_.tables();
    for (PartIndex part = 0; part < plant_->part_bound(); ++part) {
      const Condition condition = tables.health[part].condition;
      if (plant_->has_part(part) && condition > Condition::held)
        return fmt::format("{} is {}", plant_->part_id(part), name_of(condition));
    }
    for (const ChainPtr& chain : tables.sorted_chains()) {
      const bool changing =
          std::ranges::any_of(chain->grants, [](const Holding& holding) { return holding.phase != Phase::active; });
      if (changing || chain->timed || (!chain->over() && chain->state != State::running))
        return fmt::format("{} has not settled", chain->id());
    }
    return agents_.mismatch(tables);
  }

  void await(Micros limit, std::string_view what) {
    const Micros end = world_.now() + limit;
    for (std::string why = unrest(); !why.empty(); why = unrest()) {
      world_.require(world_.now() < end, "no progress after {}: {}", what, why);
      world_.run_for(25 * kMillisecond);
    }
  }

  World& world_;
  std::uint32_t members_;
  std::string backup_;
  PlantPtr plant_;
  Record record_{world_, plant_};
  Controllers controllers_{world_, members_, plant_, record_};
  Agents agents_{world_, plant_, controllers_};
  Havoc havoc_{world_, controllers_.group};
  Breakdowns breakdowns_{world_, record_, controllers_, agents_};
  Clients clients_{world_, record_, controllers_, breakdowns_};
  Drill drill_{world_, controllers_, agents_, breakdowns_, clients_};
  DeliveryReader delivery_reader_{world_, controllers_};
};

Layout plant_for(World& world, Kind kind) {
  if (kind == Kind::contest) return Contest::plant(world);
  // A node with one link has one witness, whose word must get through.
  const unsigned second_links = kind != Kind::storm && kind != Kind::timed_storm && world.percent(50) ? 10 : 70;
  const bool ring = world.percent(70);
  return small_plant(world, {kind == Kind::regions ? 6U : 3U, ring, second_links});
}

}  // namespace

void run_cluster(World& world, std::uint32_t members, Kind kind) {
  const bool drill = kind != Kind::storm && kind != Kind::timed_storm;
  Run run(world, members, plant_for(world, kind));
  run.start();
  drill ? run.drill(kind) : run.storm(kind == Kind::timed_storm);
  run.heal();
  run.make_progress();
  run.check_whole_history();
  if (!drill && world.percent(15)) {
    run.restore();
    run.make_progress();
  }
  run.count();
}

}  // namespace hollowmere::simulation
