#include "simulation/run.h"

#include <fstream>

#include "healing/healing.h"
#include "job_pool/mirror.h"
#include "ledger/failures/drained_hosts.h"
#include "replica/tally.h"
#include "simulation/accounting.h"
#include "simulation/booked_times.h"
#include "simulation/change_rules.h"
#include "simulation/contest.h"
#include "simulation/conveyors.h"
#include "simulation/delivery_reader.h"
#include "simulation/marked_frames.h"
#include "simulation/miss_rules.h"
#include "simulation/passive_plant.h"
#include "simulation/repair_rules.h"
#include "simulation/scenes.h"
#include "simulation/storm.h"
#include "simulation/zoned_plant.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kStorm = 5 * kSecond;
constexpr Micros kProtectedAgainWithin = 1'100 * kMillisecond;
constexpr Micros kAbortsWithin = 60 * kSecond;  // of a change's first good result
// What the drills and scenes have.
constexpr Features kPlain = range_of(Feature::protection, Feature::frame_rate) |
                            range_of(Feature::move, Feature::changeover) |
                            range_of(Feature::make_room, Feature::plant_change);

bool fits(planner::Planner& planner, const Spec& spec) {
  return !std::holds_alternative<Refusal>(planner.plan(spec, {.explain = false}));
}

// A change that is made in any case stays on trial while its graph lacks the end that an untested program leads to.
// `left_out` requires that there is no room for that end.
bool cannot_be_tried(const Chain& chain) {
  const Candidate* own = chain.immediate();
  return own != nullptr && own->state == ChangeState::trial && !chain.without.empty() && untested_of(chain) != 0 &&
         chain.grants.front().checklist.idle == chain.grants.front().checklist.untested;
}

class Run {
 public:
  Run(World& world, Mix& mix, std::uint32_t members, Layout layout)
      : world_(world), mix_(mix), members_(members), plant_(std::make_shared<const Plant>(std::move(layout))) {}

  void start(const repair::Sizes& repair_sizes) {
    controllers_.set_repair_sizes(repair_sizes);
    controllers_.group.start_all();
    if (mix_.trigger_seed) conveyors_.start();
    await(6 * kSecond, "the first start");
    world_.run_for(100 * kMillisecond);  // agents give a new neighbour time, until they have heard it
  }

  void storm() {
    for (const Feature feature : {Feature::ring, Feature::daisy_chain, Feature::tree, Feature::full_plant,
                                  Feature::slow_handshakes, Feature::busy_controllers, Feature::busy_agents}) {
      if (mix_.has(feature)) mix_.note_lasting(feature);
    }
    clients_.admit_steady_chains(mix_.has(Feature::full_plant) ? 25 : 6);
    clients_.rage(world_.spread(80 * kMillisecond, 600 * kMillisecond));
    storm_.rage();
    if (mix_.has(Feature::restore)) world_.after(world_.between(0, kStorm), [this] { back_up(); });
    world_.run_for(kStorm);
  }

  void drill(Kind kind) {
    if (kind == Kind::contest) return Contest(world_, record_, clients_, breakdowns_, drill_).run();
    const Scene scene{world_, record_, controllers_, agents_, breakdowns_, clients_, drill_};
    if (kind == Kind::bad_link) return play_bad_link(scene);
    if (kind == Kind::regions) return play_regions(scene);
    if (kind == Kind::clocks) return play_clock_step(scene);
    if (kind == Kind::shifts) return play_three_shifts(scene);
    if (kind == Kind::attrition) return play_attrition(scene);
    if (kind == Kind::readmissions) return play_readmissions(scene);
    if (kind == Kind::waiting_moves) return play_waiting_moves(scene);
    if (kind == Kind::haste) return play_haste(scene);
    if (kind == Kind::dark_zone) return play_dark_zone(scene);
    clients_.admit_steady_chains(world_.percent(30) ? kChainsToFill : 8);
    if (world_.percent(30)) clients_.rage(world_.spread(60 * kMillisecond, 240 * kMillisecond));
    kind == Kind::rolling ? drill_.run_rolling() : drill_.run([this] { breakdowns_.strike_for_good(); });
  }

