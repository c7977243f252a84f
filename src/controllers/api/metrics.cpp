// GET /metrics, in Prometheus's text format.

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "api/attention.h"
#include "api/changes.h"
#include "api/cluster.h"
#include "api/counts.h"
#include "api/parts.h"
#include "api/routes.h"
#include "api/saved_late.h"
#include "api/survey.h"
#include "api/timings.h"

namespace hollowmere::api {
namespace {

using controller::Counters;

// A series' rank, and the share of the samples that lie above it.
constexpr std::array kTails{std::pair("0.5", 0.5), std::pair("0.99", 1e-2), std::pair("0.999", 1e-3),
                            std::pair("1", 0.0)};

double seconds(Micros micros) { return static_cast<double>(micros) / kSecond; }

class Exposition {
 public:
  Exposition& gauge(std::string_view name, std::string_view meaning) { return family(name, "gauge", meaning); }
  Exposition& counter(std::string_view name, std::string_view meaning) {
    return family(fmt::format("{}_total", name), "counter", meaning);
  }

  template <class Number>
  Exposition& sample(Number value, std::string_view labels = {}, std::string_view suffix = {}) {
    text_ += fmt::format("hollowmere_{}{}{} {}\n", name_, suffix, labels.empty() ? "" : fmt::format("{{{}}}", labels),
                         static_cast<double>(value));
    return *this;
  }

  template <class Buckets>
  void histogram(std::string_view name, std::string_view meaning, std::span<const Micros> bounds,
                 const Buckets& buckets, Micros sum_us) {
    family(name, "histogram", meaning);
    std::uint64_t count = 0;
    for (std::size_t index = 0; index < buckets.size(); ++index) {
      count += buckets[index];
      sample(count, index < bounds.size() ? fmt::format("le=\"{}\"", seconds(bounds[index])) : "le=\"+Inf\"",
             "_bucket");
    }
    sample(seconds(sum_us), {}, "_sum").sample(count, {}, "_count");
  }

  http::Response response() && { return {200, std::move(text_), "text/plain; version=0.0.4; charset=utf-8"}; }

 private:
  Exposition& family(std::string_view name, std::string_view type, std::string_view meaning) {
    name_ = name;
    text_ += fmt::format("# HELP hollowmere_{0} {1}\n# TYPE hollowmere_{0} {2}\n", name, meaning, type);
    return *this;
  }

