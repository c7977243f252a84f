// GET /v1/chains/{id}/misses.

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "api/activity.h"
#include "api/routes.h"
#include "api/timed.h"
#include "api/writes.h"
#include "base/error.h"
#include "delivery/reasons.h"

namespace hollowmere::api {
namespace {

using delivery::Miss;
using protocol::Drop;
using protocol::Fate;
using protocol::Mishap;

constexpr std::size_t kDefaultLimit = 100;

// Both are in the order of their enums.
constexpr std::array kFates{"lost", "no_grant", "host_lag", "jitter", "absent", "overran", "failed", "too_large"};
constexpr std::array kMishaps{"came_late",     "agent_late", "overloaded", "no_slots", "incomplete",
                              "input_missing", "source",     "stage",      "sink",     "held_back"};

struct Wanted {
  std::optional<Micros> since_us;  // these two by the wall clock
  std::optional<Micros> until_us;
  std::optional<Micros> instance_us;
  std::size_t limit = kDefaultLimit;
};

// What the misses are told against.
struct Setting {
  const Plant& plant;
  Micros wall_lead_us = 0;       // the wall clock less plant time
  std::vector<Outage> failures;  // of this chain
};

// A device lives in the agent of another node.
const std::string& agent_of(const Plant& plant, const Drop& drop) { return plant.nodes()[plant.home(drop.witness)].id; }

std::string_view what_the_program_did(const Drop& drop) {
  if (drop.fate == Fate::absent) return "was not attached, or died";
  if (drop.fate == Fate::failed) return "failed";
  if (drop.fate == Fate::too_large) return "sent more than its spec allows";
  return drop.mishap == Mishap::sink ? "did not take it in time" : "did not answer in time";
}

std::string account_of(const Plant& plant, const Drop& drop) {
  switch (drop.mishap) {
    case Mishap::came_late:
      return drop.hop.from == drop.hop.to ? "it was ready too late" : "it arrived too late";
    case Mishap::agent_late:
      return fmt::format("the agent of {} was late", agent_of(plant, drop));
    case Mishap::overloaded:
      return fmt::format("the agent of {} was overloaded", agent_of(plant, drop));
    case Mishap::no_slots:
      return "its grant had no slots there any more";
    case Mishap::incomplete:
      return "only a part of it arrived";
    case Mishap::input_missing:
      return "an input never came";
    case Mishap::held_back:
      return "it came in time, but waited behind another frame";
    case Mishap::stage:
      return fmt::format("{} {}", drop.program.empty() ? "the stage" : drop.program, what_the_program_did(drop));
    default:
      return fmt::format("the {} {}", drop.mishap == Mishap::sink ? "sink" : "source", what_the_program_did(drop));
  }
}

void add_drop(Object& out, const Plant& plant, const Drop& drop) {
  {
    Object hop(out.key("hop"));
    const auto& [from, to] = drop.hop;
    from == to ? hop.add("node", plant.nodes()[to].id)
               : hop.add("from", plant.nodes()[from].id).add("to", plant.nodes()[to].id);
    if (drop.link) hop.add("link", plant.links()[*drop.link].id);
    if (drop.stage) hop.add("stage", +*drop.stage);
    if (!drop.program.empty()) hop.add("program", drop.program);
  }
  out.add("reason", kMishaps.at(static_cast<std::size_t>(drop.mishap))).add("agent", agent_of(plant, drop));
  if (drop.due_us) out.add("due_us", *drop.due_us - drop.first_release_us);
  if (drop.came_us) out.add("came_us", *drop.came_us - drop.first_release_us);
  out.add("message", account_of(plant, drop));
}

// A part that fails takes its frames with it, and leaves no record. But the history knows when it fell silent.
void add_silence(Object& out, const Setting& setting, const Miss& miss) {
  const auto failure = std::ranges::find_if(setting.failures, [&](const Outage& outage) {
    return outage.silent_us <= miss.last_release_us + outage.spec->deadline_us &&
           miss.first_release_us <=
               std::min(outage.outcome == State::revoked ? outage.back_us : outage.to_us, outage.next_us);
  });
  if (failure == setting.failures.end()) {
    out.add("reason", "unknown").add("message", miss.fate == Fate::lost ? "nothing arrived" : "no agent knows where");
    return;
  }
  const std::string_view kind = is_link_part(*failure->cause) ? "link" : "node";
  const std::string& id = setting.plant.part_id(*failure->cause);
  Object(out.key("part")).add(kind, id);
  const std::string program = failure->program.empty() ? "" : failure->program + " on ";
  out.add("reason", "outage").add("message", fmt::format("the chain had lost {}{} {}", program, kind, id));
}

void add_miss(Object& out, const Setting& setting, const Miss& miss) {
  format::write_time(out.key("at"), miss.first_release_us + setting.wall_lead_us);
  if (miss.cycles > 1) format::write_time(out.key("last_at"), miss.last_release_us + setting.wall_lead_us);
  // The sink's own number for a cycle has the phase that its grant had at first, which a repair may have changed.
  const bool has_own_name = miss.drop != nullptr && miss.drop->first_release_us == miss.drop->last_release_us;
  out.add("instance", has_own_name ? miss.drop->first_release_us : miss.first_release_us)
      .add("cycles", miss.cycles)
      .add("sink", setting.plant.nodes()[miss.sink].id)
      .add("cause", kFates.at(static_cast<std::size_t>(miss.fate)));
  miss.drop != nullptr ? add_drop(out, setting.plant, *miss.drop) : add_silence(out, setting, miss);
}

delivery::MissFilter filter_for(const Wanted& wanted, const Spec& spec, Micros wall_lead_us) {
  delivery::MissFilter filter{.limit = wanted.limit};
  if (wanted.instance_us) {
    const Cycles cycles(spec);
    filter.from_us = cycles.start_of(cycles.containing(*wanted.instance_us));
    filter.until_us = cycles.after(filter.from_us, 1);
  }
  if (wanted.since_us) filter.from_us = std::max(filter.from_us, std::max<Micros>(*wanted.since_us, 0) - wall_lead_us);
  if (wanted.until_us) {
    const Micros until_us = std::clamp(*wanted.until_us, Micros{0}, kNever / 2);
    filter.until_us = std::min(filter.until_us, until_us - wall_lead_us);
  }
  return filter;
}

std::vector<Outage> failures_of(const Call& call, const ledger::Tables& tables, const std::string& id) {
  return call.context.activity.with_outages(tables, [&](const Outages& outages) {
    std::vector<Outage> own;
    std::ranges::copy_if(outages.all(), std::back_inserter(own), [&](const Outage& outage) {
      return outage.spec->id == id && outage.is_failure() && outage.cause && can_name(*tables.plant, *outage.cause);
    });
    return own;
  });
}

void answer(Call& call, const Chain& chain, const Wanted& wanted, const controller::Reply& reply) {
  const Spec& spec = *chain.spec;
  const ledger::Tables& tables = *reply.view;
  const Instant now = present_of(tables, tables.time_us);
  const Setting setting{*tables.plant, now.wall_us - now.plant_us, failures_of(call, tables, spec.id)};
  const delivery::Testimony testimony = delivery::with_uncounted_misses(*reply.testimony, setting.plant, chain);
  const delivery::MissList list =
      delivery::list_misses(testimony, setting.plant, filter_for(wanted, spec, setting.wall_lead_us));
  call.answer(json([&](Object& out) {
    out.add("id", spec.id)
        .objects("misses", list.misses, [&](Object& entry, const Miss& miss) { add_miss(entry, setting, miss); })
        .add("omitted", list.omitted)
        .list("unanswered", delivery::unanswered_nodes(*reply.testimony, tables),
              [&](NodeIndex node) -> const std::string& { return setting.plant.nodes()[node].id; });
  }));
}

}  // namespace

void list_misses(Call& call) {
  Wanted wanted{.since_us = call.target.time("since"),
                .until_us = call.target.time("until"),
                .limit = call.target.number("limit").value_or(kDefaultLimit)};
  if (const std::optional<std::uint64_t> instance = call.target.number("instance")) {
    if (*instance > INT64_MAX || !is_instant(static_cast<Micros>(*instance)))
      throw InputError("instance: is too large to be one", "instance");
    wanted.instance_us = *instance;
  }
  call.ask(controller::ReadChain{chain_id(call)}, [wanted](Call& call, controller::Reply& read) {
    const ChainPtr chain = read.results.at(0).status;
    call.ask(controller::ReadMisses{chain->id()},
             [chain, wanted](Call& call, controller::Reply& reply) { answer(call, *chain, wanted, reply); });
  });
}

}  // namespace hollowmere::api
