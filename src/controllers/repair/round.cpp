#include "repair/round.h"

#include <fmt/core.h>
#include <algorithm>

#include "analysis/service.h"
#include "ledger/failures/drained_hosts.h"
#include "ledger/failures/hit.h"
#include "ledger/failures/programs.h"
#include "model/protection.h"
#include "model/segment.h"
#include "model/timers.h"
#include "planner/grant_search.h"
#include "planner/suspects.h"
#include "repair/last_copy.h"
#include "repair/protect_again.h"
#include "repair/regrow.h"

namespace hollowmere::repair {
namespace {

using ledger::Need;
using Result = Task::Result;

// A further thread is worth its share of the booking for so many chains of a pass.
constexpr std::size_t kTasksForAThread = 16;
constexpr std::string_view kNoOtherPlace = ", and there is no other place";
// Afterwards the plant says little of what a chain lacked when it was revoked.
constexpr Micros kExplainWithin = 60 * kSecond;

struct Hints {
  bool leaves_headroom = false;
  GrantPtr near;
};

planner::PlanOptions options_for(const ledger::Tables& tables, const Chain& chain, const Need& need, bool explain) {
  planner::PlanOptions options{.may_lack = ends_to_spare(tables, need), .explain = explain};
  if (need.best != nullptr) {
    options.mends = need.best->grant;
    options.release_us = need.best->grant->release_us;
    if (need.kind <= Need::branch) options.replaces = need.best->grant;
  } else if (chain.duty && chain.duty->generation == need.version->generation) {
    options.release_us = static_cast<std::int32_t>(Cycles(*chain.duty).phase_of(chain.duty->from_us));
  }
  options.is_out = need.kind == Need::path && need.version->has_frames;
  // Most graphs need all their ends, and the search gives up much sooner if it knows that.
  if (options.is_out && sinks_of(need.spec()).size() == 1 &&
      std::ranges::none_of(need.spec().stages, &Stage::min_inputs))
    options.may_lack.clear();
  if (options.is_out && need.version->displacement && need.spec().attached)
    options.was_on = need.version->displacement->path;
  // One path for each displaced chain comes before a second for any.
  options.alone = need.kind <= Need::carried || need.kind == Need::free_room;
  options.may_be_close = true;
  return options;
}

bool may_go_home(const Need& need) {
  return !need.version->home.empty() && (need.kind == Need::protection || need.kind == Need::regrowth);
}

// A path can come back after its chains' grants have been freed. Those fit beside each other again, which a search
// would not find on a full plant.
GrantPtr way_home(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Need& need) {
  if (need.kind != Need::path || need.best != nullptr || chain.immediate() != nullptr) return nullptr;
  const job_pool::Grants home = proven_home(tables, *need.version);
  return !home.empty() && Trial(planner).book(home.front()) ? home.front() : nullptr;
}

// Keep-alives may pass where pictures are lost, so the other ways over the same trunk are not known to be any better.
// The chain therefore leaves as many of its degraded ways' trunks as it can.
planner::Plan plan_escape(const ledger::Tables& tables, planner::Planner& planner, const Need& need,
                          const planner::PlanOptions& options) {
  planner::Plan plan = planner.plan(need.spec(), options);
  if (std::holds_alternative<Refusal>(plan)) return plan;
  const Plant& plant = *tables.plant;
  planner::Marks& marks = planner.search().marks();
  std::vector<PartIndex> avoided;
  for (const Segment& segment : segments_of(need.best->grant->hops)) {
    const std::optional<Way> way = way_of(plant, segment);
    if (!way || ledger::find_bad_way(tables.bad_ways, undirected(*way)) == nullptr) continue;
    for (const Hop& hop : segment.hops) {
      const PartIndex trunk = part_of(hop.resource);
      if (!plant.is_passive(plant.from(hop.resource)) || !plant.is_passive(plant.to(hop.resource)) ||
          (marks[trunk] & planner::kClosed) != 0 || std::ranges::count(avoided, trunk) > 0)
        continue;
      avoided.push_back(trunk);
      const planner::Marking closed(marks, avoided, planner::kClosed);
      if (planner::Plan around = planner.plan(need.spec(), options); std::holds_alternative<Refusal>(around)) {
        avoided.pop_back();
      } else {
        plan = std::move(around);
      }
    }
  }
  return plan;
}

// Sets `twin` if the grants are to stand beside the chain's best one.
planner::Plan plan_for_spec(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                            const Need& need, bool explain, GrantId& twin, const Round::Options& round,
                            const Hints& hints) {
  twin = 0;
  if (need.kind == Need::readmission) {
    if (const RefusalPtr why = ledger::drained_host_of(tables, need.spec())) return *why;
  }
  if (std::optional<Refusal> why = last_copy_kept(tables, chain, need)) return std::move(*why);
  if (may_go_home(need)) {
    if (job_pool::Grants home = free_home(tables, planner, *need.version); !home.empty()) return home;
  }
  if (GrantPtr home = way_home(tables, planner, chain, need)) return job_pool::Grants{std::move(home)};
  const Spec& spec = need.spec();
  planner::PlanOptions options = options_for(tables, chain, need, explain);
  options.leaves_headroom = hints.leaves_headroom;
  options.near = hints.near;
  options.is_brief = round.is_brief && !explain;
  // What is left of a lost graph seldom helps, and trying that first doubles the search.
  if (round.kind == Round::Kind::pass && options.is_out) options.mends = nullptr;
  // A graph has an outage's rights for its sink, but not for its protection.
  options.alone |= need.has_lost_a_sink && round.are_chains_out;
  if (need.mends_a_graph()) {
    planner::Plan plan = regrow(tables, planner, *need.version, need, options);
    if (std::holds_alternative<job_pool::Grants>(plan) || need.kind == Need::branch || need.kind == Need::regrowth)
      return plan;
  }
  if (need.kind == Need::protection) return protect_again(tables, planner, *need.version, need, explain, twin);
  planner::Plan plan =
      need.kind == Need::escape ? plan_escape(tables, planner, need, options) : planner.plan(spec, options);
  if (need.kind == Need::readmission && std::holds_alternative<Refusal>(plan)) {
    if (job_pool::Grants place = beside_other_versions(tables, planner, chain, *need.version); !place.empty())
      return place;
  }
  // Protection does nothing against a link that loses frames, so a chain leaves that alone rather than not at all.
  if (need.kind == Need::escape && std::holds_alternative<Refusal>(plan) && asks_for_protection(spec)) {
    options.alone = true;
    return plan_escape(tables, planner, need, options);
  }
  // Nor does it help a chain that gets no results, since its program is only on another of the device's hosts.
  // And an operator may allow a drain to cost it.
  const auto is_elsewhere = [&](ProgramRole end) {
    return ledger::is_on_wrong_host(tables, *need.best, end) && ledger::lacks_programs(tables, *need.version, end);
  };
  if (need.kind == Need::retreat && std::holds_alternative<Refusal>(plan) && asks_for_protection(spec) &&
      (is_elsewhere(ProgramRole::source) || is_elsewhere(ProgramRole::sink) ||
       ledger::must_leave_unprotected(tables, *need.best->grant))) {
    options.alone = true;
    return planner.plan(spec, options);
  }
  if (const std::optional<Need> other = need_while_stuck(tables, need);
      other && !explain && std::holds_alternative<Refusal>(plan)) {
    if (planner::Plan spares = protect_again(tables, planner, *need.version, *other, false, twin); twin != 0)
      return spares;
  }
  return plan;
}

// An open edit may be aborted, so the chain's new place has to prove the old spec too. Only a chain that is losing
// frames takes one that does not.
planner::Plan plan_for(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Need& need,
                       bool explain, GrantId& twin, const Round::Options& round, const Hints& hints) {
  planner::Plan plan = plan_for_spec(tables, planner, chain, need, explain, twin, round, hints);
  const Candidate* edit = chain.immediate();
  if (edit == nullptr || !edit->previous || need.version != &chain.committed() || twin != 0) return plan;
  const auto proves = [&](const planner::Plan& one, const Spec& spec, bool with_fallbacks) {
    const auto* grants = std::get_if<job_pool::Grants>(&one);
    return grants != nullptr && std::ranges::none_of(*grants, [&](const GrantPtr& grant) {
             return (with_fallbacks || !grant->is_fallback()) && analysis::grant_fault(*tables.plant, spec, *grant);
           });
  };
  if (std::holds_alternative<Refusal>(plan) || proves(plan, **edit->previous, false)) return plan;
  Spec old = **edit->previous;
  std::tie(old.standby, old.protection, old.survival_us) =
      std::tie(need.spec().standby, need.spec().protection, need.spec().survival_us);
  Version unedited = *need.version;
  unedited.spec = std::make_shared<const Spec>(std::move(old));
  Need old_need = need;
  old_need.version = &unedited;
  planner::Plan stricter = plan_for_spec(tables, planner, chain, old_need, false, twin, round, hints);
  if (twin == 0 && proves(stricter, need.spec(), true)) return stricter;
  twin = 0;
  const bool regains_an_end =
      need.mends_a_graph() && std::get<job_pool::Grants>(plan).front()->without != need.best->grant->without;
  if (regains_an_end || (need.kind != Need::retreat && need.kind != Need::protection)) return plan;
  return Refusal{.reason = Reason::no_room,
                 .message = fmt::format("no place suits its specs both before and after change {}", edit->change)};
}

// Whether what it lacks cannot be had on the open parts, however empty they were.
bool awaits_a_part(const ledger::Tables& tables, planner::Planner& planner, const Task& task) {
  const Need::Kind kind = task.need.kind;
  if (tables.closed_parts == 0 || (kind != Need::protection && kind != Need::readmission)) return false;
  if (!later_needs_of(tables, *task.chain).empty()) return false;
  // It may keep a grant that no new chain could get, do without some ends, or make do with less than it asks for.
  Spec least = task.need.spec();
  const auto is_open = [&](const GrantPtr& grant) { return tables.takes_grant(*grant); };
  if (kind != Need::readmission) {
    if (!std::ranges::all_of(ledger::sound_grants(tables, *task.need.version), is_open)) return false;
    if (task.need.lacks_standby && task.need.version->protection_missing) least.standby = false;
    if (task.need.lacks_standby && !task.need.version->protection_missing) least.protection = Protection::none;
    least.survival_us.reset();
  }
  return ends_to_spare(tables, task.need).empty() && !planner.fits_when_empty(least);
}

// What ended when a version got the frames may still be draining, and its room is worth a wait.
// A slow chain's instant can lie seconds ahead. Without older grants, nothing carries its frames until then.
bool awaits_drains(const Need& need, Micros now_us, Micros next_drained_us) {
  const Version& version = *need.version;
  if (!need.is_last_chance() || !version.has_frames) return false;
  Micros since_us = version.from_us;
  // A spec that was aborted before its instant has carried nothing, and must not put off the end of the two seconds.
  const auto is_older = [&](const Holding& holding) {
    return holding.generation != version.generation &&
           (!holding.is_candidate || !version.displacement || holding.from_us <= version.displacement->began_us());
  };
  const bool has_own = std::ranges::any_of(version.grants, is_older);
  if (version.displacement) {
    const Micros began_us = version.displacement->began_us();
    since_us = has_own ? std::max(since_us, began_us) : std::min(since_us, began_us);
  }
  const Micros until_us = since_us + micros(timers::kRecheckUntil);
  return since_us != 0 && now_us < until_us && (has_own || next_drained_us < until_us);
}

RefusalPtr revocation_of(const Task& task) {
  const Refusal& cause = **task.need.version->trouble;
  Refusal refusal = task.why ? *task.why : Refusal{};
  const std::string detail = task.why ? ": " + refusal.message : "";
  const bool is_told = task.need.version->state == State::revoked;
  refusal.message = fmt::format("{}{}{}", cause.message, is_told ? "" : kNoOtherPlace, detail);
  refusal.is_unexplained = !task.why && (!is_told || cause.is_unexplained);
  refusal.reason = Reason::path_failed;
  refusal.part = cause.part;
  return std::make_shared<const Refusal>(std::move(refusal));
}

// Its new grant would be stranded from the start.
bool can_promote(const ledger::Tables& tables, const Need& need) {
  return need.may_promote() && !any_part(*tables.plant, *need.fallback->grant, [&](PartIndex part) {
           return tables.health[part].condition == Condition::unreachable;
         });
}

// While it lasts, the planner takes no degraded link or way, even if the round has opened them.
class WithoutDegraded {
 public:
  WithoutDegraded(const ledger::Tables& tables, planner::Planner& planner, std::span<const PartIndex> poor)
      : marks_(planner.search().marks()),
        closed_ways_(marks_.closed_ways()),
        closed_(marks_, open_degraded_links(tables, poor), planner::kClosed) {
    marks_.set_closed_ways(tables.closed_ways());
  }
  WithoutDegraded(const WithoutDegraded&) = delete;
  WithoutDegraded& operator=(const WithoutDegraded&) = delete;
  ~WithoutDegraded() { marks_.set_closed_ways(closed_ways_); }

