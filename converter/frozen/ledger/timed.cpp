#include "converter/frozen/ledger/timed.h"

#include <fmt/format.h>
#include <algorithm>

#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/model/graph.h"
#include "converter/frozen/model/protection.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

RefusalPtr too_late(std::string message) {
  return std::make_shared<const Refusal>(
      Refusal{.reason = Reason::too_late, .message = std::move(message), .field = "at"});
}

std::vector<GrantPtr> upcoming_grants(const Chain& chain) {
  std::vector<GrantPtr> grants;
  for (const Holding& holding : chain.grants) {
    if (chain.is_upcoming(holding)) grants.push_back(holding.grant);
  }
  return grants;
}

// Those of them that it can go on holding, also on a part that takes no new ones.
std::vector<GrantPtr> unharmed_upcoming(const Tables& tables, const Chain& chain) {
  const auto is_unharmed = [&](const Holding& holding) {
    const Grade grade = rank(tables, chain, holding).own_grade;
    return grade < Grade::carried || grade == Grade::stranded;
  };
  std::vector<GrantPtr> grants;
  std::vector<GrantId> kept;
  for (const Holding& holding : chain.grants) {
    if (!chain.is_upcoming(holding) || !is_unharmed(holding)) continue;
    if (holding.grant->is_fallback() && std::ranges::count(kept, holding.twin) == 0) continue;
    kept.push_back(holding.id);
    grants.push_back(holding.grant);
  }
  return grants;
}

// Those that have been told to stop at an instant.
std::vector<NodeIndex> stopping_sources(const Chain& chain) {
  std::vector<NodeIndex> sources;
  for (const Holding& holding : chain.grants) {
    if (holding.until_us != 0)
      std::ranges::transform(sources_of(*holding.spec), std::back_inserter(sources), &Source::node);
  }
  return sources;
}

// A source switches by itself, so one that cannot be told of a cancel would stop its chain at the instant.
RefusalPtr unheard_source(const Tables& tables, const Chain& chain) {
  for (const NodeIndex node : stopping_sources(chain)) {
    const PartIndex source = node_part(node);
    if (!is_out_of_touch(tables.health[source].condition) || !tables.has_rules_of(kRelease030)) continue;
    return std::make_shared<const Refusal>(
        Refusal{.reason = Reason::path_unhealthy,
                .message = fmt::format("no controller reaches {}, the source of {}, so it would switch all the same",
                                       tables.plant->part_id(source), chain.id()),
                .part = source});
  }
  return nullptr;
}

// Those that its chains are in already. One that is sent again with more in it, or with a correction, stays the same.
absl::btree_set<Revision> changeovers_of(const Ledger& ledger, const Decide& decide) {
  absl::btree_set<Revision> named;
  for (const Step& step : decide.steps) {
    const ChainPtr chain = ledger.find(id_of(step));
    if (chain && chain->timed && chain->next().changeover != 0) named.insert(chain->next().changeover);
  }
  return named;
}

std::vector<std::string> named_by(const Cancel& request, const Ledger& ledger,
                                  const absl::btree_set<std::string>& ids) {
  std::vector<std::string> named;
  std::ranges::copy_if(ids, std::back_inserter(named),
                       [&](const std::string& id) { return request.names(ledger.find(id)->next()); });
  return named;
}

void erase_upcoming(Chain& chain) {
  std::erase_if(chain.grants, [&](const Holding& holding) { return chain.is_upcoming(holding); });
}

}  // namespace

const Holding* best_upcoming(const Chain& chain) {
  const Holding* best = nullptr;
  for (const Holding& one : chain.grants) {
    if (chain.is_upcoming(one) && (best == nullptr || one.grant->without.size() < best->grant->without.size()))
      best = &one;
  }
  return best;
}