  void heal() {
    const World::Aside aside(world_, world_.chance_for("healing"));
    const bool waits_for_healing = world_.percent(50);
    clients_.stop();
    delivery_reader_.stop();
    storm_.end();
    havoc_.heal();
    breakdowns_.heal();
    agents_.programs.start_lines();
    if (mix_.has(Feature::broken_model)) {
      world_.run_for(2 * kSecond);  // so that the trials which waited for a frame meet the broken model
      agents_.programs.mend_broken_models();
    }
    await(15 * kSecond, "healing");
    for (const ChainPtr& chain : record_.tables().sorted_chains()) {
      if (chain->change_id() != 0 && is_left_revoked(*chain, *record_.find_change(chain->change_id())))
        world_.count("excused: a revoked chain whose change waits for an operator");
    }
    controllers_.require_equal_ledgers();
    require_readmitted();
    if (waits_for_healing) require_healing_to_end();
    clients_.cancel_distant_changes();
  }

  // With everything retired, the plant must be as good as new.
  void make_progress() {
    const World::Aside aside(world_, world_.chance_for("progress"));
    ledger::SetMode open;
    for (PartIndex part = 0; part < plant_->part_bound(); ++part) {
      if (plant_->has_part(part)) open.parts.push_back(part);
    }
    clients_.ask({open});
    require_protected_again();
    retire_all_but("");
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
    agents_.programs.states.require_one_line(record_, breakdowns_);
    agents_.programs.parts.require_accounted_for();
    change_rules_.require_frames_of_specs_in_force();
    breakdowns_.require_each_cycle_counted_once();
    outages_.require_no_lost_cycle();
    require_frames_accounted_for(world_, record_, agents_.programs, breakdowns_);
  }

  // The agents run on with the old history's grants, and the other controllers return with its data.
  void restore() {
    const World::Aside aside(world_, world_.chance_for("restore"));
    world_.count("restores from a backup");
    Group& group = controllers_.group;
    for (Member member = 0; member < members_; ++member) group.crash(member);
    world_.run_for(world_.spread(kMillisecond, 2 * kSecond));
    ledger::Tables tables = ledger::decode_tables(backup_);
    ledger::begin_epoch(tables, 2, 1'000'000);
    record_.restore(tables);
    group.seed(world_.below(members_), {Tally::kLineage.cluster, 2, 2}, bytes_of(ledger::encode_tables(tables)));
    group.start_all();
    breakdowns_.note_restore();
    await(10 * kSecond, "a restore");
    agents_.programs.states.require_no_old_state();
    controllers_.require_equal_ledgers();
  }

  void keep_log(const std::filesystem::path& file) const {
    std::ofstream(file) << record_.recorded_as(file.filename());
  }
  void check_misses() { require_true_misses(world_, controllers_, agents_, breakdowns_); }
  void count() { controllers_.count_all(); }

 private:
  void back_up() {
    mix_.note(Feature::restore);
    backup_ = ledger::encode_tables(record_.tables());
  }

  void retire_all_but(const std::string& spared) {
    ledger::Decide retire{.changeover = true};
    for (const ChainPtr& chain : record_.tables().sorted_chains()) {
      if (chain->id() != spared) retire.steps.emplace_back(ledger::Retire{chain->id()});
    }
    world_.require(!clients_.ask({retire}).refusal, "a retire is refused after healing");
  }

  // Says which chain has room and is out, though it has asked to come back, or is a graph that lacks an end. Empty if
  // there is none.
  [[nodiscard]] std::string left_out() const {
    std::optional<planner::Planner> planner;
    for (const ChainPtr& chain : record_.tables().sorted_chains()) {
      const SpecPtr& spec = chain->committed().spec;
      const bool is_out = (spec->readmit && chain->state == State::revoked) || waits_for_free_room(*chain);
      const auto is_installing = [](const Holding& holding) { return holding.phase == Phase::installing; };
      if (!is_out && (chain->without.empty() || std::ranges::any_of(chain->grants, is_installing))) continue;
      if (is_out && ledger::drained_host_of(record_.tables(), *spec)) {
        world_.count("revoked chains that waited for a drained host");
        continue;
      }
      if (!planner) planner = job_pool::planner_for(record_.tables());
      // During a trial, the end is lacked by the new spec.
      if (fits(*planner, is_out ? *spec : *chain->leading().spec))
        return fmt::format("{} is not {} again", chain->id(), is_out ? "admitted" : "whole");
      world_.count(is_out ? "revoked chains that had no room to come back" : "graphs that had no room for an end");
    }
    return {};
  }