 private:
  [[nodiscard]] std::vector<PartIndex> open_degraded_links(const ledger::Tables& tables,
                                                           std::span<const PartIndex> poor) const {
    std::vector<PartIndex> links;
    std::ranges::copy_if(poor, std::back_inserter(links), [&](PartIndex part) {
      return tables.health[part].only_keeps_chains() && (marks_[part] & planner::kClosed) == 0;
    });
    return links;
  }

  planner::Marks& marks_;
  std::vector<Way> closed_ways_;  // as they were before
  planner::Marking closed_;
};

}  // namespace

// Each branch of a graph is a search, and each search reads every slot of the period on many nodes and links.
std::size_t weight_of(const Plant& plant, const Spec& spec) {
  constexpr std::size_t kSlotsPerWeight = 1'000;
  if (is_line(spec)) return 1;
  return std::max<std::size_t>(spec.stages.size(), 1) * (1 + spec.period_us / plant.timing().slot_us / kSlotsPerWeight);
}

bool lacks_explanation(const ledger::Tables& tables, const Chain& chain) {
  return chain.state == State::revoked && (*chain.trouble)->is_unexplained &&
         tables.time_us < chain.changed_us + kExplainWithin;
}

RefusalPtr explain(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Need& need,
                   const Round::Options& round) {
  Trial trial(planner);
  for (const Holding& holding : need.version->grants) {
    if (gives_up(tables, need, holding, need.is_last_chance())) trial.release(holding.grant);
  }
  GrantId twin = 0;
  planner::Plan plan = plan_for(tables, planner, chain, need, true, twin, round, {round.leaves_headroom});
  Refusal* refusal = std::get_if<Refusal>(&plan);
  return refusal != nullptr ? std::make_shared<const Refusal>(std::move(*refusal)) : nullptr;
}

Round::Round(const ledger::Tables& tables, std::vector<Task> tasks, Options options)
    : tasks_(std::move(tasks)),
      options_(std::move(options)),
      time_us_(tables.time_us),
      command_{.plant_version = tables.plant_version,
               .basis = options_.kind == Kind::give_up ? ledger::kAnyBasis : tables.reliefs} {
  for (Task& task : tasks_) {
    if (task.may_exchange()) exchangeable_.push_back(task.need.best->grant);
    if (is_pass()) priorities_.push_back(task.need.spec().priority);
    if (options_.kind != Kind::give_up) continue;
    task.result = Result::no_room;
    write_item(tables, task);
  }
}

std::size_t Round::width() const {
  if (options_.kind == Kind::give_up || tasks_.empty()) return 0;
  return options_.kind == Kind::solve ? 1 : is_pass() ? 1 + tasks_.size() / kTasksForAThread : tasks_.size();
}

bool Round::plan(job_pool::Workspace& workspace) {
  if (width() == 0 || begun_ >= tasks_.size()) return false;
  std::vector<PartIndex> opened = options_.poor;
  opened.insert(opened.end(), options_.doubted.begin(), options_.doubted.end());
  std::call_once(surveyed_, [&] { connectivity_.emplace(workspace.view, opened); });
  // One chain's search for its protection can take long, and an outage must not wait for its end.
  planner::Effort& effort = workspace.planner.search().effort();
  effort.heed(&workspace.progress.abandoned);
  const bool is_last = is_pass() ? pass(workspace) : options_.kind == Kind::solve || sift(workspace, opened);
  if (is_last && !is_pass()) solve_and_write(workspace);
  effort.heed(nullptr);
  return is_last;
}

Task* Round::begin_task() {
  const std::size_t index = begun_++;
  return index < tasks_.size() ? &tasks_[index] : nullptr;
}

ledger::Repair Round::take_command(std::size_t most) {
  const std::scoped_lock lock(writing_);
  std::vector<ledger::Repair::Item>& items = command_.items;
  const auto end = is_pass() && most < items.size() ? items.begin() + static_cast<std::ptrdiff_t>(most) : items.end();
  ledger::Repair taken{
      {std::move_iterator(items.begin()), std::move_iterator(end)}, command_.plant_version, command_.basis};
  items.erase(items.begin(), end);
  return taken;
}

std::vector<std::string> Round::take_refused() {
  const std::scoped_lock lock(writing_);
  return std::exchange(refused_, {});
}

void Round::forget(const ledger::Repair& revocations) {
  const std::scoped_lock lock(writing_);
  for (const ledger::Repair::Item& item : revocations.items) forgotten_.insert(item.id);
}

bool Round::is_forgotten(const Task& task) {
  const std::scoped_lock lock(writing_);
  return forgotten_.contains(task.chain->id());
}

void Round::note_refused(const Task& task) {
  const std::scoped_lock lock(writing_);
  refused_.push_back(task.chain->id());
}

std::span<const HitChain> Round::hit_behind(const Task& task) const {
  return {std::ranges::upper_bound(options_.hit, task.turn(), {}, &HitChain::turn), options_.hit.end()};
}

bool Round::has_last_resort(const ledger::Tables& tables, const Task& task) const {
  const Version& version = *task.need.version;
  const auto is_kept = [&](const Holding& holding) { return !ledger::is_lost(tables, version, holding); };
  return task.need.has_last_resort() &&
         (!hit_behind(task).empty() || options_.has_poor_paths() || std::ranges::any_of(version.grants, is_kept));
}

// Healing readmits the revoked ones, since it alone knows whether a higher priority needs their homes.
bool Round::waits_for_home(job_pool::Workspace& workspace, const Task& task) const {
  const Chain& chain = *task.chain;
  if (!options_.is_homecoming || !ledger::can_be_healed(*workspace.view, chain)) return false;
  return chain.over() || (may_go_home(task.need) && free_home(*workspace.view, workspace.planner, chain).empty());
}

void Round::set_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open) {
  for (const PartIndex part : parts)
    workspace.planner.set_open(part, open || workspace.view->health[part].takes_grants());
}

