#include "repair/round.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <algorithm>
#include <functional>
#include <numeric>

#include "ledger/drained_hosts.h"
#include "model/protection.h"
#include "model/rivals.h"
#include "repair/protect_again.h"
#include "repair/regrow.h"

namespace hollowmere::repair {
namespace {

using ledger::Need;
using Result = Task::Result;

// A "no" costs the longest search. After so many in a row of work, the rest are left to a round that sifts in parallel.
constexpr std::size_t kMostRefusals = 16;
// With more, a group's share of the nodes is soon full, and it takes the others' gaps after all.
constexpr std::size_t kMostShares = 6;
constexpr std::string_view kNoOtherPlace = ", and there is no other place";
// Afterwards the plant says little of what a chain lacked when it was revoked.
constexpr Micros kExplainWithin = 60 * kSecond;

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
  // One path for each displaced chain comes before a second for any.
  options.alone = need.kind <= Need::carried || need.kind == Need::free_room;
  options.may_be_close = true;
  return options;
}

bool may_go_home(const Need& need) {
  return !need.version->home.empty() && (need.kind == Need::protection || need.kind == Need::regrowth);
}

// Sets `twin` if the grants are to stand beside the chain's best one.
planner::Plan plan_for(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Need& need,
                       bool explain, GrantId& twin, Round::Share share = {}) {
  twin = 0;
  if (need.kind == Need::readmission) {
    if (const RefusalPtr why = ledger::drained_host_of(tables, need.spec())) return *why;
  }
  if (may_go_home(need)) {
    if (job_pool::Grants home = free_home(tables, planner, *need.version); !home.empty()) return home;
  }
  const Spec& spec = need.spec();
  planner::PlanOptions options = options_for(tables, chain, need, explain);
  // Groups that open a batch in the same gap would lose every draft that sits in it.
  if (std::ranges::any_of(spec.stages, &Stage::can_be_batched)) std::tie(options.shares, options.share) = share;
  if (need.mends_a_graph()) {
    planner::Plan plan = regrow(tables, planner, *need.version, need, options);
    if (std::holds_alternative<job_pool::Grants>(plan) || need.kind == Need::branch || need.kind == Need::regrowth)
      return plan;
  }
  if (need.kind == Need::protection) return protect_again(tables, planner, *need.version, need, explain, twin);
  planner::Plan plan = planner.plan(spec, options);
  // Protection does nothing against a link that loses frames, so a chain leaves that alone rather than not at all.
  if (need.kind == Need::escape && std::holds_alternative<Refusal>(plan) && asks_for_protection(spec)) {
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

// Healing readmits the revoked ones, since it alone knows whether a higher priority needs their homes.
bool waits_for_home(const ledger::Tables& tables, planner::Planner& planner, const Task& task) {
  const Chain& chain = *task.chain;
  if (!ledger::can_be_healed(tables, chain)) return false;
  return chain.over() || (may_go_home(task.need) && free_home(tables, planner, chain).empty());
}

RefusalPtr revocation_of(const Task& task) {
  const Refusal& cause = **task.need.version->trouble;
  Refusal refusal = task.why ? *task.why : Refusal{};
  const std::string detail = task.why ? ": " + refusal.message : "";
  const bool is_told = task.need.version->state == State::revoked;
  refusal.message = fmt::format("{}{}{}", cause.message, is_told ? "" : kNoOtherPlace, detail);
  refusal.reason = Reason::path_failed;
  refusal.part = cause.part;
  return std::make_shared<const Refusal>(std::move(refusal));
}

// The same for chains that would reach for the same seats, or else for the same gaps.
std::size_t rivals_of(const Plant& plant, const Spec& spec) {
  const auto stage = std::ranges::find_if(spec.stages, &Stage::can_be_batched);
  return stage != spec.stages.end() ? key_of_name(stage->program) : plant.zone_of(spec.source);
}

// Its new grant would be stranded from the start.
bool can_promote(const ledger::Tables& tables, const Need& need) {
  return need.may_promote() && !any_part(*tables.plant, *need.fallback->grant, [&](PartIndex part) {
           return tables.health[part].condition == Condition::unreachable;
         });
}

bool holds(const Chain& chain, GrantId grant) { return std::ranges::count(chain.grants, grant, &Holding::id) > 0; }

void set_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open) {
  for (const PartIndex part : parts)
    workspace.planner.set_open(part, open || workspace.view->health[part].takes_grants());
}

}  // namespace

bool lacks_explanation(const ledger::Tables& tables, const Chain& chain) {
  return chain.state == State::revoked && (*chain.trouble)->message.ends_with(kNoOtherPlace) &&
         tables.time_us < chain.changed_us + kExplainWithin;
}

RefusalPtr explain(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Need& need) {
  Trial trial(planner);
  for (const Holding& holding : need.version->grants) {
    if (gives_up(tables, need, holding, need.is_last_chance())) trial.release(holding.grant);
  }
  GrantId twin = 0;
  planner::Plan plan = plan_for(tables, planner, chain, need, true, twin);
  Refusal* refusal = std::get_if<Refusal>(&plan);
  return refusal != nullptr ? std::make_shared<const Refusal>(std::move(*refusal)) : nullptr;
}

Round::Round(const ledger::Tables& tables, std::vector<Task> tasks, Options options)
    : tasks_(std::move(tasks)),
      options_(std::move(options)),
      group_of_(tasks_.size()),
      stale_(tasks_.size()),
      command_{.plant_version = tables.plant_version, .basis = tables.reliefs} {
  absl::flat_hash_map<std::size_t, std::size_t> numbers;
  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    const Chain& chain = *tasks_[index].chain;
    if (tasks_[index].only_explains()) {
      tasks_[index].result = Result::no_room;
      continue;
    }
    const std::size_t key = options_.sifts ? index : rivals_of(*tables.plant, *chain.spec);
    const auto [number, is_new] = numbers.try_emplace(key, groups_.size());
    if (is_new) groups_.emplace_back();
    groups_[number->second].push_back(index);
  }
  std::ranges::stable_sort(groups_, std::greater(), &std::vector<std::size_t>::size);
  // Beside a zone with most of the work, drafting the others apart would gain little and have them planned twice.
  if (groups_.size() > 1 && width() == 1) {
    groups_.assign(1, std::vector<std::size_t>(tasks_.size()));
    std::iota(groups_.front().begin(), groups_.front().end(), 0);
  }
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (const std::size_t index : groups_[group]) group_of_[index] = group;
  }
}

