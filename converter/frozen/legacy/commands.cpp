// What each command did, in formats 1 to 3.

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/legacy/lifecycle.h"
#include "converter/frozen/legacy/replay.h"

namespace frozen::legacy {
namespace {

Outcome refuse(Reason reason, std::string message, std::uint32_t step = 0) {
  return {.refusal = std::make_shared<const Refusal>(Refusal{reason, std::move(message)}), .refused_step = step};
}

const std::string& id_in(const Step& step) {
  return step.index() == 0 ? std::get<Put>(step).spec->id : std::get<Retire>(step).id;
}

bool has_part(const Layout& layout, Place part) {
  const auto in = [&](const auto& parts) { return part / 2 < parts.size() && !parts[part / 2].removed; };
  return part % 2 == 1 ? in(layout.links) : in(layout.nodes);
}

bool all_open(const Head& head, const std::vector<GrantPtr>& grants, Condition worst) {
  for (const GrantPtr& grant : grants) {
    for (const Place part : parts_of(head.layout, *grant)) {
      if (head.health.at(part).condition > worst || head.health[part].mode != Mode::open) return false;
    }
  }
  return true;
}

std::set<Place> altered_parts(const Layout& present, const Layout& next) {
  const auto changed = [&](auto before, const auto& after) {
    const auto jitter = [](const Layout& in, std::int32_t at) { return at < 0 ? Jitter{} : in.profiles.at(at); };
    const bool same_jitter = jitter(present, std::exchange(before.jitter, after.jitter)) == jitter(next, after.jitter);
    return !same_jitter || before != after;
  };
  std::set<Place> parts;
  for (Place at = 0; at < present.nodes.size(); ++at) {
    if (changed(present.nodes[at], next.nodes.at(at))) parts.insert(2 * at);
  }
  for (Place at = 0; at < present.links.size(); ++at) {
    if (present.timing != next.timing || changed(present.links[at], next.links.at(at))) parts.insert(2 * at + 1);
  }
  return parts;
}

}  // namespace

// `changing` has, for each step, the put that would change its chain, or null.
std::optional<Outcome> Replay::objection(const Decide& decide, const std::vector<const Put*>& changing) const {
  if (decide.if_ledger.value_or(tables_.revision) != tables_.revision) {
    return refuse(Reason::stale_revision,
                  fmt::format("the ledger is at revision {}, not {}", tables_.revision, *decide.if_ledger));
  }
  for (std::uint32_t at = 0; at < changing.size(); ++at) {
    const Step& step = decide.steps[at];
    const ChainPtr chain = find(id_in(step));
    if (!chain && step.index() == 1) return refuse(Reason::not_found, "there is no chain " + id_in(step), at);
    const Serial revision = chain ? chain->revision : 0;
    const Serial wanted = std::visit([&](const auto& one) { return one.if_match.value_or(revision); }, step);
    if (wanted == revision || (wanted == 0 && chain->state == State::retired)) continue;
    return refuse(Reason::stale_revision,
                  fmt::format("chain {} is at revision {}, not {}", id_in(step), revision, wanted), at);
  }
  for (std::uint32_t at = 0; at < changing.size(); ++at) {
    if (changing[at] == nullptr || !changing[at]->refusal) continue;
    return Outcome{decide.basis.value_or(tables_.openings) != tables_.openings, 0, changing[at]->refusal, at};
  }
  const auto outdated = [&](const Put* put) {
    return put != nullptr && (put->grants.empty() || decide.plant_version != tables_.plant_version ||
                              !all_open(tables_, put->grants, Condition::healthy));
  };
  return std::ranges::any_of(changing, outdated) ? std::optional(Outcome{.again = true}) : std::nullopt;
}

// Books the grants, and gives the resources on which the request's old grants must go at once.
std::optional<std::set<Place>> Replay::make_room(const Decide& decide, const Grants& grants) {
  std::set<Place> contested;
  if (book(grants)) return contested;
  Grants yielding;
  for (const Step& step : decide.steps) {
    const auto* put = std::get_if<Put>(&step);
    const ChainPtr chain = find(id_in(step));
    if (!chain || decide.changeover != (put == nullptr)) continue;
    for (const Holding& one : chain->grants) {
      if (decide.changeover || put->interrupt || one.phase == Phase::installing) yielding.push_back(one.grant);
    }
  }
  if (!book(grants, yielding)) return std::nullopt;
  for (const GrantPtr& grant : grants) {
    for (const auto& [resource, runs] : grant->hops) {
      if (std::ranges::max(booked_[resource]) > capacity(resource)) contested.insert(resource);
    }
  }
  return contested;
}

Outcome Replay::run(const Decide& decide) {
  std::vector<const Put*> changing;
  std::set<std::string> retiring;
  Grants grants;
  for (const Step& step : decide.steps) {
    const auto* put = std::get_if<Put>(&step);
    const ChainPtr chain = find(id_in(step));
    if (put == nullptr && decide.changeover) retiring.insert(id_in(step));
    if (put != nullptr && chain && !chain->over() && *chain->spec == *put->spec && !retiring.contains(id_in(step))) {
      put = nullptr;
    }
    changing.push_back(put);
    if (put != nullptr) grants.insert(grants.end(), put->grants.begin(), put->grants.end());
  }
  if (const auto outcome = objection(decide, changing)) return *outcome;
  const auto contested = make_room(decide, grants);
  if (!contested) return {.again = true};

  std::vector<ChainPtr> statuses;
  statuses.reserve(changing.size());
  for (const Step& step : decide.steps) statuses.push_back(find(id_in(step)));
  for (std::size_t at = 0; at < changing.size(); ++at) {
    const ChainPtr before = find(id_in(decide.steps[at]));
    if (decide.steps[at].index() == 0 || !before) continue;  // an earlier step may have pushed out a retired one
    Chain after = *before;
    after.state = State::retired;
    after.trouble.reset();
    std::erase_if(after.grants, [&](const Holding& one) {
      return std::ranges::any_of(one.grant->hops, [&](const Hop& hop) { return contested->contains(hop.resource); });
    });
    statuses[at] = publish(before, std::move(after));
  }
  for (std::size_t at = 0; at < changing.size(); ++at) {
    const Put* put = changing[at];
    if (put == nullptr) continue;
    const ChainPtr before = find(put->spec->id);
    Chain after{.spec = put->spec, .generation = tables_.revision + 1, .duty = before ? before->duty : std::nullopt};
    if (before && (!put->interrupt || decide.changeover || contested->empty())) after.grants = before->grants;
    hold(after, put->grants, 0);
    statuses[at] = publish(before, std::move(after));
  }
  return {.statuses = std::move(statuses)};
}

Outcome Replay::run(const Started& started) {
  const ChainPtr before = find(started.id);
  for (std::size_t at = 0; before && at < before->grants.size(); ++at) {
    if (before->grants[at].id != started.grant || before->grants[at].phase != Phase::installing) continue;
    Chain after = *before;
    after.grants[at].phase = Phase::active;
    after.grants[at].start_us = started.first_release_us;
    publish(before, std::move(after));
  }
  return {};
}

// Those with a grant on one of the parts' links, or with a duty at such a link that no grant serves; oldest first.
std::vector<ChainPtr> Replay::chains_on(const std::set<Place>& parts) const {
  if (parts.empty()) return {};
  std::vector<bool> links;
  std::vector<bool> sinks(tables_.layout.nodes.size());
  for (const Link& link : tables_.layout.links) {
    const bool at_node = !link.removed && (parts.contains(2 * link.a) || parts.contains(2 * link.b));
    links.push_back(at_node || parts.contains(2 * links.size() + 1));
    if (links.back() && !link.removed) sinks[link.a] = sinks[link.b] = true;
  }
  const auto on_link = [&](const Hop& hop) { return hop.resource % 3 != 0 && links[hop.resource / 3]; };
  std::vector<ChainPtr> found;
  for (const auto& [id, chain] : tables_.chains) {
    bool touched = chain->duty && sinks[chain->duty->sink] &&
                   std::ranges::count(chain->grants, chain->duty->generation, &Holding::generation) == 0;
    for (const Holding& one : chain->grants) touched |= std::ranges::any_of(one.grant->hops, on_link);
    if (touched) found.push_back(chain);
  }
  std::ranges::sort(found, {}, &Chain::revision);
  return found;
}

Outcome Replay::run(const SetHealth& set) {
  std::set<Place> changed;
  for (const auto [part, condition, since_us] : set.verdicts) {
    if (!has_part(tables_.layout, part) || tables_.health[part].condition == condition) continue;
    tables_.health[part] = {condition, tables_.health[part].mode, since_us};
    tables_.openings += condition == Condition::healthy ? 1 : 0;
    changed.insert(part);
  }
  for (const ChainPtr& chain : chains_on(changed)) publish(chain, *chain);
  return {};
}

Outcome Replay::run(const SetMode& set) {
  for (const Place part : set.parts) {
    if (!has_part(tables_.layout, part)) return refuse(Reason::not_found, "a part has been removed from the plant");
  }
  for (const Place part : set.parts) tables_.health[part].mode = set.mode;
  tables_.openings += set.mode == Mode::open ? 1 : 0;
  for (const ChainPtr& chain : chains_on({set.parts.begin(), set.parts.end()})) publish(chain, *chain);
  return {};
}

void Replay::rebook(const Repair::Item& item, const ChainPtr& before, bool last_chance) {
  if (!all_open(tables_, item.grants, last_chance ? Condition::held : Condition::healthy)) return;
  const bool exchanges = last_chance && item.frees_dead == Repair::Freeing::in_exchange;
  Chain after = *before;
  if (exchanges || !book(item.grants)) {
    Grants yielding;
    after.grants.clear();
    for (const Holding& one : before->grants) {
      !exchanges || is_dead(tables_, one) ? yielding.push_back(one.grant) : after.grants.push_back(one);
    }
    if (!last_chance || !book(item.grants, yielding)) return;
  }
  hold(after, item.grants, item.twin);
  publish(before, std::move(after));
}

Outcome Replay::run(const Repair& repair) {
  if (repair.plant_version != tables_.plant_version) return {.again = true};
  const auto want_for = [&](const Repair::Item& item) {
    const ChainPtr chain = find(item.id);
    return chain && chain->generation == item.generation ? want_of(tables_, *chain) : std::nullopt;
  };
  for (const Repair::Item& item : repair.items) {
    if (item.frees_dead != Repair::Freeing::first || !want_for(item).value_or(Want{}).last_chance) continue;
    const ChainPtr before = find(item.id);
    Chain after = *before;
    std::erase_if(after.grants, [&](const Holding& one) { return item.revocation || is_dead(tables_, one); });
    if (item.revocation) std::tie(after.state, after.trouble) = std::pair(State::revoked, item.revocation);
    publish(before, std::move(after));
  }
  for (const Repair::Item& item : repair.items) {
    const auto want = want_for(item);
    if (want && !item.grants.empty() && item.twin == want->twin) rebook(item, find(item.id), want->last_chance);
  }
  return {};
}

Outcome Replay::run(const SetPlant& set) {
  if (set.plant_version != tables_.plant_version) return {.again = true};
  const Layout& next = set.layout;
  const std::set<Place> altered = altered_parts(tables_.layout, next);
  const auto unproven = [&](const Holding& one) { return one.id >= set.proven_below; };
  for (const ChainPtr& chain : chains_on(altered)) {
    if (std::ranges::any_of(chain->grants, unproven)) return {.again = true};
  }
  tables_.health.resize(2 * std::max(next.nodes.size(), next.links.size()));
  tables_.addresses.resize(next.nodes.size());
  for (Place part = 0; part < tables_.health.size(); ++part) {
    const bool is_node = part % 2 == 0;
    if (has_part(next, part)) {
      if (is_node && !has_part(tables_.layout, part))
        tables_.health[part] = {Condition::unreachable, {}, tables_.time_us};
    } else if (altered.contains(part)) {
      tables_.health[part] = {};
      if (is_node) tables_.addresses[part / 2].clear();
    }
  }
  tables_.layout = next;
  ++tables_.plant_version;
  ++tables_.openings;
  return {};
}

Outcome Replay::run(const Register& agent) {
  for (const Place node : agent.nodes) {
    if (node < tables_.addresses.size()) tables_.addresses[node] = agent.address;
  }
  return {};
}

}  // namespace frozen::legacy