void Round::set_last_resorts_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open) const {
  set_open(workspace, parts, open);
  if (!options_.has_poor_ways) return;
  std::vector<Way> closed;
  for (const ledger::BadWay& bad : workspace.view->bad_ways) {
    if (!open || bad.condition != Condition::degraded) closed.push_back(bad.way);
  }
  workspace.planner.set_closed_ways(closed);
}

void Round::give_up_own(const ledger::Tables& tables, Trial& trial, Task& task, Means means) const {
  task.replaces.clear();
  for (const Holding& holding : task.need.version->grants) {
    const bool goes_when_down = means == Means::as_if_down && &holding == task.need.best;
    if (!goes_when_down && !gives_up(tables, task.need, holding, means >= Means::last_resort)) continue;
    // A pass may have released it in advance.
    if (!is_pass() || trial.planner().is_booked(*holding.grant)) trial.release(holding.grant);
    task.replaces.push_back(holding.id);
  }
}

bool Round::meets_suspect(planner::Planner& planner, const Task& task) {
  return std::ranges::any_of(
      task.grants, [&](const GrantPtr& grant) { return planner::meets_suspect(planner.search().bookings(), *grant); });
}

// Releases what the chain gives up, and books its draft. If that is missing or does not fit, the trial is as before.
bool Round::keep_draft(const ledger::Tables& tables, Trial& trial, Task& task, Means means) const {
  if (task.grants.empty()) return false;
  const std::size_t before = trial.mark();
  give_up_own(tables, trial, task, means);
  const auto is_closed = [&](PartIndex part) {
    return !is_open_to(tables, task.need, part, means >= Means::last_resort);
  };
  const auto fits = [&](const GrantPtr& grant) {
    return !any_part(*tables.plant, *grant, is_closed) &&
           !takes_a_closed_way(tables, task.need, *grant, means >= Means::last_resort) &&
           tables.programs->can_run(*grant) && trial.book(grant);
  };
  if (std::ranges::all_of(task.grants, fits)) return true;
  trial.undo_to(before);
  return false;
}