bool Round::has_last_resort(const ledger::Tables& tables, const Task& task) const {
  const auto is_kept = [&](const Holding& holding) { return !ledger::is_lost(tables, *task.need.version, holding); };
  return task.need.has_last_resort() && (!options_.victims.empty() || !options_.held.empty() ||
                                         !ledger::parts_to_stay_on(tables, *task.need.version).empty() ||
                                         std::ranges::any_of(task.need.version->grants, is_kept));
}

// Keeps the task's draft if it has one that fits, and otherwise searches. Its grants stay booked in the trial.
bool Round::place(const ledger::Tables& tables, Trial& trial, Task& task, Means means, Share share) {
  const std::size_t before = trial.mark();
  task.replaces.clear();
  for (const Holding& holding : task.need.version->grants) {
    if (!gives_up(tables, task.need, holding, means == Means::last_resort)) continue;
    trial.release(holding.grant);
    task.replaces.push_back(holding.id);
  }
  const std::size_t freed = trial.mark();
  const auto is_closed = [&](PartIndex part) {
    return !is_open_to(tables, task.need, part, means == Means::last_resort);
  };
  const auto fits = [&](const GrantPtr& grant) {
    return !any_part(*tables.plant, *grant, is_closed) && tables.programs->can_run(*grant) && trial.book(grant);
  };
  if (!task.grants.empty() && std::ranges::all_of(task.grants, fits)) return true;
  trial.undo_to(freed);
  const std::vector<PartIndex> kept =
      means == Means::last_resort ? ledger::parts_to_stay_on(tables, *task.need.version) : std::vector<PartIndex>();
  for (const PartIndex part : kept) trial.planner().set_open(part, true);
  planner::Plan plan = plan_for(tables, trial.planner(), *task.chain, task.need, false, task.twin, share);
  for (const PartIndex part : kept) trial.planner().set_open(part, false);
  auto* grants = std::get_if<job_pool::Grants>(&plan);
  // The ledger would refuse what does not fit here, and the chain would then be neither placed nor revoked.
  if (grants == nullptr || !std::ranges::all_of(*grants, [&](const GrantPtr& grant) { return trial.book(grant); })) {
    trial.undo_to(before);
    const std::vector<Need> later = later_needs_of(tables, *task.chain);
    const auto own = std::ranges::find(later, task.need.version, &Need::version);
    const auto next = own != later.end() ? own + 1 : later.begin();
    if (next == later.end()) return false;
    Task other{task.chain, *next};
    if (!place(tables, trial, other, means, share)) return false;
    task = std::move(other);
    return true;
  }
  task.grants = std::move(*grants);
  return true;
}

