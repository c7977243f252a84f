// GET /v1/activity: the last revisions, refusals and failovers, for the live page.

#include "api/activity.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "api/changes.h"
#include "api/cluster.h"
#include "api/routes.h"
#include "api/survey.h"
#include "api/timed.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

constexpr Revision kShownEvents = 40;
constexpr std::size_t kShownFailovers = 20;
constexpr std::size_t kShownEndedChanges = 4;
constexpr std::size_t kShownParts = 20;
constexpr Micros kFailoverGap = 2 * kSecond;

// Outages that began close together, oldest first.
using Failover = std::vector<const Outage*>;

// Newest first.
std::vector<Failover> last_failovers(const Outages& outages) {
  std::vector<Failover> failovers;
  for (const Outage& outage : std::views::reverse(outages.all())) {
    if (!outage.is_failure()) continue;
    if (failovers.empty() || failovers.back().back()->from_us - outage.from_us > kFailoverGap) {
      if (failovers.size() == kShownFailovers) break;
      failovers.emplace_back();
    }
    failovers.back().push_back(&outage);
  }
  for (Failover& failover : failovers) std::ranges::reverse(failover);
  return failovers;
}

void add_when(Object& out, const Stamp& stamp, const Instant& now) {
  format::write_time(out.key("at"), stamp.wall_us);
  out.add("age_us", std::max<Micros>(0, now.wall_us - stamp.wall_us));
}

void add_causes(Object& out, const Failover& failover, const Plant& plant) {
  using Cause = std::pair<PartIndex, std::string_view>;  // with a program, if only that failed there
  std::set<Cause> causes;
  for (const Outage* outage : failover) {
    if (outage->cause && can_name(plant, *outage->cause)) causes.emplace(*outage->cause, outage->program);
  }
  std::vector<Cause> parts(causes.begin(), causes.end());
  // A node explains the links around it.
  std::ranges::stable_partition(parts, std::not_fn(is_link_part), &Cause::first);
  parts.resize(std::min(parts.size(), kShownParts));
  out.add("part_count", causes.size()).objects("parts", parts, [&](Object& entry, const Cause& cause) {
    entry.add(is_link_part(cause.first) ? "link" : "node", plant.part_id(cause.first));
    if (!cause.second.empty()) entry.add("program", cause.second);
  });
}

void add_outage(Object& out, const Outage& outage, const Plant& plant, const Instant& now) {
  out.add("id", outage.spec->id)
      .add("state", name_of(outage.outcome))
      .add("switched", !outage.displaced)
      .add("from_us", outage.from_us)
      .add("to_us", outage.to_us == kNever ? std::nullopt : std::optional(outage.to_us));
  add_course(out, outage, plant);
  if (outage.why) write_error(out.key("error"), *outage.why, &plant);
  if (outage.outcome != State::revoked && outage.without.empty()) return;
  out.add("out_us", std::min(outage.back_us, std::max(now.plant_us, outage.to_us)) - outage.silent_us)
      .add("still_out", outage.back_us == kNever);
}

void add_failover(Object& out, Failover failover, const Plant& plant, std::size_t limit, const Instant& now) {
  out.add("began_us", failover.front()->from_us).add("chains", failover.size());
  add_when(out, failover.front()->stamp, now);
  for (const State state : {State::displaced, State::admitted, State::running, State::revoked, State::retired}) {
    out.add(name_of(state), std::ranges::count_if(failover, [&](const Outage* outage) {
              return outage->outcome == state && outage->without.empty();
            }));
  }
  out.add("reduced", std::ranges::count_if(failover, [](const Outage* outage) { return !outage->without.empty(); }));
  // A graph that lacks an end is still in its gap.
  const auto ended_gap = [](const Outage* outage) { return outage->without.empty() ? outage->gap_us : std::nullopt; };
  const Outage& longest = *std::ranges::max(failover, {}, ended_gap);
  out.add("longest_gap_us", ended_gap(&longest)).add("measured", longest.measured);
  add_causes(out, failover, plant);
  const auto shown = std::span(failover).first(std::min(limit, failover.size()));
  std::ranges::partial_sort(failover, failover.begin() + std::ssize(shown), std::greater(), [](const Outage* outage) {
    return std::tuple(outage->outcome != State::running, !outage->without.empty(), outage->gap_us,
                      outage->to_us - outage->from_us, outage->number);
  });
  out.objects("longest", shown, [&](Object& entry, const Outage* outage) { add_outage(entry, *outage, plant, now); });
}

void add_refusals(Object& out, const Refusals& refusals, std::size_t limit, const Instant& now) {
  std::vector<const ledger::HistoryEntry*> newest;
  for (auto next = refusals.all().rbegin(); next != refusals.all().rend() && newest.size() < limit; ++next)
    newest.push_back(&next->second);
  out.add("refusal_count", refusals.all().size());
  out.objects("refusals", newest, [&](Object& entry, const ledger::HistoryEntry* refused) {
    entry.add("id", refused->name)
        .add("revision", refused->revision)
        .add("by", format::author_of(refused->stamp))
        .add("reason", name_of((*refused->why)->reason))
        .add("message", (*refused->why)->message);
    add_when(entry, refused->stamp, now);
  });
}

void add_events(Object& out, const server::Service& service, Revision revision) {
  // A controller that started from a snapshot has only the revisions after it.
  const Revision after =
      *std::ranges::partition_point(std::views::iota(revision - std::min(revision, kShownEvents), revision),
                                    [&](Revision from) { return !service.events(from, 1); });
  const std::vector<ChainPtr> events = service.events(after, revision - after).value_or(std::vector<ChainPtr>());
  out.objects("events", std::views::reverse(events), [](Object& entry, const ChainPtr& chain) {
    entry.add("id", chain->id())
        .add("revision", chain->revision)
        .add("state", name_of(chain->state))
        .add("at_us", chain->changed_us)
        .add("grants", chain->grants.size());
    if (chain->changed.wall_us != 0) format::write_stamp(entry.key("changed"), chain->changed);
    if (chain->trouble)
      entry.add("reason", name_of((*chain->trouble)->reason)).add("message", (*chain->trouble)->message);
  });
}

}  // namespace

// This must go on working while a leader is being elected, so it shows what this controller knows.
void get_activity(Call& call) {
  const std::optional<Micros> began_us = call.target.number("failover");
  const std::size_t limit = call.target.number("limit").value_or(100);
  call.ask(controller::ReadCluster{}, [began_us, limit](Call& call, controller::Reply& reply) {
    call.answer(json([&](Object& out) {
      add_cluster_summary(out, reply, call.context);
      if (!reply.view) return;
      const Instant now = present_of(*reply.view, reply.cluster->plant_us);
      format::write_time(out.key("now"), now.wall_us);
      call.context.activity.with_refusals(*reply.view,
                                          [&](const Refusals& all) { add_refusals(out, all, limit, now); });
      add_ended_changes(out, *reply.view, call.context.surveys.census(*reply.view), kShownEndedChanges);
      add_events(out, call.context.service, reply.view->revision);
      call.context.activity.with_outages(*reply.view, [&](const Outages& outages) {
        std::vector<Failover> failovers = last_failovers(outages);
        std::erase_if(failovers, [&](const Failover& one) { return began_us && began_us != one.front()->from_us; });
        out.objects("failovers", failovers, [&](Object& entry, const Failover& one) {
          add_failover(entry, one, *reply.view->plant, limit, now);
        });
      });
    }));
  });
}

}  // namespace hollowmere::api