// Keeps the task's draft if it has one that fits, and otherwise searches. Its grants stay booked in the trial.
bool Round::place(const ledger::Tables& tables, Trial& trial, Task& task, Means means) {
  // A draft has not seen the others. One that meets a suspect is kept only if no other place is found.
  if (meets_suspect(trial.planner(), task)) {
    Task anew{task.chain, task.need, task.may_wait, task.is_loser};
    if (place(tables, trial, anew, means)) {
      std::tie(task.need, task.grants, task.twin, task.replaces) =
          std::tie(anew.need, anew.grants, anew.twin, anew.replaces);
      return true;
    }
  }
  if (keep_draft(tables, trial, task, means)) return true;
  const std::size_t before = trial.mark();
  give_up_own(tables, trial, task, means);
  planner::Plan plan = [&] {
    std::optional<WithoutDegraded> without_degraded;
    if (options_.has_poor_paths() && !may_take_degraded(tables, task.need))
      without_degraded.emplace(tables, trial.planner(), options_.poor);
    const Hints hints{options_.leaves_headroom || (means == Means::repairs && options_.spares_the_hit), task.near};
    planner::Plan found = plan_for(tables, trial.planner(), *task.chain, task.need, false, task.twin, options_, hints);
    if (!is_line(task.need.spec())) {
      planner::PlanOptions options = options_for(tables, *task.chain, task.need, false);
      options.leaves_headroom = hints.leaves_headroom;
      split_plant_.improve(tables, trial.planner(), task.need, std::move(options), found);
    }
    return found;
  }();
  auto* grants = std::get_if<job_pool::Grants>(&plan);
  // The ledger would refuse what does not fit here, and the chain would then be neither placed nor revoked.
  if (grants == nullptr || !std::ranges::all_of(*grants, [&](const GrantPtr& grant) { return trial.book(grant); })) {
    trial.undo_to(before);
    const std::vector<Need> later = later_needs_of(tables, *task.chain);
    const auto own = std::ranges::find(later, task.need.version, &Need::version);
    const auto next = own != later.end() ? own + 1 : later.begin();
    if (next == later.end()) return false;
    Task other{task.chain, *next};
    if (!place(tables, trial, other, means == Means::as_if_down ? Means::usual : means)) return false;
    task = std::move(other);
    return true;
  }
  task.grants = std::move(*grants);
  return true;
}