// A chain on its last chance is drafted with all that it may use or wait for, so that one search settles a "no".
void Round::draft(job_pool::Workspace& workspace) {
  if (next_group_ >= groups_.size()) return;
  std::vector<PartIndex> opened = options_.held;
  opened.insert(opened.end(), options_.doubted.begin(), options_.doubted.end());
  std::call_once(surveyed_, [&] { connectivity_.emplace(workspace.view, opened); });
  std::optional<Trial> without_victims;
  for (std::size_t group = next_group_++; group < groups_.size(); group = next_group_++) {
    bool searches = false;
    for (const std::size_t index : groups_[group]) {
      Task& task = tasks_[index];
      const bool may_gain =
          task.need.mends_a_graph() || !later_needs_of(*workspace.view, *task.chain).empty() ||
          (task.need.has_last_resort() && !ledger::parts_to_stay_on(*workspace.view, *task.need.version).empty());
      std::optional<std::string> why = may_gain ? std::nullopt : connectivity_->why_cut_off(task.need.spec());
      searches |= !why;
      if (!why) continue;
      task.result = Result::cut_off;
      task.why = make_refusal(Reason::path_unhealthy, std::move(*why));
    }
    if (!searches) continue;
    if (!without_victims) {
      without_victims.emplace(workspace.planner);
      for (const Victim& victim : options_.victims) without_victims->release(victim.grant);
      set_open(workspace, opened, true);
    }
    draft_group(workspace, groups_[group]);
  }
  if (without_victims) set_open(workspace, opened, false);
}

void Round::draft_group(job_pool::Workspace& workspace, const std::vector<std::size_t>& group) {
  Trial trial(workspace.planner);
  const Share share(options_.sifts ? 1 : std::min(groups_.size(), kMostShares), group_of_[group.front()]);
  std::size_t refusals = 0;
  for (const std::size_t index : group) {
    Task& task = tasks_[index];
    if (refusals == kMostRefusals || workspace.progress.abandoned) return;
    if (task.result == Result::cut_off) continue;
    if (options_.is_homecoming && waits_for_home(*workspace.view, workspace.planner, task)) {
      task.result = Result::no_room;
      continue;
    }
    const bool placed =
        place(*workspace.view, trial, task, task.need.has_last_resort() ? Means::last_resort : Means::usual, share);
    task.result = placed                                                    ? Result::placed
                  : awaits_a_part(*workspace.view, workspace.planner, task) ? Result::cut_off
                                                                            : Result::no_room;
    refusals += placed ? 0 : 1;
  }
}

void Round::refresh(const ledger::Ledger& ledger) {
  for (std::size_t index = 0; index < tasks_.size(); ++index)
    stale_[index] = ledger.find(tasks_[index].chain->id()) != tasks_[index].chain;
  std::erase_if(options_.victims, [&](const Victim& victim) {
    const ChainPtr chain = ledger.find(victim.chain->id());
    return !chain || !holds(*chain, victim.id);
  });
}

void Round::merge(job_pool::Workspace& workspace) {
  Trial trial(workspace.planner);
  const std::vector<Task*> desperate = merge_drafts(workspace, trial);
  if (!desperate.empty()) use_last_resort(workspace, trial, desperate);
  if (options_.explains) explain_or_place(workspace, trial);
  for (const GrantPtr& grant : options_.opened.grants) {
    if (const std::size_t before = trial.mark(); !workspace.view->takes_grant(*grant) || !trial.book(grant))
      trial.undo_to(before);
  }
  for (const PartIndex part : options_.opened.parts) workspace.planner.set_open(part, false);
  write_command(workspace);
  set_open(workspace, options_.opened.parts, false);
}

void Round::discard() {
  for (Task& task : tasks_) task.result = Result::untried;
}

