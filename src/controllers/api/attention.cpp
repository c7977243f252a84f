#include "api/attention.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>
#include <utility>

#include "api/changes.h"
#include "api/parts.h"
#include "api/programs.h"
#include "api/timed.h"
#include "api/timings.h"
#include "base/wall_clock.h"
#include "ledger/failures/shared_copies.h"
#include "ledger/grants/state_rules.h"
#include "ledger/suspension.h"
#include "model/waits.h"

namespace hollowmere::api {
namespace {

// On a healthy plant each step of a change takes far less, apart from loading programs.
constexpr Micros kUsualWait = 2 * kSecond;

void judge_controllers(std::vector<Problem>& problems, const controller::Cluster& cluster) {
  problems.push_back({"cluster", "no_leader", true, "this controller knows of no leader, so it can decide nothing",
                      cluster.role.leader ? 0U : 1U});
  constexpr std::pair<std::string_view, std::string_view> kWords[]{{"unreachable", "unreachable"},
                                                                   {"quarantined", "catching up"},
                                                                   {"starved", "short of processor time"},
                                                                   {"slow_disk", "with a slow disk"},
                                                                   {"lagging", "lagging behind the others"}};
  for (const auto& [kind, words] : kWords) {
    Problem& problem = problems.emplace_back(Problem{"controller", kind, false, words});
    for (std::size_t index = 0; index < cluster.members.size(); ++index) {
      if (health_of(cluster.members[index]) == kind) problem.add(fmt::to_string(index));
    }
  }
  Problem claimed{"node", "second_agent", false, "claimed by a second agent, which was rejected"};
  for (const health::MemberStatus& member : cluster.members) {
    if (!member.heard) continue;
    for (const std::string& name : member.second_agents) claimed.add(name);
  }
  problems.push_back(std::move(claimed));
  const auto add_accounts = [&](Problem problem, std::string health::MemberStatus::*account) {
    for (std::size_t index = 0; index < cluster.members.size(); ++index) {
      if ((cluster.members[index].*account).empty()) continue;
      problem.add(fmt::to_string(index));
      problem.example = cluster.members[index].*account;
    }
    problems.push_back(std::move(problem));
  };
  add_accounts({"controller", "failed_check", false, "with a fault of its own in the last hour"},
               &health::MemberStatus::failed_check);
  add_accounts({"controller", "refused_credentials", false, "with a token or certificate file that it has not taken"},
               &health::MemberStatus::refused_credentials);
}

// An open connection outlives its certificate, so nothing else shows the danger until one breaks.
void judge_certificates(std::vector<Problem>& problems, std::span<const net::Certificate> certificates) {
  constexpr Micros kNotice = 30 * 86'400 * kSecond;
  const Micros now_us = wall_now_us();
  Problem expired{"certificate", "expired", true, "expired"};
  Problem expiring{"certificate", "expiring", false, "about to expire"};
  for (const net::Certificate& one : certificates) {
    const Micros notice_us = std::min(kNotice, (one.not_after_us - one.not_before_us) / 3);
    if (one.not_after_us - now_us < notice_us) (one.not_after_us < now_us ? expired : expiring).add(one.name);
  }
  problems.insert(problems.end(), {expired, expiring});
}

void judge_tokens(std::vector<Problem>& problems, const ledger::Access& access) {
  Problem& problem = problems.emplace_back(
      Problem{"token", "suspended", false, "suspended since a restore, to be confirmed or revoked"});
  for (const ledger::Token& token : access.tokens) {
    if (is_suspended(token)) problem.add(token.name);
  }
}

void judge_chains(std::vector<Problem>& problems, const ledger::Tables& tables, const Census& census) {
  const std::vector<Shortfall> all = shortfalls(tables, census);
  const std::size_t first = problems.size();
  for (const Shortfall& one : all) problems.push_back({"chain", one.kind, one.urgent, one.words});
  for (const ChainPtr& chain : census.of_note) {
    for (std::size_t index = 0; index < all.size(); ++index) {
      if (!all[index].applies(*chain)) continue;
      Problem& problem = problems[first + index];
      problem.add(chain->id());
      if (problem.kind == "unconfirmed" && problem.names.front() == chain->id())
        problem.example = fmt::format("{} waits for {}", chain->id(), waits_for(*chain, *tables.plant));
    }
  }
}

// A host that has lost both the controllers and another host of its device falls silent, and cannot say so.
void judge_hosts(std::vector<Problem>& problems, const ledger::Tables& tables) {
  Problem silent{"chain", "host_may_be_silent", true,
                 "with a device whose host may have stopped, since no controller hears that host or its spare"};
  const Plant& plant = *tables.plant;
  const auto condition_of = [&](NodeIndex node) { return tables.health[node_part(node)].condition; };
  std::set<std::pair<NodeIndex, NodeIndex>> alone;  // devices, and their hosts
  for (NodeIndex device = 0; plant.has_segments() && device < plant.nodes().size(); ++device) {
    const auto& hosts = plant.nodes()[device].hosts;
    if (std::ranges::none_of(hosts, [&](NodeIndex host) { return is_silent(condition_of(host)); })) continue;
    for (const NodeIndex host : hosts) {
      if (is_out_of_touch(condition_of(host))) alone.emplace(device, host);
    }
  }
  for (const ChainPtr& chain : alone.empty() ? std::vector<ChainPtr>() : tables.sorted_chains()) {
    std::map<HostedEnd, NodeIndex> present;
    for (const Stint& stint : chain->stints) {
      if (stint.from_us <= tables.time_us) present[stint.end] = stint.host;
    }
    const auto is_alone = [&](const auto& one) { return alone.contains({one.first.device, one.second}); };
    if (!chain->over() && std::ranges::any_of(present, is_alone)) silent.add(chain->id());
  }
  problems.push_back(std::move(silent));
}

void judge_changes(std::vector<Problem>& problems, const ledger::Tables& tables, const Census& census) {
  Problem failing{"change", "trial_failed", true, "that failed on trial and still stands"};
  Problem untested{"change", "untested", false, "on trial with untested programs"};
  Problem not_ready{"change", "not_ready", false, "not ready"};
  const OutstandingByChange by_change(tables, census);
  const Micros wall_us = present_of(tables, census.now_us).wall_us;
  for (const ledger::ChangePtr& change : open_changes(tables)) {
    const Outstanding& outstanding = by_change.of(change->id);
    const Micros waited_us = wall_us - change->changed_wall_us;
    const auto add_to = [&](Problem& problem, const std::string& example) {
      if (problem.count == 0) problem.example = example;
      problem.add(fmt::to_string(change->id));
    };
    if (change->state == ChangeState::trial && change->reason) {
      add_to(failing, (*change->reason)->message);
    } else if (change->state == ChangeState::trial) {
      if (!outstanding.untested.empty() && (outstanding.is_idle || waited_us > kUsualWait))
        add_to(untested, outstanding.account());
    } else if (change->state == ChangeState::preparing && waited_us > kUsualWait + outstanding.startup_us) {
      add_to(not_ready, outstanding.account());
    }
  }
  problems.insert(problems.end(), {failing, untested, not_ready});
}

void judge_set_times(std::vector<Problem>& problems, const ledger::Tables& tables, const Census& census,
                     std::optional<Micros> plant_us) {
  Problem off_time{"changeover", "off_time", false, "that would miss its time of day; cancel it and apply it again"};
  std::set<Micros> times;
  const Instant now = present_of(tables, plant_us);
  for (const ChainPtr& chain : census.of_note) {
    if (chain->timed && plant_us && is_off_time(chain->next().at, *tables.plant, now))
      times.insert(chain->next().at.wall_us);
  }
  for (const Micros wall_us : times)
    off_time.add(absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(wall_us), absl::UTCTimeZone()));
  problems.push_back(std::move(off_time));
}

void judge_parts(std::vector<Problem>& problems, const ledger::Tables& tables) {
  const std::vector<PartIndex> parts = parts_of_note(tables);
  for (auto condition = Condition::failed; !is_well(condition);
       condition = static_cast<Condition>(static_cast<int>(condition) - 1)) {
    Problem nodes{"node", name_of(condition), false, name_of(condition)};
    Problem links{"link", name_of(condition), false, name_of(condition)};
    for (const PartIndex part : parts) {
      if (tables.health[part].condition != condition || !is_at_fault(tables, part)) continue;
      (is_link_part(part) ? links : nodes).add(tables.plant->part_id(part));
    }
    problems.insert(problems.end(), {nodes, links});
  }
}

// A spare cable that is cut shows only as such a way. One that passes a part with a fault of its own is no news.
void judge_ways(std::vector<Problem>& problems, const ledger::Tables& tables) {
  Problem silent{"way", "silent", false, "that no keep-alive or ping gets through"};
  Problem degraded{"way", "degraded", false, "degraded"};
  const Plant& plant = *tables.plant;
  const auto is_explained = [&](ResourceIndex link) {
    return std::ranges::any_of(std::array{part_of(link), node_part(plant.from(link)), node_part(plant.to(link))},
                               [&](PartIndex part) { return !is_well(tables.health[part].condition); });
  };
  for (const ledger::BadWay& bad : tables.bad_ways) {
    const std::vector<ResourceIndex> links = links_of(plant, bad.way);
    if (links.empty() || std::ranges::any_of(links, is_explained)) continue;
    (is_silent(bad.condition) ? silent : degraded)
        .add(fmt::format("{} to {} over {}", plant.nodes()[plant.from(links.front())].id,
                         plant.nodes()[plant.to(links.back())].id, plant.part_id(link_part(bad.link))));
  }
  problems.insert(problems.end(), {silent, degraded});
}

void judge_timings(std::vector<Problem>& problems, const controller::Reply& reply, const Census& census) {
  Problem stages{"stage", "over_wcet", false, "slower than wcet_us and the node's profile allow"};
  Problem nodes{"node", "broken_profile", false, "with more jitter than declared"};
  Problem links{"link", nodes.kind, false, nodes.words};
  std::optional<PartIndex> last;  // a link's two directions are neighbours
  for (const Comparison& one : compare_timings(reply, census)) {
    if (!one.breach) continue;
    const PartIndex part = part_of(one.subject().resource);
    const std::string& id = reply.view->plant->part_id(part);
    if (one.is_stage()) {
      stages.add(fmt::format("{} of {} on {}", one.subject().program, one.subject().chain, id));
    } else if (std::exchange(last, part) != part) {
      (is_link_part(part) ? links : nodes).add(id);
    }
  }
  problems.insert(problems.end(), {stages, nodes, links});
}

void judge_agents(std::vector<Problem>& problems, const controller::Cluster& cluster, const Plant& plant,
                  const Census& census) {
  Problem overloaded{"node", "overloaded", true, "with an overloaded agent, which drops some chains' frames"};
  for (const protocol::TimingsPtr& timings : cluster.timings) {
    if (!timings->is_overloaded) continue;
    for (const NodeIndex node : timings->nodes.value) {
      if (plant.has_part(node_part(node))) overloaded.add(plant.nodes()[node].id);
    }
  }
  Problem overbooked{"node", "overbooked", false, "whose agent is booked for more than it has timed itself to carry"};
  for (const auto& [node, use] : census.agent_uses) {
    if (!use.fits()) overbooked.add(plant.nodes()[node].id);
  }
  problems.insert(problems.end(), {overloaded, overbooked});
}

std::function<bool(const Chain&)> is_on_draining_part(const ledger::Tables& tables) {
  const std::vector<PartIndex> parts = draining_parts(tables);
  if (parts.empty()) return [](const Chain& /*chain*/) { return false; };
  return [&plant = *tables.plant, set = PartSet(*tables.plant, parts)](const Chain& chain) {
    return set.carries(plant, chain);
  };
}

// Admission makes no such pair of chains. A lost process or node does, and an older release has.
std::function<bool(const Chain&)> endangers_others(const ledger::Tables& tables, std::span<const ChainPtr> attached) {
  const auto copies = std::make_shared<ledger::SharedCopies>(tables);
  for (const ChainPtr& chain : attached) {
    if (!chain->over()) copies->add(*chain->spec);
  }
  return [copies](const Chain& chain) {
    for (std::size_t stage = 0; !chain.over() && stage < chain.spec->stages.size(); ++stage) {
      if (copies->victim_of(*chain.spec, stage)) return true;
    }
    return false;
  };
}

// Only stored data has such a grant, and it is replaced as soon as there is room.
bool cuts_frames(const Chain& chain) {
  return std::ranges::any_of(chain.grants,
                             [](const Holding& one) { return one.phase != Phase::draining && one.grant->cuts_frames; });
}

bool is_unconfirmed_for_long(const Chain& chain, const ledger::Tables& tables, Micros now_us) {
  return chain.state != State::revoked && std::ranges::any_of(unconfirmed_of(chain), [&](NodeIndex node) {
           return tables.health[node_part(node)].condition >= Condition::unreachable ||
                  now_us > chain.changed_us + kUsualWait;
         });
}

// An abort of its change would displace it.
bool has_no_way_back(const Chain& chain) {
  const Candidate* candidate = chain.immediate();
  return candidate != nullptr && candidate->kind <= Candidate::retire && candidate->has_switched &&
         chain.committed().state == State::displaced;
}

}  // namespace