Result Round::refusal_of(job_pool::Workspace& workspace, const Task& task) {
  return awaits_a_part(*workspace.view, workspace.planner, task) ? Result::cut_off : Result::no_room;
}

bool Round::leave_out_if_cut_off(const ledger::Tables& tables, Task& task) const {
  if (task.need.mends_a_graph() || !later_needs_of(tables, *task.chain).empty()) return false;
  std::optional<std::string> why = connectivity_->why_cut_off(task.need.spec());
  if (!why) return false;
  task.result = Result::cut_off;
  task.why = make_refusal(Reason::path_unhealthy, std::move(*why));
  return true;
}

// A chain on its last chance is drafted with all that it may use or wait for: first without the repairs behind it,
// and then with their room too.
bool Round::sift(job_pool::Workspace& workspace, std::span<const PartIndex> opened) {
  const auto is_wanted = [&](const Task& task) { return !workspace.progress.abandoned && !is_forgotten(task); };
  set_last_resorts_open(workspace, opened, true);
  std::vector<Task*> refused;
  std::size_t taken = 0;
  for (Task* task = begin_task(); task != nullptr; task = begin_task()) {
    ++taken;
    if (!is_wanted(*task) || leave_out_if_cut_off(*workspace.view, *task)) continue;
    draft(workspace, *task, task->need.has_last_resort() ? Means::last_resort : Means::usual);
    if (task->result == Result::no_room) refused.push_back(task);
  }
  // From the last, so that each repair is released once.
  Trial without_repairs(workspace.planner);
  std::size_t released = 0;
  std::ranges::stable_sort(refused, std::greater(), &Task::turn);
  for (Task* task : refused) {
    if (!is_wanted(*task)) continue;
    if (const std::span<const HitChain> behind = hit_behind(*task); !behind.empty()) {
      for (const HitChain& hit : behind.first(behind.size() - released)) {
        for (const GrantId repair : hit.repairs) without_repairs.release(hit.grant(repair));
      }
      released = behind.size();
      task->lacks_free_room = true;
      draft(workspace, *task, task->need.has_last_resort() ? Means::repairs : Means::usual);
    }
    if (task->result == Result::no_room && task->need.is_last_chance() && is_wanted(*task)) note_refused(*task);
  }
  without_repairs.undo_to(0);
  set_last_resorts_open(workspace, opened, false);
  return end_tasks(taken);
}