std::optional<PartIndex> hindrance_of(const Tables& tables, const Chain& chain) {
  if (!chain.timed || !chain.next().spec) return std::nullopt;
  std::vector<const Grant*> grants;
  for (const Holding& holding : chain.grants) {
    if (!chain.is_upcoming(holding)) continue;
    grants.push_back(holding.grant.get());
    // Nothing is out of service, so a suspect path can wait for its verdict.
    const Ranked ranked = rank(tables, chain, holding);
    if (ranked.own_grade > Grade::held && ranked.own_grade != Grade::suspect) return ranked.worst_part;
    if (holding.flaw != Flaw::none) return part_of(holding.grant->hops.front().resource);
    if (!holding.avoidable.empty() && tables.has_rules_of(kRelease040)) return holding.avoidable.front();
  }
  const Spec& spec = **chain.next().spec;
  if (grants.size() < (spec.standby ? 2 : 1)) return chain.hindrance;
  std::vector<PartIndex> missing;
  if (spec.protection != Protection::none) missing = exposure_of(*tables.plant, spec, grants).missing;
  if (!tables.has_rules_of(kRelease040))
    std::erase_if(missing, [&](PartIndex part) { return !is_named_by(spec.protection, *tables.plant, part); });
  for (const NodeIndex end : best_upcoming(chain)->grant->without) missing.push_back(node_part(end));
  return missing.empty() ? std::nullopt : std::optional(missing.front());
}

bool is_hindered_by_an_end(const Chain& chain) {
  const Holding* best = chain.hindrance ? best_upcoming(chain) : nullptr;
  return best != nullptr && std::ranges::count(best->grant->without, chain.hindrance, node_part) > 0;
}

bool upcoming_works(const Tables& tables, const Chain& chain) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return chain.is_upcoming(holding) && !holding.grant->is_fallback() && rank(tables, chain, holding).works();
  });
}

bool leaves_time(const Tables& tables, const Spec& spec, Micros at_us) {
  return tables.time_us + kLeastNotice + startup_of(spec) <= at_us;
}

SpecPtr revoked_spec(const Chain& chain) {
  if (chain.is_waiting()) return chain.next().revoked.value_or(nullptr);
  return chain.state == State::revoked ? chain.spec : nullptr;
}

void drop_timed(Chain& chain) {
  erase_upcoming(chain);
  chain.timed.reset();
}

// A changeover that is sent again, or added to, keeps the instant that its wall time was first turned into.
Instant Ledger::instant_of(const Decide& decide) const {
  const auto found = switches_.find(decide.at->wall_us);
  return {found != switches_.end() ? found->second.plant_us : decide.at->plant_us, decide.at->wall_us};
}

RefusalPtr Ledger::untimely(const Decide& decide, std::size_t index) const {
  if (!decide.at) return nullptr;
  const Step& step = decide.steps[index];
  const ChainPtr chain = find(id_of(step));
  if (chain && chain->timed && chain->next().at.wall_us != decide.at->wall_us) {
    return make_refusal(
        Reason::already_timed,
        fmt::format("chain {} has a change that is set for another time; cancel that first", id_of(step)));
  }
  const Put* put = std::get_if<Put>(&step);
  const Micros startup_us =
      put != nullptr && !(chain && has_spec_then(*chain, *put->spec)) ? startup_of(*put->spec) : 0;
  const Micros left_us = instant_of(decide).plant_us - tables_.time_us;
  if (left_us >= kLeastNotice + startup_us) return nullptr;
  if (left_us < 0) return too_late("that time has passed");
  return too_late(fmt::format("that time is {:.1f} s away, and chain {} needs {:.1f} s to get ready",
                              static_cast<double>(left_us) / kSecond, id_of(step),
                              static_cast<double>(kLeastNotice + startup_us) / kSecond));
}

bool Ledger::has_spec_then(const Chain& chain, const Spec& spec) {
  if (!chain.timed) return !chain.over() && *chain.spec == spec;
  return chain.next().spec && **chain.next().spec == spec;
}

// The grants are booked already.
void Ledger::add_upcoming(Chain& chain, const std::vector<GrantPtr>& grants) {
  add_grants(chain, grants);
  for (Holding& added : std::span(chain.grants).last(grants.size())) {
    added.generation = chain.next().generation;
    added.spec = *chain.next().spec;
  }
}