std::vector<Shortfall> shortfalls(const ledger::Tables& tables, const Census& census) {
  return {
      {"revoked", true, "revoked", [](const Chain& chain) { return chain.state == State::revoked; }},
      {"displaced", true, "displaced", [](const Chain& chain) { return chain.state == State::displaced; }},
      {"unheard", true, "unheard", [](const Chain& chain) { return chain.unheard; }},
      {"without_source", true, "without a program as the source",
       [](const Chain& chain) { return chain.source_missing; }},
      {"without_sink", true, "without a program as the sink", [](const Chain& chain) { return chain.sink_missing; }},
      {"without_results", true, "whose sinks hear only failures", [](const Chain& chain) { return chain.is_failing; }},
      {"without_some_ends", true, "without some sources or sinks",
       [](const Chain& chain) { return !chain.without.empty(); }},
      {"failing_frames", true, "whose frames keep failing in a stage that is not to blame", has_failing_frames(tables)},
      {"below_promise", true, "below 99.9% in the last 5 minutes",
       [&tables](const Chain& chain) {
         return !chain.over() && tables.below_promise && (*tables.below_promise)->until(chain.id()) > tables.time_us;
       }},
      {"too_old", false, "with pictures that are older than the deadline",
       [ids = census.too_old](const Chain& chain) { return std::ranges::binary_search(ids, chain.id()); }},
      {"beyond_rate", false, "with more frames than its trigger allows",
       [ids = census.beyond_rate](const Chain& chain) {
         return !chain.spec->pool && std::ranges::binary_search(ids, chain.id());
       }},
      {"beyond_pool", false, "whose pool's cameras fire more often than it declares, or together",
       [ids = census.beyond_rate](const Chain& chain) {
         return chain.spec->pool && std::ranges::binary_search(ids, chain.id());
       }},
      {"unconfirmed", false, "with an order that a source has not confirmed",
       [&tables, now_us = census.now_us](const Chain& chain) {
         return is_unconfirmed_for_long(chain, tables, now_us);
       }},
      {"no_way_back", false, "on trial whose old spec has lost its place", has_no_way_back},
      {"timed_change_at_risk", false, "whose timed change has lost its place",
       [](const Chain& chain) { return chain.hindrance.has_value(); }},
      {"timed_change_without_program", false, "whose timed change has no program as its source or its sink",
       [&tables](const Chain& chain) { return !chain.is_waiting() && next_lacks_an_end(tables, chain); }},
      {"without_protection", false, "without protection", [](const Chain& chain) { return chain.protection_missing; }},
      {"without_standby", false, "without standby", [](const Chain& chain) { return chain.standby_missing; }},
      {"without_state_copy", false, "with a state that has no copy on a second machine",
       [&tables](const Chain& chain) {
         return chain.state != State::retired && ledger::has_state_on_one_machine(*tables.plant, *chain.leading().spec);
       }},
      {"short_of_processes", false, "with too few processes of a program",
       is_short_of_processes(tables, census.of_note)},
      {"sharing_last_processes", false, "with protection, whose frames could crash the last process of other chains",
       endangers_others(tables, census.of_note)},
      {"on_degraded_links", false, "on degraded links", [](const Chain& chain) { return chain.degraded.has_value(); }},
      {"on_draining_parts", false, "still on draining parts", is_on_draining_part(tables)},
      {"cutting_frames", false, "with an old grant that cuts frames", cuts_frames},
  };
}