// Returns the tasks that only a last resort can help.
std::vector<Task*> Round::merge_drafts(job_pool::Workspace& workspace, Trial& trial) {
  const ledger::Tables& tables = *workspace.view;
  std::vector<Task*> desperate;
  // A drafted "no" stands as long as the drafts before it in its group do.
  std::vector<bool> upset(groups_.size());
  std::size_t refusals = 0;
  bool stopped = false;
  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    Task& task = tasks_[index];
    const bool stands = task.only_explains() || task.result == Result::cut_off ||
                        (task.result == Result::no_room && !upset[group_of_[index]]);
    if (stands && !stale_[index]) continue;
    // No chain is placed before an earlier one has been tried.
    stopped |= task.result == Result::untried || refusals == kMostRefusals || workspace.progress.abandoned;
    const job_pool::Grants drafted = task.grants;
    if (stopped || stale_[index]) {
      task.result = Result::untried;
    } else if (options_.is_homecoming && waits_for_home(tables, workspace.planner, task)) {
      task.result = Result::no_room;
    } else if (place(tables, trial, task, Means::usual)) {
      task.result = Result::placed;
    } else {
      const auto is_doubted = [&](PartIndex part) { return std::ranges::binary_search(options_.doubted, part); };
      const bool waits = task.may_wait && std::ranges::any_of(drafted, [&](const GrantPtr& grant) {
                           return any_part(*tables.plant, *grant, is_doubted);
                         });
      task.result = waits ? Result::in_doubt : Result::no_room;
      ++refusals;
      if (has_last_resort(tables, task)) desperate.push_back(&task);
    }
    if (!drafted.empty() && (task.result != Result::placed || task.grants != drafted)) upset[group_of_[index]] = true;
  }
  return desperate;
}

void Round::use_last_resort(job_pool::Workspace& workspace, Trial& trial, const std::vector<Task*>& tasks) {
  for (const Victim& victim : options_.victims) trial.release(victim.grant);
  set_open(workspace, options_.held, true);
  for (Task* task : tasks) {
    if (!place(*workspace.view, trial, *task, Means::last_resort)) continue;
    task->result = Result::placed;
  }
  set_open(workspace, options_.held, false);
  for (const Victim& victim : options_.victims) {
    const std::size_t before = trial.mark();
    if (trial.book(victim.grant)) continue;
    trial.undo_to(before);
    preempted_.push_back(&victim);
  }
}

// The search is a heuristic. It can fail with the victims' room, as the draft had it, and succeed without.
void Round::explain_or_place(job_pool::Workspace& workspace, Trial& trial) {
  for (Task& task : tasks_) {
    if (task.result != Result::no_room || task.only_explains() || !task.need.is_last_chance()) continue;
    task.why = explain(*workspace.view, workspace.planner, *task.chain, task.need);
    if (!task.why && place(*workspace.view, trial, task, Means::last_resort)) task.result = Result::placed;
  }
}

void Round::write_command(job_pool::Workspace& workspace) {
  for (Task& task : tasks_) {
    if (task.result == Result::no_room && task.awaits_drains) task.result = Result::in_doubt;
    if (task.result == Result::in_doubt) continue;
    const Version& version = *task.need.version;
    ledger::Repair::Item item{
        .id = version.id(), .spec_revision = version.spec_revision, .generation = version.generation};
    item.promotes = task.promotes = task.result != Result::untried && can_promote(*workspace.view, task.need);
    if (task.result == Result::placed) {
      item.grants = task.grants;
      item.replaces = task.replaces;
      item.twin = task.twin;
      if (task.need.has_lost_a_sink && task.need.kind == Need::branch) {
        if (GrantPtr rest = remnant_for(*workspace.view, version, task.need)) item.remnant = std::move(rest);
      }
      for (const Victim* victim : preempted_) {
        if (are_rivals(*workspace.view->plant, *task.grants.front(), *victim->grant))
          item.preempts.push_back({victim->chain->id(), victim->id});
      }
    } else if (task.result != Result::untried && (task.only_explains() || task.need.is_last_chance())) {
      if (version.over() && workspace.progress.abandoned) task.result = Result::untried;
      if (task.result == Result::no_room && options_.explains && task.only_explains())
        task.why = explain(*workspace.view, workspace.planner, *task.chain, task.need);
      if (version.over() && task.result == Result::untried) continue;
      if (version.over() && !task.why) task.why = make_refusal(Reason::no_room, "room has opened since then");
      item.revocation = revocation_of(task);
    } else if (!item.promotes) {
      continue;
    }
    command_.items.push_back(std::move(item));
  }
}

}  // namespace hollowmere::repair