// The grants are booked already. A chain that is over, or has yet to start, takes the spec at once and waits.
ChainPtr Ledger::put_at(const ChainPtr& before, Timed timed, const std::vector<GrantPtr>& grants) {
  Chain chain = before ? *before : Chain{};
  timed.generation = tables_.revision + 1;
  const SpecPtr lost = before && tables_.has_rules_of(kRelease030) ? revoked_spec(*before) : nullptr;
  timed.revoked = lost ? std::optional(lost) : std::nullopt;
  if (!before || before->over() || before->is_waiting()) {
    chain.spec = *timed.spec;
    chain.generation = chain.spec_revision = timed.generation;
    undergo(chain, LifeEvent::admit);
  }
  drop_timed(chain);
  chain.timed = std::make_shared<const Timed>(std::move(timed));
  add_upcoming(chain, grants);
  return publish(before, std::move(chain));
}

ChainPtr Ledger::retire_at(const ChainPtr& before, Timed timed) {
  if (before->state == State::retired || (before->timed && !before->next().spec)) return before;
  if (before->is_waiting()) return retire_at(cancel(before), std::move(timed));
  Chain chain = *before;
  drop_timed(chain);
  chain.timed = std::make_shared<const Timed>(std::move(timed));
  return publish(before, std::move(chain));
}

// Nothing is freed before the instant, so the new grants must fit beside all that is there.
Outcome Ledger::set_time(const Decide& decide, const std::vector<bool>& same) {
  Timed timed{.at = instant_of(decide), .author = stamp_.author, .is_aligned = tables_.has_rules_of(kRelease030)};
  const Revision first = tables_.revision + 1;
  const absl::btree_set<Revision> named = changeovers_of(*this, decide);
  if (tables_.has_rules_of(kRelease040)) timed.changeover = named.empty() ? first : *named.begin();
  Outcome outcome;
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    ChainPtr status = find(id_of(decide.steps[index]));
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (const WayBackPtr way = due_way_back(tables_.ways_back, decide.undoes)) {
      const Timed& ended = **way->find(id_of(decide.steps[index]))->timed;
      std::tie(timed.author, timed.changeover) = std::tie(ended.author, ended.changeover);
    }
    if (put == nullptr) {
      if (status) status = retire_at(status, timed);
    } else if (!same[index]) {
      Timed own = timed;
      own.spec = put->spec;
      status = put_at(status, std::move(own), put->grants);
    }
    outcome.statuses.push_back(std::move(status));
  }
  const auto set = switches_.find(timed.at.wall_us);
  if (named.size() < 2 || tables_.revision < first || decide.undoes != 0 || set == switches_.end()) return outcome;
  // Each of them is all or none, and so is the request. So they are one from now on.
  for (const std::string& id : absl::btree_set<std::string>(set->second.ids)) {
    const ChainPtr before = find(id);
    if (before->next().changeover == timed.changeover || !named.contains(before->next().changeover)) continue;
    Chain chain = *before;
    Timed joined = chain.next();
    joined.changeover = timed.changeover;
    chain.timed = std::make_shared<const Timed>(std::move(joined));
    publish(before, std::move(chain));
  }
  return outcome;
}

ChainPtr Ledger::cancel(const ChainPtr& before) {
  Chain chain = *before;
  drop_timed(chain);
  if (const SpecPtr lost = revoked_spec(*before); lost && before->is_waiting()) {
    undergo(chain, LifeEvent::revoke, *chain.trouble);
    chain.spec = lost;
    chain.spec_revision = tables_.revision + 1;
  } else if (before->is_waiting()) {
    undergo(chain, LifeEvent::retire);
  }
  return publish(before, std::move(chain));
}

RefusalPtr Ledger::refusal_of(const Cancel& request) const {
  const auto found = switches_.find(request.wall_us);
  if (found == switches_.end()) return make_refusal(Reason::not_found, "no change is set for that time");
  const std::vector<std::string> ids = named_by(request, *this, found->second.ids);
  if (ids.empty()) return make_refusal(Reason::not_found, "no changeover with that id is set for that time");
  if (found->second.plant_us < tables_.time_us + kLeastNotice)
    return too_late("it switches within a second, so some sources might not hear of this in time");
  for (const std::string& id : ids) {
    if (RefusalPtr refusal = unheard_source(tables_, *find(id))) return refusal;
  }
  return nullptr;
}