void Round::draft(job_pool::Workspace& workspace, Task& task, Means means) {
  Trial trial(workspace.planner);
  if (waits_for_home(workspace, task)) {
    task.result = Result::no_room;
  } else {
    task.result = place(*workspace.view, trial, task, means) ? Result::placed : refusal_of(workspace, task);
  }
}

void Round::solve_and_write(job_pool::Workspace& workspace) {
  Trial trial(workspace.planner);
  const std::vector<Task*> order = solve(workspace, trial);
  for (Task* task : order) explain_or_place(workspace, trial, *task);
  for (const GrantPtr& grant : options_.opened.grants) {
    if (const std::size_t before = trial.mark(); !workspace.view->takes_grant(*grant) || !trial.book(grant))
      trial.undo_to(before);
  }
  for (const PartIndex part : options_.opened.parts) workspace.planner.set_open(part, false);
  for (Task* task : order) {
    if (task->only_explains()) explain_revoked(workspace, *task);
    write_item(*workspace.view, *task);
  }
  set_open(workspace, options_.opened.parts, false);
}

void Round::discard() {
  for (Task& task : tasks_) task.result = Result::untried;
}

// The search for the reason may come upon a place, now that the others have theirs.
void Round::explain_or_place(job_pool::Workspace& workspace, Trial& trial, Task& task) {
  if (!options_.explains || task.result != Result::no_room || is_forgotten(task) || task.only_explains() ||
      !task.need.is_last_chance())
    return;
  task.why = explain(*workspace.view, workspace.planner, *task.chain, task.need, options_);
  if (!task.why && place(*workspace.view, trial, task, Means::last_resort)) task.result = Result::placed;
}

