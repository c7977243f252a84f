#include "changes/shop.h"

#include <algorithm>

#include "admission/plan_request.h"
#include "admission/plant_change.h"
#include "changes/shop_rules.h"
#include "job_pool/mirror.h"
#include "model/timers.h"
#include "repair/queue.h"
#include "support/small_plant.h"

namespace hollowmere::sequences {
namespace {

using namespace hollowmere::testing;
using ledger::Command;

constexpr NodeIndex kSecondCamera = 6;
constexpr NodeIndex kHost = 7;
constexpr std::array kEdges{kEdgeA, kEdgeB, kEdgeC};
constexpr std::array kModels{"old", "new", "large", "quick"};
constexpr int kMostTurns = 100;  // of a loop that must end by itself

Layout layout_for_two_lines() {
  Layout layout = small_layout();
  layout.nodes.push_back({"cam-2"});
  layout.nodes.push_back({"host", NodeKind::edge, "", 1});
  for (const NodeIndex node : {kSecondCamera, kHost})
    layout.links.push_back({"to-" + layout.nodes[node].id, node, kSwitch, 1'000, 1, 125'000});
  return layout;
}

Spec line(const std::string& id, const char* model, std::int32_t wcet_us, std::vector<NodeIndex> on) {
  Spec spec = chain_spec(id, wcet_us);
  spec.source = id == "a" ? kCamera : kSecondCamera;
  spec.attached = id == "a";
  spec.stages[0].program = model;
  spec.stages[0].on = std::move(on);
  return spec;
}

// Each edge node has one lane. "a" is attached, and begins on the first node, and "b" on the second.
Scene tight_scene() {
  Scene scene{"tight", layout_for_two_lines()};
  Spec urgent = line("a", "old", 4'000, {kEdgeA, kEdgeC});
  urgent.priority = 9;
  Spec quick = line("a", "quick", 4'000, {kEdgeA});  // with another period, it cannot share the chain's own slots
  quick.period_us /= 2;
  scene.specs[0] = {{"old", share(line("a", "old", 4'000, {kEdgeA, kEdgeC}))},
                    {"new", share(line("a", "new", 4'000, {kEdgeA, kEdgeC}))},
                    {"large", share(line("a", "large", 7'000, {kEdgeB}))},
                    {"quick", share(quick)},
                    {"urgent", share(urgent)}};
  scene.specs[1] = {{"old", share(line("b", "old", 6'000, {kEdgeB}))},
                    {"new", share(line("b", "new", 5'000, {kEdgeC}))},
                    {"other", share(line("b", "new", 7'000, {kEdgeB, kEdgeC}))}};
  return scene;
}

// The switch is passive. "b" has a hosted camera, and is protected until its new spec gives that up.
Scene hosted_scene() {
  Scene scene = tight_scene();
  scene.name = "hosted";
  scene.layout.nodes[kSwitch].passive = true;
  scene.layout.nodes[kSwitch].buffer_bytes = 10'000'000;
  scene.layout.nodes[kSecondCamera].hosts = {kHost};
  Spec spec = line("b", "old", 4'000, {kEdgeA, kEdgeB, kEdgeC});
  scene.specs[1]["new"] = share(spec);
  spec.protection = Protection::edge;
  scene.specs[1]["old"] = share(spec);
  return scene;
}

// Both are attached, so neither's room is taken without `interrupt`, and each has its own trial.
Scene attached_scene() {
  Scene scene = tight_scene();
  scene.name = "attached";
  for (auto& [name, spec] : scene.specs[1]) {
    Spec real = *spec;
    real.attached = true;
    spec = share(real);
  }
  scene.specs[0]["large"] = share(line("a", "large", 7'000, {kEdgeC}));
  return scene;
}

ledger::Tables first_tables(const Scene& scene) {
  ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(scene.layout), 1, true);
  AttachedPrograms programs;
  for (std::size_t chain = 0; chain < kChains.size(); ++chain) {
    const Spec& spec = *scene.specs[chain].at("old");
    if (!spec.attached) continue;
    programs.set({spec.source, ProgramRole::source, spec.id, 1});
    programs.set({spec.sink, ProgramRole::sink, spec.id, 1});
  }
  for (const NodeIndex edge : kEdges) {
    for (const char* model : kModels) programs.set({edge, ProgramRole::stage, model, 4});
  }
  tables.programs = std::make_shared<const AttachedPrograms>(std::move(programs));
  return tables;
}

// The archives of a frozen copy share their last pages with the original.
ledger::Tables copy_of(ledger::Ledger& ledger) {
  ledger::Tables tables = ledger.frozen_tables();
  tables.retired.thaw();
  tables.decisions.thaw();
  tables.last_statuses = {};
  return tables;
}

ledger::SetHealth verdict_on(NodeIndex edge, Condition condition, Micros since_us) {
  return {{{node_part(edge), condition, since_us}, {link_part(link_to(edge)), condition, since_us}}};
}

}  // namespace

std::vector<Scene> scenes() { return {tight_scene(), hosted_scene(), attached_scene()}; }

Shop::Shop(const Scene& scene) : scene_(scene), ledger_(first_tables(scene)) {
  advance(10 * kSecond);
  apply({ledger::SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
  require(ask({{"old", ""}}), "the scene cannot be set up");
  apply({ledger::SetMode{{node_part(kEdgeC)}, Mode::open}});
  require(ask({{"", "old"}}), "the scene cannot be set up");
  catch_up();
  for (std::size_t chain = 0; chain < kChains.size(); ++chain) send_frames(chain, Finding::passed);
  catch_up();
  story_ = {};
  is_set_up_ = true;
}

Shop::Shop(Shop& other, bool reloads)
    : scene_(other.scene_),
      ledger_(reloads ? ledger::decode_tables(ledger::encode_tables(other.ledger_.tables())) : copy_of(other.ledger_)),
      story_(other.story_),
      is_set_up_(true) {}

ledger::Outcome Shop::apply(const Command& command) {
  ledger::Outcome outcome = ledger_.apply(command);
  // A request is checked once the story knows of it.
  if (std::holds_alternative<ledger::Decide>(command.action)) return outcome;
  const std::vector<ledger::StatusChange> changes = ledger_.take_changes();
  if (is_set_up_) check_entry(scene_, ledger_, changes, std::holds_alternative<ledger::Cancel>(command.action), story_);
  unrepaired_.insert(unrepaired_.end(), changes.begin(), changes.end());
  return outcome;
}

void Shop::advance(Micros time_us) {
  ledger_.advance(time_us);
  const std::vector<ledger::StatusChange> changes = ledger_.take_changes();
  if (is_set_up_) check_entry(scene_, ledger_, changes, false, story_);
}

bool Shop::ask(const Order& order) {
  admission::Request request{.explain = false};
  ledger::Decide& decide = request.decide;
  for (std::size_t chain = 0; chain < kChains.size(); ++chain) {
    const std::string& wish = order.wishes[chain];
    if (wish == "retire") {
      decide.steps.emplace_back(ledger::Retire{kChains[chain]});
    } else if (!wish.empty()) {
      decide.steps.emplace_back(ledger::Put{.spec = scene_.specs[chain].at(wish), .interrupt = order.interrupts});
    }
  }
  decide.changeover = decide.steps.size() > 1;
  if (order.is_timed) decide.at = kSetTime;
  if (order.is_timed && ledger_.tables().time_us >= kSetTime.plant_us) return false;
  admission::read_ledger(ledger_, request);
  if (!ledger_.conflict_of(decide)) {
    planner::Planner planner = job_pool::planner_for(ledger_.tables());
    job_pool::Progress progress;
    admission::plan_request(planner, request, progress);
  }
  const Revision before = ledger_.tables().revision;
  const ledger::Outcome outcome = apply({decide});
  require(!outcome.again || outcome.waits, "the ledger does not take a plan that was made for it as it stands");
  const bool has_effect = ledger_.tables().revision != before;
  require(!has_effect || !(outcome.refusal || outcome.again), "a refusal has changed something");
  if (!has_effect) return false;
  story_.asked.push_back({order, outcome.changes.at(0), ledger_.tables().time_us >= kSetTime.plant_us});
  const std::vector<ledger::StatusChange> changes = ledger_.take_changes();
  if (is_set_up_) check_entry(scene_, ledger_, changes, true, story_);
  return true;
}

bool Shop::cancel(bool is_timed) {
  for (const char* id : kChains) {
    const ChainPtr chain = ledger_.find(id);
    if (is_timed ? !chain->timed : chain->immediate() == nullptr) continue;
    return !apply({ledger::Cancel{.change = is_timed ? chain->next().change : chain->immediate()->change}}).refusal;
  }
  return false;
}

bool Shop::commit() {
  for (const char* id : kChains) {
    const ChainPtr chain = ledger_.find(id);
    if (chain->immediate() == nullptr || chain->immediate()->state != ChangeState::trial) continue;
    story_.has_waiver = true;
    return !apply({ledger::Commit{chain->immediate()->change}}).refusal;
  }
  return false;
}

// On each grant that has the camera now.
bool Shop::send_frames(std::size_t chain, Finding finding) {
  const std::string id = kChains[chain];
  const Revision before = ledger_.tables().revision;
  const Micros now_us = ledger_.tables().time_us;
  for (const ChainPtr status = ledger_.find(id); const Holding& one : status->grants) {
    const bool is_due = !one.is_held && one.from_us <= now_us && (one.until_us == 0 || now_us < one.until_us);
    if (!is_due || !one.is_reported || one.phase == Phase::draining) continue;
    if (finding == Finding::passed) story_.answered.insert(id + one.spec->stages[0].program);
    for (const Check check : entries_of(one.checklist.untested)) {
      if (finding == Finding::passed || check.kind == Check::stage)
        apply({ledger::Checked{id, one.id, check, finding, "it is broken"}});
    }
  }
  return ledger_.tables().revision != before;
}

bool Shop::reach_set_time() {
  if (ledger_.instants().empty()) return false;
  advance(kSetTime.plant_us);
  return true;
}

bool Shop::pass_a_minute() {
  const Micros now_us = ledger_.tables().time_us;
  const auto has_had_a_result = [&](const Story::Asked& asked) {
    const ledger::ChangePtr change = ledger_.find_change(asked.change);
    return change->is_open() && change->first_result_us != 0 && change->aborts_on_failure(now_us);
  };
  if (std::ranges::none_of(story_.asked, has_had_a_result)) return false;
  advance(now_us + ledger::kAbortWithin);
  return true;
}

std::optional<NodeIndex> Shop::node_of(std::size_t chain) const {
  const ChainPtr status = ledger_.find(kChains[chain]);
  for (const Holding& holding : status->leading().grants) {
    for (const Hop& hop : holding.grant->hops) {
      if (!is_link_resource(hop.resource) && ledger_.tables().health[part_of(hop.resource)].takes_grants())
        return index_of_resource(hop.resource);
    }
  }
  return std::nullopt;
}

bool Shop::fail_node_of(std::size_t chain) {
  const std::optional<NodeIndex> node = node_of(chain);
  if (!node) return false;
  story_.has_trouble = true;
  apply({verdict_on(*node, Condition::failed, ledger_.tables().time_us - micros(timers::kFailAfter))});
  return true;
}

bool Shop::drain_node_of(std::size_t chain) {
  const std::optional<NodeIndex> node = node_of(chain);
  if (!node) return false;
  story_.has_trouble = true;
  return !apply({ledger::SetMode{{node_part(*node)}, Mode::draining}}).refusal;
}

bool Shop::mend_plant() {
  bool has_effect = false;
  for (const NodeIndex edge : kEdges) {
    if (ledger_.tables().health[node_part(edge)].takes_grants()) continue;
    has_effect = true;
    apply({verdict_on(edge, Condition::healthy, ledger_.tables().time_us)});
    apply({ledger::SetMode{{node_part(edge)}, Mode::open}});
  }
  return has_effect;
}

bool Shop::change_plant(void (*alter)(Layout&)) {
  if (ledger_.tables().plant_version > 1) return false;
  Layout wanted = scene_.layout;
  alter(wanted);
  const auto answer = admission::change_plant(ledger_.tables(), wanted);
  if (std::holds_alternative<RefusalPtr>(answer)) return false;
  story_.has_trouble = true;
  require(!apply({std::get<ledger::SetPlant>(answer)}).refusal, "the ledger does not take a plant that was checked");
  return true;
}

// As a leader that has just been elected.
void Shop::repair() {
  const auto has_a_need = [&](const char* id) {
    const ChainPtr chain = ledger_.find(id);
    return chain && ledger::need_of(ledger_.tables(), *chain);
  };
  if (std::ranges::none_of(kChains, has_a_need)) return;
  repair::Queue queue(0, false);
  for (const ChainPtr& chain : ledger_.tables().sorted_chains()) queue.on_change(ledger_.tables(), *chain);
  for (int turn = 0; const std::shared_ptr<repair::Round> round = queue.next_round(ledger_, HostTime()); ++turn) {
    require(turn < kMostTurns, "repairs have no end");
    planner::Planner planner = job_pool::planner_for(ledger_.tables());
    const ledger::View view = ledger_.view();
    job_pool::Progress progress;
    job_pool::Workspace workspace{planner, view, progress};
    round->plan(workspace);
    unrepaired_.clear();
    const bool waits = apply({round->take_command()}).waits;
    for (const ledger::StatusChange& change : unrepaired_) queue.on_change(ledger_.tables(), *change.after);
    queue.on_round(ledger_, *round, waits, HostTime());
  }
}

void Shop::report_all() {
  for (const ChainPtr& chain : ledger_.tables().sorted_chains()) {
    for (const Holding& one : chain->grants) {
      const auto is_dead = [&](PartIndex part) { return is_silent(ledger_.tables().health[part].condition); };
      if (one.phase != Phase::installing || any_part(ledger_.plant(), *one.grant, is_dead)) continue;
      const Micros first_us = Cycles(*one.grant).first_release(one.grant->release_us, ledger_.tables().time_us);
      apply({ledger::Started{chain->id(), one.id, first_us}});
    }
  }
  for (const ChainPtr& chain : ledger_.unconfirmed_chains())
    apply({ledger::Confirm{chain->id(), chain->order, chain->unconfirmed}});
}

void Shop::catch_up() {
  for (int turn = 0;; ++turn) {
    require(turn < kMostTurns, "the ledger does not come to rest");
    const Revision before = ledger_.tables().revision;
    report_all();
    if (ledger_.tables().revision == before) repair();
    if (ledger_.tables().revision != before) continue;
    const Micros now_us = ledger_.tables().time_us;
    Micros next_us = ledger_.next_expiry();
    for (const ChainPtr& chain : ledger_.tables().sorted_chains()) {
      for (const Holding& holding : chain->grants) {
        if (holding.from_us > now_us) next_us = std::min(next_us, holding.from_us);
      }
    }
    if (next_us > now_us + micros(timers::kPromise)) return;
    advance(next_us);
  }
}

void Shop::come_to_rest() {
  for (int turn = 0;; ++turn) {
    require(turn < kMostTurns, "the ledger does not come to rest");
    catch_up();
    if (send_frames(0, Finding::passed) || send_frames(1, Finding::passed) || reach_set_time()) continue;
    const auto needs_attention = [&](const Story::Asked& asked) {
      const ledger::ChangePtr change = ledger_.find_change(asked.change);
      return change->state < ChangeState::committed && change->reason;
    };
    if (std::ranges::any_of(story_.asked, needs_attention) && (cancel(false) || commit())) continue;
    // A change with no way back cannot switch while a new spec has no place.
    const auto lacks_its_place = [&](const char* id) {
      const ChainPtr chain = ledger_.find(id);
      const Candidate* own = chain->immediate();
      if (own == nullptr || !ledger_.find_change(own->change)->interrupts) return false;
      const Version& version = own->version ? *own->version : chain->committed();
      return version.has_no_place || version.state == State::revoked;
    };
    const Order retire{{lacks_its_place("a") ? "retire" : "", lacks_its_place("b") ? "retire" : ""}};
    if (std::ranges::none_of(kChains, lacks_its_place) || !ask(retire)) return;
  }
}

}  // namespace hollowmere::sequences