  std::string name_;
  std::string text_;
};

template <class Value>
std::string label(std::string_view name, const Value& value) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(fmt::to_string(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

void add_api(Exposition& out, const Tally& tally) {
  out.counter("http_responses", "Answers by HTTP status.");
  for (std::size_t status = 0; status < tally.answers.size(); ++status) {
    if (status == 200 || tally.answers[status] > 0) out.sample(tally.answers[status].load(), label("code", status));
  }
  out.counter("decisions", "Requests to this controller to change chains, by outcome and reason.");
  out.sample(tally.accepted.load(), R"(outcome="accepted",reason="none")");
  for (const Reason reason :
       {Reason::impossible, Reason::no_room, Reason::path_unhealthy, Reason::search_gave_up, Reason::key_reused,
        Reason::not_found, Reason::stale_revision, Reason::busy, Reason::no_quorum, Reason::timed_out,
        Reason::already_timed, Reason::too_late, Reason::no_result, Reason::not_upgraded, Reason::undone,
        Reason::change_open, Reason::cancelled, Reason::superseded, Reason::needs_interrupt}) {
    out.sample(
        tally.refused[static_cast<std::size_t>(reason)].load(),
        label("outcome", status_of(reason) == 503 ? "unknown" : "refused") + "," + label("reason", name_of(reason)));
  }
  out.histogram("decision_duration_seconds", "From a request for one chain or an atomic changeover to its decision.",
                Tally::kDecisionBounds, tally.decision_buckets, static_cast<Micros>(tally.decision_sum_us));
  out.gauge("watchers", "Open event streams.").sample(tally.watchers.load());
}

void add_controller(Exposition& out, const controller::Cluster& cluster, const replica::Status& log) {
  out.gauge("has_leader", "1 if this controller knows of a leader.").sample(cluster.role.leader.has_value());
  out.gauge("is_leader", "1 if this controller leads.").sample(cluster.role.leader == cluster.self);
  out.gauge("quarantined", "1 until this controller has caught up after its start.").sample(cluster.role.quarantined);
  out.gauge("term", "The present election term.").sample(cluster.role.term);
  out.gauge("uncommitted_entries", "Log entries here that are not yet known to be on a majority.")
      .sample(log.last_index - std::min(log.last_index, log.commit_index));
  out.gauge("controllers", "Controllers in the cluster.").sample(cluster.members.size());
  out.gauge("controllers_healthy", "Controllers that are heard and have caught up.")
      .sample(std::ranges::count_if(cluster.members, [](const auto& one) { return health_of(one) == "healthy"; }));
  out.gauge("agents", "Agents that some controller hears.").sample(cluster.agents.size());
  out.gauge("waiting_requests", "Requests in progress on this controller.").sample(cluster.waiting);
  for (const NamedCounter& counter : named_counters()) {
    out.counter(counter.name, counter.meaning).sample(cluster.counters.*counter.value);
  }
  out.histogram("replacement_duration_seconds", "From displaced to running again.", Counters::kOutageBounds,
                cluster.counters.replacement_buckets, cluster.counters.replacement_sum_us);
}

void add_chains(Exposition& out, const ledger::Tables& tables, const Census& census) {
  out.gauge("revision", "The ledger's revision on this controller.").sample(tables.revision);
  out.gauge("chains", "Chains by state.");
  for (const State state : kListedStates) out.sample(census.count(state), label("state", name_of(state)));
  out.gauge("open_changes", "Changes that are neither committed nor aborted, by state.");
  const std::vector<ledger::ChangePtr> changes = open_changes(tables);
  for (const ChangeState state :
       {ChangeState::preparing, ChangeState::armed, ChangeState::trial, ChangeState::aborting})
    out.sample(std::ranges::count(changes, state, &ledger::Change::state), label("state", name_of(state)));
}

void add_attention(Exposition& out, const std::vector<Problem>& problems) {
  const auto labels = [](const Problem& one) { return label("subject", one.subject) + "," + label("kind", one.kind); };
  out.gauge("attention", "How many controllers, nodes, links or chains need attention, by the kind of problem.");
  for (const Problem& problem : problems) out.sample(problem.count, labels(problem));
  out.gauge("attention_for", fmt::format("1 for each of the first {} that have a problem.", Problem::kMostNames));
  for (const Problem& problem : problems) {
    for (const std::string& name : problem.names) out.sample(1, labels(problem) + "," + label("name", name));
  }
  const auto add_chains = [&](std::string_view kind, std::string_view meaning) {
    const auto found = std::ranges::find(problems, kind, &Problem::kind);
    if (found != problems.end()) out.gauge(fmt::format("chains_{}", kind), meaning).sample(found->count);
  };
  add_chains("below_promise", "Chains on time in less than 99.9% of the last minutes' cycles.");
  add_chains("without_standby", "Chains that ask for a standby and have none that works.");
}

void add_parts(Exposition& out, const ledger::Tables& tables, const Survey& survey) {
  struct Kind {
    std::string label;
    std::array<std::size_t, static_cast<std::size_t>(Condition::failed) + 1> conditions{};
    std::array<std::size_t, 3> modes{};
    Load fullest;
  };
  std::array<Kind, 2> kinds{{{label("kind", "node")}, {label("kind", "link")}}};
  for (PartIndex part = 0; part < tables.plant->part_bound(); ++part) {
    if (!tables.plant->has_part(part)) continue;
    Kind& kind = kinds[is_link_part(part) ? 1 : 0];
    ++kind.conditions.at(static_cast<std::size_t>(tables.health[part].condition));
    ++kind.modes.at(static_cast<std::size_t>(std::min(tables.health[part].mode, Mode::draining)));
    kind.fullest = kind.fullest.or_fuller(survey.loads[part]);
  }
  out.gauge("parts", "Nodes and links by condition.");
  for (const Kind& kind : kinds) {
    for (std::size_t index = 0; index < kind.conditions.size(); ++index) {
      out.sample(kind.conditions[index], kind.label + "," + label("condition", name_of(static_cast<Condition>(index))));
    }
  }
  out.gauge("parts_in_maintenance", "Nodes and links that are cordoned or draining.");
  for (const Kind& kind : kinds) {
    for (const Mode mode : {Mode::cordoned, Mode::draining}) {
      out.sample(kind.modes[static_cast<std::size_t>(mode)], kind.label + "," + label("mode", name_of(mode)));
    }
  }
  out.gauge("fullest_slot_ratio", "The reserved share of the fullest slot.");
  for (const Kind& kind : kinds) out.sample(kind.fullest.peak, kind.label);
  out.gauge("fullest_resource_ratio", "The reserved share of the fullest resource, over all its slots.");
  for (const Kind& kind : kinds) out.sample(kind.fullest.mean, kind.label);
  out.gauge("clock_error_seconds", "The difference between nodes' clocks that the proofs allow for.")
      .sample(seconds(tables.plant->timing().clock_error_us));
}

void add_saved_late(Exposition& out, const controller::Cluster& cluster) {
  constexpr std::size_t kMostChains = 500;
  const auto all = saved_late_by_chain(cluster);
  out.counter("chain_saved_late",
              "Results that met their deadline after their frames had fallen behind their booking.");
  for (const auto& [chain, results] : std::span(all).first(std::min(all.size(), kMostChains)))
    out.sample(results, label("chain", chain));
}

// A plant may have any number of profiles and programs, so only the first of each get series.
void add_timings(Exposition& out, const std::vector<Comparison>& all) {
  constexpr std::size_t kMostGroups = 50;
  struct Group {
    analysis::Histogram measured;
    const Jitter* profile = nullptr;
    Micros wcet_us = kNever;
  };
  std::map<std::string, Group> profiles;
  std::map<std::string, Group> programs;
  for (const Comparison& one : all) {
    if (one.measured->recent.bins.empty()) continue;
    const char* kind = is_link_resource(one.subject().resource) ? "link" : "node";
    auto& groups = one.is_stage() ? programs : profiles;
    Group& group = groups[one.is_stage() ? label("program", one.subject().program)
                                         : label("kind", kind) + "," + label("profile", one.profile->name)];
    group.measured.add(one.measured->recent);
    group.profile = one.profile;
    group.wcet_us = std::min(group.wcet_us, one.wcet_us);
    if (groups.size() > kMostGroups) groups.erase(std::prev(groups.end()));
  }
  const auto add_tails = [&](const std::map<std::string, Group>& groups, auto time_of) {
    for (const auto& [labels, group] : groups) {
      for (const auto& [rank, tail] : kTails) {
        const std::optional<Micros> us = time_of(group, tail);
        if (us) out.sample(seconds(*us), labels + "," + label("rank", rank));
      }
    }
  };
  const auto measured = [](const Group& group, double tail) { return group.measured.passed_by(tail); };
  out.gauge("jitter_seconds", "What that share of attached chains' frames stayed within in the last minutes.");
  add_tails(profiles, measured);
  out.gauge("declared_jitter_seconds", "The same, as the profile declares it.");
  add_tails(profiles, [](const Group& group, double tail) { return analysis::passed_by(*group.profile, tail); });
  out.gauge("run_time_seconds", "What that share of a program's turns stayed within in the last minutes.");
  add_tails(programs, measured);
  out.gauge("wcet_seconds", "The least wcet_us that a stage declares for the program.");
  for (const auto& [labels, group] : programs) out.sample(seconds(group.wcet_us), labels);
}

// The slowest get the series, since those are what people look for.
void add_run_times_by_node(Exposition& out, const std::vector<Comparison>& all, const Plant& plant) {
  constexpr std::size_t kMostPairs = 200;
  struct Pair {
    analysis::Histogram measured;
    double share_of_wcet = 0;  // that its longest turn took
  };
  std::map<std::string, Pair> by_labels;
  for (const Comparison& one : all) {
    if (!one.is_stage() || one.measured->recent.bins.empty()) continue;
    const std::string& node = plant.part_id(part_of(one.subject().resource));
    Pair& pair = by_labels[label("node", node) + "," + label("program", one.subject().program)];
    pair.measured.add(one.measured->recent);
    pair.share_of_wcet = std::max(pair.share_of_wcet,
                                  seconds(one.measured->recent.longest_us) / seconds(std::max<Micros>(1, one.wcet_us)));
  }
  std::vector<std::pair<std::string, Pair>> pairs(by_labels.begin(), by_labels.end());
  std::ranges::stable_sort(pairs, std::greater(), [](const auto& one) { return one.second.share_of_wcet; });
  out.gauge("node_run_time_seconds",
            "What that share of a program's turns on one node stayed within in the last minutes.");
  for (const auto& [labels, pair] : pairs | std::views::take(kMostPairs)) {
    for (const auto& [rank, tail] : kTails) {
      const std::optional<Micros> us = pair.measured.passed_by(tail);
      if (us) out.sample(seconds(*us), labels + "," + label("rank", rank));
    }
  }
  out.gauge("node_run_times_left_out", "Pairs of a node and a program that have no such series.")
      .sample(pairs.size() - std::min(pairs.size(), kMostPairs));
}

void add_processes(Exposition& out, const AttachedPrograms& programs) {
  out.gauge("program_processes", "Users' processes that are attached and ready.");
  for (const ProgramRole role : {ProgramRole::source, ProgramRole::stage, ProgramRole::sink}) {
    std::int64_t processes = 0;
    for (const AttachedProgram& program : programs.all) processes += program.role == role ? program.processes : 0;
    out.sample(processes, label("role", name_of(role)));
  }
}

void add_agent_uses(Exposition& out, const Census& census) {
  double fullest = 0;
  for (const auto& [node, use] : census.agent_uses) fullest = std::max(fullest, use.share);
  out.gauge("fullest_agent_ratio", "The booked share of the processor time that the fullest agent has for real frames.")
      .sample(fullest);
}

Delivery at_all_sinks(const Delivery& chain) {
  Delivery all;
  for (const Delivery& sink : chain.sinks.value.empty() ? std::span(&chain, 1) : std::span(chain.sinks.value))
    all.add(sink);
  for (const Delivery& sink : chain.former_sinks.value) all.add(sink);
  return all;
}

// If there are too many chains, those that have missed lately come first, and then those that have missed most.
void add_counts_by_chain(Exposition& out, const Counts& counts, const ledger::Tables& tables,
                         const RecentMisses& recent) {
  constexpr std::size_t kMostChains = 500;
  struct Row {
    std::string_view id;
    bool has_missed_lately = false;
    std::uint64_t missed = 0;
    std::uint64_t cycles = 0;
  };
  std::vector<Row> rows;
  for_each_chain(tables, [&](const Chain& chain) {
    const auto counted = std::ranges::lower_bound(counts.deliveries, chain.id(), {}, &Delivery::id);
    if (counted == counts.deliveries.end() || counted->id != chain.id()) return;
    const Delivery all = at_all_sinks(*counted);
    rows.push_back({counted->id, recent.has_missed(chain.id()), all.cycles() - all.on_time, all.cycles()});
  });
  const std::span shown = std::span(rows).first(std::min(rows.size(), kMostChains));
  std::ranges::partial_sort(rows, rows.begin() + std::ssize(shown), [](const Row& one, const Row& other) {
    return std::tie(other.has_missed_lately, other.missed, one.id) <
           std::tie(one.has_missed_lately, one.missed, other.id);
  });
  out.counter("chain_cycles", "Cycles that one chain's sinks have counted.");
  for (const Row& row : shown) out.sample(row.cycles, label("chain", row.id));
  out.counter("chain_misses", "Those of them that were missed.");
  for (const Row& row : shown) out.sample(row.missed, label("chain", row.id));
  out.gauge("chains_left_out", "Chains that have no such series.").sample(rows.size() - shown.size());
}

void add_delivery(Exposition& out, const Counts& reply) {
  Delivery all;
  for (const Delivery& chain : reply.deliveries) all.add(at_all_sinks(chain));
  // A gauge, since a sink's counts go when its agent restarts or forgets a retired chain.
  auto&& cycles = out.gauge("cycles", "Cycles that the sinks have counted: on time, or missed for the cause given.");
  cycles.sample(all.on_time, label("outcome", "on_time"));
  for (const MissCause& cause : kMissCauses) cycles.sample(all.*cause.count, label("outcome", cause.name));
  out.gauge("agents_without_counts", "Agents that did not give their counts in time.").sample(reply.unheard_agents);
}

}  // namespace

// A controller without a quorum is the one whose metrics matter most, so it leaves out only what it cannot know.
void get_metrics(Call& call) {
  call.ask(controller::ReadCluster{}, [](Call& call, controller::Reply& reply) {
    Exposition out;
    add_api(out, call.context.tally);
    add_controller(out, *reply.cluster, call.context.service.status());
    const std::vector<net::Certificate> certificates = call.context.settings.certificates();
    const Census census = census_of(reply, call.context);
    add_attention(out, find_problems(reply, census, certificates));
    if (!certificates.empty()) {
      out.gauge("certificate_expiry_timestamp_seconds", "When the first of the certificates in use expires.")
          .sample(seconds(std::ranges::min(certificates, {}, &net::Certificate::not_after_us).not_after_us));
    }
    if (reply.view) {
      add_chains(out, *reply.view, census);
      add_processes(out, *reply.view->programs);
      add_agent_uses(out, census);
      const std::vector<Comparison> timings = compare_timings(reply, census);
      add_timings(out, timings);
      add_run_times_by_node(out, timings, *reply.view->plant);
      add_saved_late(out, *reply.cluster);
      add_parts(out, *reply.view, *call.context.surveys.recent(*reply.view));
    }
    if (!is_serving(*reply.cluster)) return call.answer(std::move(out).response());
    with_recent_counts(call, [out = std::move(out), view = reply.view](Call& call, const Counts& counts) mutable {
      if (!counts.refusal) add_delivery(out, counts);
      if (!counts.refusal && view) add_counts_by_chain(out, counts, *view, *call.context.counts.misses());
      call.answer(std::move(out).response());
    });
  });
}

}  // namespace hollowmere::api