void Round::explain_revoked(job_pool::Workspace& workspace, Task& task) const {
  task.why = explain(*workspace.view, workspace.planner, *task.chain, task.need, options_);
  if (!task.why) task.why = make_refusal(Reason::no_room, "room has opened since then");
  task.result = Result::no_room;
}

void Round::write_item(const ledger::Tables& tables, Task& task) {
  task.awaits_drains = options_.next_drained_us && awaits_drains(task.need, time_us_, *options_.next_drained_us);
  if ((task.result == Result::no_room || task.result == Result::cut_off) && task.need.is_last_chance() && !is_pass())
    note_refused(task);
  if (task.result == Result::no_room && task.awaits_drains) task.result = Result::in_doubt;
  const bool spares_reserve = task.need.kind >= Need::escape && task.need.fallback != nullptr && task.may_wait;
  if (task.result == Result::no_room && spares_reserve) task.result = Result::in_doubt;
  if (task.result == Result::in_doubt) return;
  const Version& version = *task.need.version;
  ledger::Repair::Item item{.id = version.id(),
                            .spec_revision = version.spec_revision,
                            .generation = version.generation,
                            .is_loser = task.is_loser};
  item.promotes = task.promotes = task.result != Result::untried && !spares_reserve && can_promote(tables, task.need);
  if (task.result == Result::placed) {
    item.grants = task.grants;
    item.replaces = task.replaces;
    item.twin = task.twin;
    item.preempts = task.preempts;
    if (task.need.has_lost_a_sink && task.need.kind == Need::branch) {
      if (GrantPtr rest = remnant_for(tables, version, task.need)) item.remnant = std::move(rest);
    }
  } else if (task.result != Result::untried && !is_pass() && (task.only_explains() || task.need.is_last_chance())) {
    item.revocation = revocation_of(task);
  } else if (!item.promotes) {
    return;
  }
  const std::scoped_lock lock(writing_);
  command_.items.push_back(std::move(item));
}

}  // namespace hollowmere::repair