  void require_readmitted() {
    const Micros end = world_.now() + kReadmittedWithin;
    for (std::string what = left_out(); !what.empty(); what = left_out()) {
      world_.require(world_.now() < end, "{}, though there is room", what);
      world_.run_for(250 * kMillisecond);
    }
  }

  // No grant is made for longer than any of healing's own waits, unless a failure has only just been.
  void require_healing_to_end() {
    const auto is_worn = [](const ChainPtr& chain) { return !chain->home.empty(); };
    const Micros end = world_.now() + 30 * kSecond;
    while (std::ranges::any_of(record_.tables().sorted_chains(), is_worn)) {
      const GrantId next = record_.tables().next_grant;
      if (!world_.run_until(healing::kWaitToRestore + kSecond, [&] { return record_.tables().next_grant != next; }))
        break;
      world_.require(world_.now() < end, "healing does not come to an end");
    }
    await(15 * kSecond, "the last move");
  }

  // One that lacks some of its protection gets the plant to itself. It keeps its grant, which a change of the plant
  // may have left with no way beside it.
  void require_protected_again() {
    const std::vector<ChainPtr> chains = record_.tables().sorted_chains();
    const auto lacking = std::ranges::find_if(chains, &Chain::protection_missing);
    if (lacking == chains.end() || record_.tables().closed_parts > 0 || record_.tables().plant_version > 1) return;
    const Spec& spec = *(*lacking)->spec;
    planner::Planner alone(record_.tables().plant);
    alone.set_attached(record_.tables().programs);
    if (!fits(alone, spec)) return;
    retire_all_but(spec.id);
    const auto is_protected = [&] { return !record_.status_at(spec.id, record_.revision())->protection_missing; };
    // A link that was mended a moment ago may be judged only now. The time runs from when it is open again.
    const auto is_open = [&] { return record_.tables().closed_parts == 0; };
    const Micros limit = kProtectedAgainWithin + startup_of(spec);
    if (!world_.run_until(limit, is_protected) && !is_open() && world_.run_until(30 * kSecond, is_open))
      world_.run_until(limit, is_protected);
    world_.require(is_protected(), "{} is not protected again, though the plant is empty", spec.id);
    world_.count("chains protected again when there was room");
  }

  // A failure that cannot abort its change leaves that to an operator, since nothing untried is committed.
  [[nodiscard]] bool is_left_revoked(const Chain& chain, const ledger::Change& change) const {
    const bool is_too_late =
        change.first_result_us != 0 && change.first_result_us + kAbortsWithin <= record_.plant_now();
    return chain.state == State::revoked && change.reason && (change.interrupts || is_too_late) &&
           change.state == ChangeState::trial;
  }