Outcome Ledger::run(const Cancel& request) {
  if (RefusalPtr refusal = refusal_of(request)) return {.refusal = std::move(refusal)};
  for (const std::string& id : named_by(request, *this, switches_.at(request.wall_us).ids)) cancel(find(id));
  return {};
}

// Plant time only ever loses on the wall clock, so a change only comes nearer.
Outcome Ledger::run(const Retime& retime) {
  const auto found = switches_.find(retime.at.wall_us);
  const Micros hyperperiod_us = plant().timing().hyperperiod_us;
  const Micros plant_us =
      ceil_div(std::max(retime.at.plant_us, tables_.time_us + kLeastNotice), hyperperiod_us) * hyperperiod_us;
  if (found == switches_.end() || plant_us >= found->second.plant_us) return {};
  for (const std::string& id : absl::btree_set<std::string>(found->second.ids)) {
    const ChainPtr before = find(id);
    Chain chain = *before;
    Timed timed = chain.next();
    timed.at.plant_us = plant_us;
    chain.timed = std::make_shared<const Timed>(std::move(timed));
    publish(before, std::move(chain));
  }
  next_switch_ = std::min(next_switch_, plant_us);
  return {};
}

// A revoked chain holds nothing. If its next spec has a sound place, it then gets that back, and waits for its time.
void Ledger::publish_revoked(const ChainPtr& before, Chain revoked) {
  std::vector<GrantPtr> grants = upcoming_grants(*before);
  for (const GrantPtr& grant : grants) {
    any_part(plant(), *grant, [&](PartIndex part) {
      if (!revoked.hindrance && !tables_.health[part].takes_grants()) revoked.hindrance = part;
      return false;
    });
  }
  const bool is_sound = tables_.has_rules_of(kRelease040) ||
                        std::ranges::all_of(grants, [&](const GrantPtr& grant) { return tables_.takes_grant(*grant); });
  if (!grants.empty() && !revoked.hindrance)
    revoked.hindrance = (*revoked.trouble)->part.value_or(node_part(revoked.spec->source));
  if (tables_.has_rules_of(kRelease040)) grants = unharmed_upcoming(tables_, *before);
  const ChainPtr published = publish(before, std::move(revoked));
  // Booking fails if a program has lost some of its processes since they were made.
  if (!grants.empty() && is_sound && book_all(grants)) put_at(published, published->next(), grants);
}

// False if it has to wait for displaced chains, or stays where it is.
bool Ledger::place_upcoming(const ChainPtr& before, const Need& need, const Repair::Item& item) {
  const Timed& next = before->next();
  // New ones might not be ready in time, so those that work stay. Ones that have an end back come beside them.
  const bool keeps = !leaves_time(tables_, **next.spec, next.at.plant_us) && upcoming_works(tables_, *before);
  // So do ones that may come back sooner than new ones would have loaded.
  if (need.verdict == Condition::down && need.best != nullptr && !leaves_time(tables_, **next.spec, next.at.plant_us) &&
      startup_of(**next.spec) > micros(timers::kFailAfter - timers::kDownAfter))
    return false;
  if (keeps && !is_hindered_by_an_end(*before)) return false;
  const std::vector<GrantPtr> replaced = keeps ? std::vector<GrantPtr>() : upcoming_grants(*before);
  if (need.has_lost_its_reservation) {
    const Booking booking = book_reservation(*before, need, item, replaced);
    if (booking != Booking::made) return booking == Booking::lost;
  } else {
    if (!book_instead(item.grants, replaced)) return true;
    if (yields(item.grants)) return false;
  }
  if (before->over()) return put_at(before, next, item.grants) != nullptr;
  Chain chain = *before;
  if (!keeps) erase_upcoming(chain);
  add_upcoming(chain, item.grants);
  publish(before, std::move(chain));
  return true;
}