std::string_view health_of(const health::MemberStatus& member) {
  if (!member.heard) return "unreachable";
  if (member.ailment != replica::Ailment::none) return name_of(member.ailment);
  if (member.quarantined) return "quarantined";
  return member.lags ? "lagging" : "healthy";
}

void Problem::add(std::string_view name) {
  if (std::binary_search(names.begin(), names.end(), name)) return;
  ++count;
  if (names.size() == kMostNames && name >= names.back()) return;
  names.emplace(std::lower_bound(names.begin(), names.end(), name), name);
  names.resize(std::min(names.size(), kMostNames));
}

std::string Problem::message() const {
  constexpr std::size_t kSpoken = 3;
  if (names.empty()) return std::string(words);
  return fmt::format(
      "{} {}{} {} ({}{}){}{}", count, subject, count == 1 ? "" : "s", words, count > kSpoken ? "such as " : "",
      fmt::join(std::span(names).first(std::min(kSpoken, names.size())), ", "), example.empty() ? "" : ": ", example);
}

std::vector<Problem> find_problems(const controller::Reply& reply, const Census& census,
                                   std::span<const net::Certificate> certificates) {
  std::vector<Problem> problems;
  judge_controllers(problems, *reply.cluster);
  judge_certificates(problems, certificates);
  if (reply.view) {
    judge_tokens(problems, *reply.view->access);
    judge_chains(problems, *reply.view, census);
    judge_hosts(problems, *reply.view);
    judge_changes(problems, *reply.view, census);
    judge_parts(problems, *reply.view);
    judge_ways(problems, *reply.view);
    judge_programs(problems, *reply.view, census.of_note);
    judge_set_times(problems, *reply.view, census, reply.cluster->plant_us);
    judge_timings(problems, reply, census);
    judge_agents(problems, *reply.cluster, *reply.view->plant, census);
  }
  std::ranges::stable_partition(problems, &Problem::urgent);
  return problems;
}

bool is_at_fault(const ledger::Tables& tables, PartIndex part) {
  if (is_well(tables.health[part].condition)) return false;
  if (!is_link_part(part)) return true;
  const Link& link = tables.plant->links()[index_of_part(part)];
  return !is_silent(tables.health[node_part(link.a)].condition) &&
         !is_silent(tables.health[node_part(link.b)].condition);
}

}  // namespace hollowmere::api