  // What keeps the cluster from being at rest, or nothing.
  std::string unrest() {
    const Group& group = controllers_.group;
    if (!group.whole()) return "the controllers have no common leader";
    for (Member member = 0; member < members_; ++member) {
      if (group[member].applied != record_.applied()) return fmt::format("controller {} lags", member);
    }
    const ledger::Tables& tables = record_.tables();
    for (PartIndex part = 0; part < plant_->part_bound(); ++part) {
      const Condition condition = tables.health[part].condition;
      if (plant_->has_part(part) && condition > Condition::held)
        return fmt::format("{} is {}", plant_->part_id(part), name_of(condition));
    }
    if (std::ranges::count(tables.bad_ways, Condition::degraded, &ledger::BadWay::condition) > 0)
      return "a way is degraded";
    for (const ChainPtr& chain : tables.sorted_chains()) {
      const bool changing =
          std::ranges::any_of(chain->grants, [](const Holding& holding) { return holding.phase != Phase::active; });
      if (changing || !chain->unconfirmed.empty() ||
          (!chain->over() && !chain->is_waiting() && !waits_for_free_room(*chain) && !cannot_be_tried(*chain) &&
           chain->state != State::running))
        return fmt::format("{} has not settled", chain->id());
    }
    for (const ledger::ChangePtr& change : record_.open_changes()) {
      const auto needs_attention = [&](const std::string& id) {
        const ChainPtr chain = record_.status_at(id, record_.revision());
        return chain && chain->change_id() == change->id &&
               (cannot_be_tried(*chain) || is_left_revoked(*chain, *change));
      };
      if (std::ranges::any_of(change->chains, needs_attention)) continue;
      if (change->state > ChangeState::armed || !change->at ||
          change->at->plant_us < record_.plant_now() + 60 * kSecond)
        return fmt::format("change {} of {} is {}", change->id, fmt::join(change->chains, " "), name_of(change->state));
    }
    if (const std::string request = clients_.unanswered(); !request.empty()) return request + " has no answer";
    if (!controllers_.all_answered()) return "an attempt has no answer";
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
  Mix& mix_;
  std::uint32_t members_;
  std::string backup_;
  PlantPtr plant_;
  Record record_{world_, mix_, plant_};
  Controllers controllers_{world_, mix_, members_, plant_, record_};
  Agents agents_{world_, mix_, plant_, controllers_};
  Havoc havoc_{world_, controllers_.group};
  Breakdowns breakdowns_{world_, mix_, record_, controllers_, agents_};
  Outages outages_{world_, mix_, record_, agents_, breakdowns_};
  MarkedFrames marked_frames_{world_, record_, agents_};
  BookedTimes booked_times_{world_, record_, agents_, breakdowns_};
  ChangeRules change_rules_{world_, record_, agents_.programs, breakdowns_};
  RepairRules repair_rules_{world_, record_, breakdowns_};
  Clients clients_{world_, mix_, record_, controllers_, agents_.programs, outages_};
  Storm storm_{world_, mix_, record_, controllers_, agents_.programs, breakdowns_, havoc_};
  Conveyors conveyors_{world_, record_, agents_};
  Drill drill_{world_, controllers_, agents_, breakdowns_, clients_};
  DeliveryReader delivery_reader_{world_, controllers_};
};

Features features_of(World& world, Kind kind) {
  Features features = kPlain | (kind == Kind::attrition ? bit_of(Feature::attached) : 0);
  for (const Feature more : {Feature::attached, Feature::batches, Feature::graphs})
    features |= kind == Kind::dark_zone && world.percent(35) ? bit_of(more) : 0;
  return features;
}

Layout plant_for(World& world, const Mix& mix, Kind kind) {
  if (kind == Kind::contest) return Contest::plant(world);
  // A node with one link has one witness, whose word must get through.
  const unsigned second_links = world.percent(kind == Kind::mix ? 25 : 50) ? 10 : 70;
  const Feature topology = kind == Kind::mix   ? mix.any_of(kShapes)
                           : world.percent(70) ? Feature::ring
                                               : Feature::daisy_chain;
  const NodeIndex cells = kind == Kind::regions ? 6 : kind == Kind::dark_zone ? 5 : topology == Feature::tree ? 4 : 3;
  return small_plant(world, {cells, topology, second_links});
}

}  // namespace

Meetings run_cluster(World& world, std::uint32_t members, Kind kind, const Choice& choice,
                     const std::filesystem::path& keep_log_as) {
  world.keeps_its_scene = true;
  const Features features = kind == Kind::mix ? draw_features(world) : features_of(world, kind);
  Mix mix(world, (features | choice.with) & ~choice.without, choice.with);
  mix.state_seed = choice.state_seed;
  mix.trigger_seed = choice.trigger_seed;
  Layout layout = plant_for(world, mix, kind);
  if (choice.zone_seed) layout = with_zones(std::move(layout), *choice.zone_seed);
  mix.has_zones = choice.zone_seed.has_value();
  if (choice.passive_seed) layout = with_passive_switches(std::move(layout), *choice.passive_seed);
  if (kind == Kind::contest) Contest::spare_the_devices(layout);
  Run run(world, mix, members, layout);
  run.start(choice.repair_sizes);
  kind == Kind::mix ? run.storm() : run.drill(kind);
  run.heal();
  run.make_progress();
  run.check_whole_history();
  if (!keep_log_as.empty()) run.keep_log(keep_log_as);
  if (mix.has(Feature::restore)) {
    run.restore();
    run.make_progress();
  } else {
    run.check_misses();
  }
  run.count();
  return mix.meetings();
}

}  // namespace hollowmere::simulation