// The sources have switched by now. This only brings the status and the sinks' duties into line.
void Ledger::switch_over(const ChainPtr& before) {
  const Timed& next = before->next();
  const Micros at_us = timed_instant(*before);
  Chain chain = *before;
  // Real programs have a trial as in any other change. A spec that runs is held until then, also if a put is in line.
  const bool is_tried = next.spec && (*next.spec)->attached && upcoming_works(tables_, *before) &&
                        needs_handover(tables_, *before, **next.spec);
  // So it is if that put's own trial is still open, or if the chain only lacks a source's or a sink's program.
  const bool waits = before->duty && (before->handover_us == 0 || tables_.has_rules_of(kRelease040));
  const bool holds_old =
      is_tried && (before->state == State::running ||
                   (waits && (before->dormant || Roster(tables_, *before, before->duty->generation).delivers())));
  chain.handover_us = is_tried ? std::optional(at_us) : std::nullopt;
  chain.awaits_source = false;
  for (Holding& holding : chain.grants) {
    if ((holds_old && holding.tenure != Tenure::on_trial) || before->is_upcoming(holding) ||
        holding.grant->is_fallback() || holding.phase == Phase::installing)
      continue;
    holding.stop_us = std::min(at_us, holding.phase == Phase::draining ? holding.stop_us : kNever);
    holding.phase = Phase::draining;
  }
  chain.timed.reset();
  if (!holds_old) chain.duty.reset();
  chain.failed_change.reset();
  chain.trouble.reset();
  chain.displacement.reset();
  undergo(chain, next.spec ? LifeEvent::admit : LifeEvent::retire);
  if (next.spec) {
    if (!before->is_waiting()) chain.spec_revision = tables_.revision + 1;
    chain.spec = *next.spec;
    chain.generation = next.generation;
    chain.due_us = best_upcoming(*before) != nullptr ? at_us : 0;
  }
  if (next.spec && best_upcoming(*before) == nullptr) {
    // It has a last try, now that the old specs make room.
    chain.generation = chain.spec_revision;
    undergo(chain, LifeEvent::displace,
            std::make_shared<const Refusal>(Refusal{.reason = Reason::path_failed,
                                                    .message = "the path that was reserved for it is lost",
                                                    .part = before->hindrance}));
  }
  const Stamp stamp = stamp_;
  stamp_.author = next.author;
  // The sources have not waited for a controller, so neither does the date.
  if (tables_.has_rules_of(kRelease030) && stamp_.wall_us != 0) {
    const Micros made_us = stamp_.wall_us - (tables_.time_us - next.at.plant_us);
    const bool was_on_time = made_us < next.at.wall_us + plant().timing().hyperperiod_us + kLeastNotice;
    stamp_.wall_us = was_on_time ? next.at.wall_us : made_us;
  }
  publish(before, std::move(chain));
  stamp_ = stamp;
}

void Ledger::switch_due() {
  while (next_switch_ <= tables_.time_us) {
    const auto due = std::ranges::min_element(switches_, {}, [](const auto& each) { return each.second.plant_us; });
    for (const std::string& id : absl::btree_set<std::string>(due->second.ids)) switch_over(find(id));
  }
}

void Ledger::index_switch(const Chain* before, const Chain& after) {
  if (before != nullptr ? before->timed == after.timed : !after.timed) return;
  const std::size_t count = switches_.size();
  bool has_ended = false;
  if (before != nullptr && before->timed) {
    const auto found = switches_.find(before->next().at.wall_us);
    found->second.ids.erase(before->id());
    has_ended = found->second.ids.empty();
    if (has_ended) switches_.erase(found);
  }
  if (after.timed) {
    Switch& own = switches_[after.next().at.wall_us];
    own.plant_us = after.next().at.plant_us;
    own.ids.insert(after.id());
  }
  if (!has_ended && switches_.size() == count) return;
  next_switch_ = kNever;
  for (const auto& [wall_us, each] : switches_) next_switch_ = std::min(next_switch_, each.plant_us);
}

}  // namespace frozen::ledger
